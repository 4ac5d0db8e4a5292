# promise-155: a flood of new accounts starves the nonces 1 to 15

**Fixed.** A model found it by reading the [shedder](../shedding-by-nonce.md).

**Cause.** An account passes a flood only while the order starts above the flood's nonces and at or below its own. The order started at 0, or at 16 and above. So a flood at nonce 0, such as new wallets or expiring nonces, shut out the nonces 1 to 15 for as long as it lasted. Most retail wallets have those.

**Fix.** The start runs from 1 to 2^20, with the exponent squared. Nonce 1 gets 22% of the blocks, and nonce 15 gets 45%.

**Test.** `TestFloodOfNewAccountsStarvesNoOldAccount` now has the nonces 1, 2 and 15, and failed.

**Cost.** High starts are rarer: an account at 50,000 behind a flood up to 10,000 gets 7% of the blocks, not 14%.
