# promise-36: a distant producer never resubmitted its abandoned payments

**Found by** a model checking a record against the promises. d2651fa has it too.

**Symptom.** A producer sealed payments alone, restarted, and rejoined with 200 ms each way. The payments had no outcome for 45 s, and executed when the delay ended.

**Cause.** Abandoned and displaced payments were admitted only while the leader's breaker was closed. That needs an answer within 250 ms of its probe.

**Fix.** They are admitted for 250 ms after the view has applied a leader's answer, however late that was. A view that lacks the answer's position still admits nothing.
That first fix failed at 600 ms each way, because an answer that takes a whole interval is no proof. A producer now also admits after such an answer, if its view has every block that it knows to be final.

**The other uses of freshness.** This is the second failure of its kind after [promise-25](promise-25-refusals-at-a-slow-handover.md), and [promise-37](promise-37-slow-link-hides-voids.md) is the third, so all uses in the gateway, the node and the APIs were read:

| Use | Needs 250 ms? |
| --- | --- |
| Preconfirmations, their proofs and events | Yes: this is promise 5. |
| Reads at the head without a barrier, subscriptions, `/readyz` | Yes: nothing else bounds the age of the view. |
| Pending reads, null answers, statuses | The barrier would suffice. The bound stays, because the refusal is documented and sends the client to a ready node. |
| The check for lost configuration changes | No. The bound stays: such a gateway is not ready anyway, and any fresh one makes the check. |
| Forwarding, handovers, validation errors, rejections, holder reports | No, and they already use arrivals, barriers or final positions. |
| Probe periods, the choice of a stream source, early checks of fees and funds | They only select a faster path. |
| Resubmission, void marks | No. Both are fixed. |

**Tests.** `TestDistantProducerResolvesItsAbandonedPayments` in the simulator, which includes rejections for a nonce and for funds, and `TestDisplacedPaymentIsRequeuedAfterALateAnswerThatTheViewHolds`. Both failed without the fix.
A first version of the former passed without it, because the producer did not restart. On real processes the payments were final 2.8 s after the rejoin at 200 ms each way, 5.3 s at 400 ms, 6.1 s at 600 ms and 7.0 s at 800 ms.

**Cost.** The view may be up to one interval old, so some payments that have just become final are sent to the leader in vain.
With 1 s each way, a restarted producer did not follow the chain at all, as if it were cut off, and its payments waited for a better link.
