# api-29: `pending` omitted accepted payments

**Found by** a model that paused both followers right after an acceptance. A wallet that reads such a nonce signs a rival of its own payment.

| Case | Cause | A pending read now also needs |
| --- | --- | --- |
| `/provisional`, while a leader has just lost its quorum | Its barrier covered only its newest seal. | A view that holds that leader's newest stored batch, or a solo seal, which follows all that it held. |
| Both paths, after a void | The payment is outside the chain until a producer submits it again. | Since the last takeover, two producers have reported that the view holds or has resolved all that they store. |

Both use the reports that already prove the status `unknown`, so no message changed. The second is settled once per takeover, and costs a read nothing afterwards.

**Options that lost.**

- Waiting for the leader's committed position left 1 case in 20 in an earlier trial. A producer can hold an accepted batch without knowing of its commit, which is the likely reason.
- The first version probed all producers at each takeover. In seed 2391 of 2,503 the view leader changed with each answer, and the probes never ended. The periodic probes suffice, at up to 100 ms more.
- Two fresh reports for each read would be exact without a takeover's time, but would triple the probes, and wait for batches that are not committed yet.
- Refusing only the addresses of the displaced payments needs a filter in each report. It was not built. So after a void, all pending reads get -32005 until those payments are final or rejected,
  and likewise while two producers resolve solo chains that have lost. An ordinary takeover leaves no fork at two producers.

**What remains.** A gateway that reaches no producer which stores the payment serves `pending` without it, because one with a single link could otherwise never serve a nonce. A solo leader cannot know what a majority has accepted, and its answers are marked stale.

**Tests.** `TestPendingStateHoldsAPaymentThatWaitsToBeSubmittedAgain` and `TestPendingStateOfALeaderWithoutAQuorumHoldsItsAcceptedPayment` fail with a plain barrier. On real processes, 0 of 30 rounds omitted the payment.
