# client-8: ethers' `wait()` threw for a final payment

**Found by** a model testing clients.

**Symptom.** `wait()` read a null receipt, the block became final, two producers died, and its read of the sender's nonce got -32005. It also threw when the survivor was briefly cut from the gateways.

**Cause.** Without a quorum, the nonce was served only for a sender with a payment that was not final. Without any leader, every read was refused after 500 ms.

**Fix.** A sender with a payment in the last 4 final blocks is served too. For the first 3 s without a leader, the receipt, the transaction and the sender's nonce of a held payment wait instead of failing.

**What remains.** A gateway that is cut off for longer refuses, as the contract demands: its null could be false.

**Tests.** `TestSoloViewServesTheNonceOfASenderWhosePaymentHasJustBecomeFinal` and `TestReadsOfAWaitingClientOutlastABriefOutage` in `internal/api/walletapi`.

**Cost.** Those reads take up to 3 s to fail at the start of a lasting cut.
