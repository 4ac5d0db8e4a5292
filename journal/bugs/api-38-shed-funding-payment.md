# api-38: "insufficient funds" for a payment that passed its shed funding

**Fixed.** A model found it when it compared the tests of the [shedder](../shedding-by-nonce.md) with those of the sender queues: `TestLackOfFundsIsNoVerdictOnAReorderedPayment` had no successor.

**Cause.** A batch or a WebSocket funds a new account and then spends from it. The shedder refuses the first payment for its high nonce, and admits the second. That got -32000, although it is valid in arrival order.

**Fix.** Such a call gets -32005 if its gateway was shedding. A single HTTP request has no order, so it keeps its verdict, and an empty wallet learns the truth in an overload too.

**Test.** `TestLackOfFundsIsNoVerdictOnAPaymentThatPassedARefusedOne` failed without the fix.
