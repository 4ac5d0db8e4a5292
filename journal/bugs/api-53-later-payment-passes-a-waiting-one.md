# api-53: a later payment passed a small one that waited for a large one

**Found by** a model testing the API's fixes. **Fixed for waits of up to 1 s, and open past that.**

**Symptom.** One WebSocket sent a large envelope with an approval, the spender's `transferFrom`, and the revocation. The second got `insufficient allowance` in 4 and 7 of 60 rounds.

**Cause.** The fix of api-43 sends the second payment again after the first, but nothing kept the third behind that copy.

**Fix.** A small payment that is sent before an earlier large one of its connection is sequenced counts as overtaking until it has an outcome. The router keeps the later payments of that connection in its queue meanwhile. A plain transfer does not wait for another, since it cannot make that one fail.

**Still open.** The wait ends after 1 s, after half of the call's time, or after 250 ms if a payment of the connection was parked. So a large payment that takes longer allows the old order. The result is an explicit refusal. Without a bound, a payment that supplies the nonce or the funds of its parked predecessor would wait until both calls end. A full fix must tell those cases apart, and the gateway knows no senders.

**Failed attempt.** With a bound of 250 ms, 1 of 200 rounds still failed. Blaming the busy machine was a wrong guess: with 1 s, 3 of 200 failed, each after just that time. The large payment follows the small ones of its step in the queue, and waited behind the third. Now only later payments do (`TestLargePaymentDoesNotWaitForALaterOne`).

**Rejected, by reasoning.** Keeping all small payments behind the large ones of their connection delays plain transfers. A refusal at the end of the wait would fail more payments than the bug does.

**Tests.** `TestPaymentDoesNotPassASmallOneThatNeedsAnotherCopy` failed without the fix. `TestPlainTransfersPassALargePaymentTogether` and `TestWaitForAParkedOvertakingPaymentIsShort` bound the cost. `TestPaymentKeepsItsOrderBehindASlowLargePayment` is the expected failure.

**Cost.** Without large payments, one comparison for each payment and each step. With them, one more pass over the queue in each step. Behind a large payment of their connection, small envelopes and function calls leave one per round trip, each within that wait. A large payment that waits keeps its room in the window. Not measured under load.
