# client-86: a node that lags marks no repeat of `eth_sendRawTransactionSync`

**Found by** a model's [audit](../audit-after-the-seams.md). The mark is new, so no release has it.

**Symptom.** The manual excepted only calls "at the same moment". In the audit's first run, 45 receipts lacked `duplicate` although an earlier call for the same bytes had already succeeded.
Most began within a millisecond of that success. At a node that was paused or cut off, they began up to 10 s later.

**Cause.** The leader confirms only the copies of `eth_sendRawTransaction`. A node that lacks the payment forwards a copy, receives the first copy's entry before the refusal of its own,
and takes that entry for its own. An `eth_sendRawTransaction` that joins the call on that node waits for no confirmation either, so it can get the hash.

**Effect.** The bytes execute once. Default viem signs each purchase with its own tip, and ethers does not call this method, so neither is affected.

**Option not built.** Confirming these copies too is exact. It adds a message per batch and gateway to the main path, for which [client-71](client-71-separate-purchases-collapse.md) rejected it. That cost has not been measured.

**Fix.** The batch records whose copy it holds, which needs no message. See [client-85](client-85-only-call-is-a-repeat.md#fix).

**Test.** `TestLaggingGatewayMarksTheRepeatsBesideASyncCall` failed before.
