# promise-3: a null transaction for an accepted payment

**Found by** a model testing answers.

**Symptom.** `eth_getTransactionByHash` was null while the same node said `accepted`.

**Cause.** A holder answered only yes or no, so the node had no bytes for a payment outside its view.

**Fix.** A holder returns the bytes, and a node also searches the entries that it has reverted. An accepted payment whose bytes are out of reach gives -32005.

**Tests.** `TestPaymentOutsideTheChainIsAPendingTransaction`, `TestResolveStatus`, and `TestStoredPaymentIsNeverUnknown` in the simulator.

**Cost.** The answer of the archive method `unresolved` changed, within version 3.
