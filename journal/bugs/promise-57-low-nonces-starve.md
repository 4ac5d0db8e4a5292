# promise-57: a flood of new accounts starves the nonces 1 to 15

**Fixed.** A model found it by reading the [shedder](../shedding-by-nonce.md).

**Cause.** An account passed a flood only while the order started above the flood's nonces and at or below its own. The order started at 0, or for 250 ms of each block at 16 and above.
So a flood at nonce 0, such as new wallets or expiring nonces, shut out the nonces 1 to 15 for as long as it lasted. Most retail wallets have those.

**First fix (108ef69c).** The start runs from 1. Nonce 1 then passed for 5% of the time.

**Fix.** A [reserved share](../shedding-by-nonce.md#a-reserved-share-instead-of-a-time-slice) replaces the time slice. Old accounts all pass while they need under a 32nd of the capacity.

**Tests.** The test of the time slice failed with the nonces 1, 2 and 15. `TestFloodOfNewAccountsRefusesNoOldAccount` demands every block instead of one in eight.
