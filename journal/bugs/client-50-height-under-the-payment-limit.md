# client-50: under `max_waiting_payments`, ethers threw -32005 for payments that executed

**Found by** a model testing the fix of [client-46](client-46-height-under-the-read-limit.md), which caused it.

**Cause.** That fix charged the `eth_blockNumber` beside a send to the payments' budget, so that both would be refused together. But ethers reuses the refusal for 250 ms, and a later send in that time found room.

**Fix.** The first such call in a batch with a payment is refused for neither budget of calls. The budget of request bytes bounds those batches.

**Test.** `TestReadBesideAPaymentIsNotRefusedForALimit` in `internal/api/jsonrpc` now fills both budgets, and failed without the fix. The finder's script passes.

**Cost.** None.
