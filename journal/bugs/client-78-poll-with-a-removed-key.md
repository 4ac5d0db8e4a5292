# client-78: a wait failed plainly when the token's key was removed

**Found by** a model that tested access control. No release had it.

**Symptom.** A token is invalid, not expired, once its key is removed, and on a gateway that lacks a new key. A receipt poll then got error 4100, which reads as the failure of a payment that executes.

**Fix.** The status is still 401, but a poll's error is -32002, as a send's is. viem reads that. ethers reads no error under status 401, so the manual advises a margin before a key's removal.

**Test.** `TestPollWithAnInvalidTokenLeavesTheOutcomeOpen`.
