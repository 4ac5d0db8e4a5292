# test-9: the audit rig's proof verifier disagreed with the specification

**Found by** a model that ran the published test vectors through it, which nothing did.

**Symptom.** It accepted four invalid vectors: paths out of order, another `type`, and an unknown field in either kind. It ignored `transfers`, so it refused the three valid vectors with that field and would have passed a forged one.
An audit could therefore pass a node whose proofs every merchant refuses. No product verifier had the bug.

**Fix.** It checks those fields, from `docs/verification.md`. `TestPublishedVectorsGetTheirVerdicts` in `test/audit/proof` keeps the three verifiers in agreement.

**The other two.** Of 3,810 changes of one field of a valid vector, neither the Go nor the TypeScript verifier accepted one that alters what the proof states. Only Go reads an absent, null or empty field as its zero value, and accepts the prefix `0X`.
