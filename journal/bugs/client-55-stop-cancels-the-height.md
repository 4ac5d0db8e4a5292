# client-55: a graceful stop cancelled the height beside a send

**Found by** a model testing the fix of [client-50](client-50-height-under-the-payment-limit.md), which caused it. ethers threw -32005 for a payment that executed, in 3 of 15 stops near a seal.

**Cause.** That call counted against no budget, and a stop waits only for counted calls.

**Fix.** It is counted, without being refused.

**Test.** `TestShutdownWaitsForAReadBesideAPayment` in `internal/api/jsonrpc` failed without the fix. The finder's script passes.

**Cost.** None. The first version counted it as a waiting read, which caused [client-58](client-58-paired-heights-take-all-reads.md).
