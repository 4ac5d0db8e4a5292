# api-22: a shorter call that joined a parked payment got -32002 instead of error 6

**Found by** a model that left it as a lead. The simulator reproduced it.

**Cause.** The leader holds a payment until the latest deadline of its calls, so no refusal came in time for a shorter one. A call that outlived a refusal was also sent again with the deadline of the calls that had ended.

**Fix.** The leader's report of a parked payment names its sender. At the shorter call's deadline, the gateway reads that sender's nonce from a view that a live leader has vouched for since, and answers the gap itself.
A refusal resets the deadline to that of the remaining calls. Recovering the sender at the gateway was rejected: a client could have spent 49 µs of its loop on each payment.

**Test.** `TestShorterCallThatJoinsAParkedPaymentGetsTheNonceGap` in the simulator fails without either part.

**Cost.** One barrier probe. The payment may still execute for the longer call, as it may if that call is at another node.
