# client-74: viem threw for a payment that became final

**Found by** a model that waited with default viem under load.

**Cause.** After each null receipt, `waitForTransactionReceipt` downloads a recent block with its transactions, to look for a replacement. It refuses a response above 10 MiB, about 15,000 payments, and rejects the wait.

**Fix.** The path `/wallet` serves blocks from their seals, without transactions. So does a private node for all but operators. With blocks of over 10 MiB of JSON, a payment with its wait and a search for a replacement downloaded 3.9 kB with viem, and 5.5 to 6.3 kB with ethers.

## A default viem at `/` of a public node

| Option | Result |
| --- | --- |
| Shorten large blocks | A wrong answer to indexers. Nothing in the request tells viem from them. |
| Answer null or an error for the block | viem rejects the wait for either. |
| Give a pending transaction its block number, so that viem skips the search | ethers and ethclient take that for mined, and a void can follow. |
| Make every null receipt wait for the block | It slows every poll, also where nothing is at stake. |
| Make it wait only while one of the last 16 blocks may exceed the limit | Chosen. The bound comes from the seal's count and gas, so it reads no block. If no seal comes within two intervals, the answer is -32002, which no client may take for a failure. |

Below that size, viem at `/` still downloads other people's blocks. Only `/wallet` avoids that.

**Cost.** At `/wallet`, viem and ethers cannot find a replacement, and wait until their timeout. `examples/wallet` therefore polls the status.

**Tests.** `TestStockClientsOnAPrivateChain/after_large_blocks` measures the bytes, and its viem with full blocks fails without the wait. `TestWalletBlockIsBuiltFromTheSealAlone`.
