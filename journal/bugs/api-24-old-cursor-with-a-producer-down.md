# api-24: with a retention and one producer down, an old listing cursor got -32005

**Found by** a model testing the clients.

**Symptom.** A merchant whose last listed payment was pruned saw no new payment at a gateway until the producer returned. A resend of a pruned payment gave -32002, and `eth_feeHistory` past the retention -32005.

**Cause.** That of [client-33](client-33-payouts-with-producer-down.md): a gateway says "pruned" only if all three producers do, and these calls can do without the pruned block only after that answer.

**Fix.** The archive client marks the error with `ErrPartlyPruned`, and the anchors of both kinds of cursor and the fee history accept it. A resend takes one producer's match in the pruned index.

**Rejected.** Reporting `ErrPruned` everywhere: the silent producer may have a longer retention, and a catch-up or a resubmission would give up a block that exists.

**Tests.** `TestReadsThatNeedNoPrunedBlockAreServedWhileAProducerIsDown` in `internal/api/walletapi`, and `TestResendOfAPrunedPaymentGetsItsMatchWhileAProducerIsDown` in `internal/gateway`.

**Cost.** During the outage, a fee history may be shorter, and a resend get -32001, although the silent producer retains those blocks.
