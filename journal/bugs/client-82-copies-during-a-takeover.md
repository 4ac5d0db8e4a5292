# client-82: equal purchases that waited for a takeover all succeeded

**Found by** a model testing the fix of [client-71](client-71-separate-purchases-collapse.md).

**Symptom.** ethers without batching made three equal purchases at a time behind a balancer, through six takeovers. It got 70 successes for 67 payments, and 69 for 66.

**Cause.** A gateway took its call for the original if any of its copies had no answer. A lost leader answers none, so that held at every gateway for the whole time until the loss was detected, not only for a moment.
A paused leader could also confirm a copy after it resumed, in a batch that no quorum took.

**Fix.** The entry names the producer that has sequenced the payment. Only that producer's confirmation counts, and only the unanswered copies that were sent to it. No message changed.

**Option not built.** The leader could remember whom it has confirmed, and say so in its refusals. That costs a map insertion per payment on the leader, and a new leader would not know the old one's.

**What remains.** If the leader is lost after it has sequenced one copy and before it has answered another, both calls succeed. The alternative is -32002 for the single payments in flight at each takeover.
A payment that has lost a slot is judged as before, because any node may have submitted it again.

**Tests.** `TestOneOfTheCopiesThatWaitForATakeoverIsTheOriginal` failed for 165 payments before. `TestSingleCallIsNoRepeatAcrossATakeover` checks the reverse.
On real processes, 4,813 successes through eight takeovers were then all paid, and 1,927 single payments got no error.
