# promise-18: resubmission of a large abandoned chain rejected valid payments

**Found by** a model testing the core. Of 2,400 valid payments of 120 KB in an abandoned solo chain, 1,983 were rejected as "nonce too high".

**Cause.** The payments in flight were bounded by count, not by bytes, so they overflowed the links and the leader's queue. Each was retried on its own timer, which lost their order.
A payment was rejected 24 s after its first "nonce too high", although its predecessors were still advancing.

**Fix.** A gateway has 2 MiB of large payments in flight (`gateway/large.go`). The rest wait in a heap, in which a retry regains its position. A large payment with a verdict is sent again
only once its sender's account has changed. The 24 s start again whenever the sender advances, or an earlier payment is sequenced.

A window that frees only when the payment appears in the stream was dropped on paper: parked successors would fill it ahead of their predecessors, and a solo leader shows payments once a second.
So the leader reports each large payment that leaves its queue.

**Tests.** `TestLongResubmissionRejectsNoValidPayment`, `TestParkedLargePaymentsDoNotBlockTheirPredecessors` (which guards the window, and passed before too). A first version with payments of 5 KB and blocks of 256 KiB passed without the fix.
On real processes, on four shared cores, all 2,400 payments were final after 20 s.

**Cost.** One gateway passes at most 2 MiB of large payments per round trip to the leader, and a producer that follows through the log about 2 MiB per block. `Refusals` has a new field.
A solo chain of 1 GiB of large payments needs over 40 s. Those payments have provisional receipts, and are not accepted.
