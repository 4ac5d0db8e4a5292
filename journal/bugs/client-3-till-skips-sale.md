# client-3: the till skipped a paid sale for good

**Found by:** A model testing the clients, with one gateway of a balancer on the side of a solo producer.

**Cause.** `ProvePayment` took the proof from one gateway and a null transaction from another, and failed. The till then stored its cursor. TypeScript's `provePayment` threw `InvalidProofError` there.

**Fix.** Both ask again for a missing transaction. They report no proof only on a negative status from a chain that advances during the call. The till keeps an unproven sale, retries it between events, and stores no cursor meanwhile. It goes on with other sales, so a false event cannot block it.

**Test.** `TestProvePaymentOutlastsAGatewayThatLacksThePayment`, `TestProvePaymentEndsIfThePaymentIsVoidedBetweenItsCalls`, `TestCommandsAndExamples/till_without_a_proof`, and "provePayment outlasts a gateway that lacks the payment" in TypeScript.

**Cost.** `ErrNoProof` and `NoProofError` take about one block interval.
