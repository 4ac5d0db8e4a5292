# crash-46: a light gateway sent a rejected payment again for ever

**Found by** seed 110113395234, in a run of fresh seeds. It is fixed.

**Cause.** A gateway sends a voided payment again until it is final or its own ledger has a rejection notice. This light gateway was cut off while the notice was written, and then installed a snapshot header, which has no notices.
The leader refused each copy as permanently rejected. The gateway took that for no verdict, and sent another every 250 ms, so the payment was never released.

**Fix.** A light gateway now ends such a payment with the leader's message, once the position of that refusal is final in its view. Before that, a void could drop the notice.

**Tests.** `TestLightGatewayEndsAPaymentWhoseRejectionNoticeItLacks`, and the seed in `TestSeedsThatOnceFailed`.
