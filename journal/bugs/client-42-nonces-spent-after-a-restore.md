# client-42: after a restore, a payout run spent nonces that no copy had reserved

**Found by** a model testing the SDK's fixes. The fix of [client-30](client-30-concurrent-copies.md) caused it.

**Symptom.** A restore lost a key's payments from before an interrupted journal. The run spent their nonces on transfers of zero and returned nil, so they could not be sent again.

**Cause.** A run cancels any gap below its own payments, because it takes that for another copy's.

**Fix.** A run fails with `ErrChainReplaced` if the final nonce is below one that its journal has seen as final.

**Test.** `TestRunAfterARestoreLeavesTheNoncesOfLostPaymentsFree` in `client`.

**Cost.** The operator must send the lost payments again, or use their nonces, before the journal continues.
