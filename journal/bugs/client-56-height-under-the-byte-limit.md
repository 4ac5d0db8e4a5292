# client-56: the budget of small requests refused the height beside a send

**Found by** a model testing the fix of crash-27, which caused it. With that budget lowered to 128 KiB, wallets that tried again paid 25 of 107 invoices more than once.

**Cause.** That of [client-46](client-46-height-under-the-read-limit.md) and [client-50](client-50-height-under-the-payment-limit.md), for a third limit: ethers reuses a refused `eth_blockNumber` for its next sends.

**Fix.** One rule now covers every limit of calls. A refused `eth_blockNumber` is still answered if it need not wait. If it must wait, and its client has a payment in that batch or in progress, it gets -32002.

**Not covered.** It still gets -32005 if it must wait past a limit while its client sends nothing. A send within the next 250 ms then throws that error, as in [client-49](client-49-cached-height-behind-a-balancer.md).

**Tests.** `TestReadBesideAPaymentIsNotRefusedForTheBytesOfRequests` and `TestReadBesideAPaymentIsNotRefusedForALimit` in `internal/api/jsonrpc` failed without the fix.

**Cost.** None.
