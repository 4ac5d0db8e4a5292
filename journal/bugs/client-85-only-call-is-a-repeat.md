# client-85: the only call for a payment got `already known`

**Found by** a model's [audit](../audit-after-the-seams.md), at the end of a partition. The mark is new, so no release has it.

**Cause.** Since [client-82](client-82-copies-during-a-takeover.md), a gateway counts only the confirmation of the producer that has sequenced the payment in its view.
A leader that is cut off confirms the gateway's copy, abandons that batch, and submits the payment to the new leader itself. If the gateway's view never held the abandoned batch,
the gateway sees what it would see if another gateway's copy had won.

**Effect.** The call gets -32002, and the payment executes once. viem shows that as `NonceTooLowError` unless `eth_fillTransaction` chose the fees.

On 20 nodes under overlapping faults it hit 126, 380 and 153 calls in three runs of about 200 s, all during or just after a producer's fault. The first two had 175,000 and 209,000 successes of that method.
Only one case was traced. The simulator also shows it when no confirmation has reached the gateway.

## Options

Neither of these two was built.

- **Count any producer's confirmation.** Equal purchases on both sides of a partition then both succeed, and one is unpaid. The error is the safer of the two answers.
- **Let the leader say that it has sequenced an abandoned copy.** That is exact, but needs a new field, and the leader must remember those payments until the gateway returns.

## Fix

This was the third failure of one kind, after client-82 and beside [client-86](client-86-lagging-node-marks-no-repeat.md): the gateway inferred whose copy had won from messages that a fault can lose.
Now the batch records each payment's **origin**, the process whose copy was sequenced, and the first call that succeeds at that process is the original.
The leader's confirmation, its timeout of 250 ms and the counts of copies are deleted.

"This process" alone had three counterexamples:

| Case | Rule |
| --- | --- |
| A producer that cannot reach the leader delegates its client's payment to a gateway. | The gateway passes the producer's origin on, and the delegated call is never its original. |
| A gateway that only repeated a payment sends it again after a void. | It keeps the origin of the lost slot, as a producer does for an abandoned batch. |
| A second call reaches the same process after that has forgotten the payment. | A payment that was final before the call arrived is a repeat, whatever its origin. |

"The first call" is the first that succeeds. An earlier one may have ended with -32005, which says that it took nothing.

**What remains.** A partition or a void can let two chains each take a different node's copy. Both calls then succeed, because neither side can know of the other.

**Tests.** `TestSingleCallIsNoRepeatAfterAPartition` failed before. Every simulator run now checks each payment's marks against the origins of all chains (`check_repeats.go`).
