# api-35: a rejected payment could execute with another fee payer

**Found by** the model that built envelopes, and judged a bug by the one that tested them. **Fixed.** It was in no release.

**Symptom.** A sponsored envelope is voided, and rejected because its sponsor is frozen or has no funds. `rejected` tells the payer to sign again. Whoever has the first bytes, such as the receiver, then sponsors them, and is paid twice. The status of the first hash stays `rejected`.

**Cause.** A rejection notice banned one hash, and the sender does not sign who the sponsor is.

**Options.** A status that looks up the intent is right only once the other hash has executed, and the payer has signed again by then. The manual's advice to wait for `expired` fails for a nonce key without `validBefore`, and for a client that knows only `rejected`.

**Fix.** The notice has the intent ID, and the ledger refuses every hash of it with `rejected with another hash`. That is not the code of a rejection, so a second hash that was accepted gets a notice of its own. Both SDKs lost their exception for sponsors.

The TypeScript package had a second case: it declined a payment for `invalid envelope: feePayerSignature`, which another sponsor can still execute.

**Tests.** `TestRejectedIntentExecutesWithNoOtherFeePayer` failed first. It replaces `TestResendOfARejectedHashNamesTheOneThatExecutedLater`, which required the second execution.
`TestRejectionBansEachHashOfAnIntentUntilItIsReverted` covers reverts and snapshots, and every simulator run checks that no rejected intent is final. A case in `send.test.ts` failed first too.
