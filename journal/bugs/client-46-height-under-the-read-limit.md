# client-46: under a read limit, ethers threw -32005 for payments that executed

**Found by** a model testing stock clients. d2651fa has it too. It is [client-4](client-4-height-beside-a-send.md) by another path.

**Symptom.** With `max_client_reads_per_second` exceeded by other reads of the same address, a wallet that tried again paid one invoice up to six times.

**Cause.** ethers sends `eth_blockNumber` with each payment, and throws the error of either. Reads and payments have separate budgets, so the node refused one and admitted the other. The fix of client-4 ran only after admission.

**Fix.** The read rate does not apply to `eth_blockNumber`. Pairing it with a send would not suffice, because ethers reuses an earlier request for 250 ms, with its error. In a batch with a payment, the first such call counts against no limit of waiting calls, since [client-50](client-50-height-under-the-payment-limit.md).

[client-56](client-56-height-under-the-byte-limit.md) has the rule for the other limits.

**Test.** `TestReadBesideAPaymentIsNotRefusedForALimit` in `internal/api/jsonrpc` failed without the fix. The finder's script passes.

**Cost.** An operator cannot limit the rate of that method. It still waits for a turn in a large batch.
