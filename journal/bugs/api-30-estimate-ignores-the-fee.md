# api-30: an estimate approved a transfer that could not pay its fee

**Found by** a model testing stock clients. `eth_estimateGas` compared only the value with the balance, and the wallet example then repeated the declined send for 60 s.

**Fix.** With a fee cap, the estimate counts the fee, and refuses a cap below the base fee or the tip. `eth_fillTransaction` always counts it. The example reports a decline at once.

go-ethereum counts the gas at the fee cap. Here the base fee is the whole price, so that would refuse sends that succeed. Without a cap both count no fee, which lets a wallet estimate a transfer of the whole balance and then subtract the fee.

**Tests.** `TestEstimateAndFillRefuseWhatTheSendWouldRefuse`, and the example's outcomes in `TestCommandsAndExamples`.
