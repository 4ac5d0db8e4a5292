# api-31: stock clients did not read their own writes

**Found by** a model testing viem: after a preconfirmed receipt it read the old balance 10 times of 10. viem reads at `latest`, which is the newest final block, and the manual promised more.

**Fix.** The manual names the tag. `defineZanzibarChain` sets `experimental_preconfirmationTime`, the one property of a chain that makes viem 2 default to `pending`. viem also polls receipts at that period, so it is 250 ms and not the real few.
The chain turns off viem's search for a replacement, which needs full blocks and returns another payment's receipt. Making `latest` include preconfirmed payments was not tried, because `latest` must never reorganize.

With `eth_fillTransaction`, a payment takes two round trips. `sendPayment` signs with the account itself, because the wallet client's `signTransaction` asks for the chain ID each time.

**Test.** `TestDocumentedPaymentTakesTwoRoundTripsAndReadsItsOwnWrite` runs the manual's example through two gateways.
