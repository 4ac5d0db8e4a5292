# client-33: with a retention and one producer down, a stored journal paid nothing

**Found by** a model testing the SDK's fixes. The fixes of [client-2](client-2-cache-after-restore.md) and [client-20](client-20-older-journal.md) caused it.

**Symptom.** A run with an added row retried -32005 until its context ended.

**Cause.** While a producer is down, a gateway answers -32005 for pruned history, since that producer may retain it. A run met that twice: in the status of each paid payout,
and in the newest page of the payer's payments, which failed as a whole if an older payment was pruned.

**Fix.** A newest-first page now ends before payments that are out of reach, as it did before pruned ones, which serves every caller. The gateway's -32005 for a status has a producer's match in the pruned index as `data.prunedMatch`,
and the signer of a payment takes that as final. The first fix searched the message for it.

**Rejected.** A smaller page does not help, because the node looks one payment further to set `hasMore`. A block hash in the journal cannot be checked once that block is pruned too.

**Tests.** `TestPrunedPayoutsCountAsPaidWhileAProducerIsDown` in `client`, and `TestNewestFirstListsTheRetainedPaymentsWhileAProducerIsDown` and `TestPrunedMatchIsInTheDataWhetherOrNotAProducerIsDown` in `internal/api/walletapi`.
Each of the nine places that produce or test for an error's `data` was removed in turn. Seven failed a test. The match of a producer's own index and the name in the refusal of a share did not, so
`checkPrunedAnswers` in `internal/storage/archive` and `TestOneClientLeavesRoomForOthers` now check them, and fail without them.

**Cost.** During an outage, a page may have `hasMore` although no payment follows. A run that needs pruned payments of other programs still waits for the producer.
