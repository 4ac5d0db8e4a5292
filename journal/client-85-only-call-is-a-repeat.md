# client-85: the only call for a payment got `already known`

**Found by** a model's [audit](audit-after-the-seams.md), at the end of a partition. It is open. The mark is new, so no release has it.

**Cause.** Since [client-82](client-82-copies-during-a-takeover.md), a gateway counts only the confirmation of the producer that has sequenced the payment in its view.
A leader that is cut off confirms the gateway's copy, abandons that batch, and submits the payment to the new leader itself. If the gateway's view never held the abandoned batch,
the gateway sees what it would see if another gateway's copy had won.

**Effect.** The call gets -32002, and the payment executes once. viem shows that as `NonceTooLowError` unless `eth_fillTransaction` chose the fees.

On 20 nodes under overlapping faults it hit 126, 380 and 153 calls in three runs of about 200 s, all during or just after a producer's fault. The first two had 175,000 and 209,000 successes of that method.
Only one case was traced. The simulator also shows it when no confirmation has reached the gateway.

## Options

Neither was built.

- **Count any producer's confirmation.** Equal purchases on both sides of a partition then both succeed, and one is unpaid. The error is the safer of the two answers.
- **Let the leader say that it has sequenced an abandoned copy.** That is exact, but needs a new field, and the leader must remember those payments until the gateway returns.

**Test.** `TestKnownIssueSingleCallIsARepeatAfterAPartition` is expected to fail.
