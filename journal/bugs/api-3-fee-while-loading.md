# api-3: a loading gateway quotes the genesis fee

**Found by** a model testing fee changes.

**Cause.** Until its state is loaded, a gateway publishes a view of the genesis, and the fee calls need no fresh view.

**Fix.** That view has `IsPlaceholder`, and `eth_gasPrice`, `eth_maxPriorityFeePerGas` and `eth_coinbase` refuse it. Of the other readers of the held view, `newHeads` was wrong too (api-5). `eth_feeHistory`, `eth_estimateGas` and the check of a fee cap already test freshness, and the rest serve only final data, which is true of block 0.

**Test.** `TestLoadingNodeQuotesNoFee`. **Cost:** -32005 for those calls during the load.
