# The status of a payment

## Problem

The status came from three layers: the replica, the node's backend and the wallet API. The simulator ran only the first, and checked only
`final`, `rejected` and `preconfirmed`. A prototype check for `unknown` failed in 22 of 1,000 seeds: a producer answered `provisional`, restarted, and
answered `unknown` for an accepted payment on its own disk. Nothing read the abandoned queue or stored forks, and the replica's record of reverted
payments was lost at a restart. A gateway could not know such a payment at all.

With two producers paused, ethers threw from `broadcastTransaction`, whose `eth_blockNumber` was refused, although the payment became final.

## Where the knowledge comes from

These options were compared by reading the code. Only the last was built.

| Option | Verdict |
| --- | --- |
| Keep the replica's revert record for longer | It is in memory, and exists only where the view once held the payment. |
| Index every stored batch by hash on the sealer | One map insertion per payment on the seal path. |
| Ask the producers about every unknown hash | Brings back the load that `lookupguard` removes. |
| Refuse `unknown` while a producer reports a fork | Needs no query, but one stranded producer would stop these answers in the whole cluster. |
| A flag in the probe's answer, and a query only while it is set | Chosen. |

The sealer publishes an immutable list of its unresolved batches, which costs one pointer per batch. Readers index the list when they search it.
`TestHealthyClusterNeedsNoQueryOfAProducer` requires that the flag stays clear with a handover at every block.

## The order of the steps

The first version asked the producers before the barrier, to save a second barrier. 20 of 2,000 seeds failed, all without a quorum: the cluster was
healthy when the call arrived, and a solo leader whose chain lacked a committed batch answered the barrier. The query now follows the barrier, and goes
to every producer in reach if the view has no quorum. A negative answer needs another barrier, because the producer may have dropped the batch for
an outcome that the first one does not cover. Then 5,000 seeds, with 1,673,079 checked statuses, had no violation.

A longer run of 25,000 seeds found one more case, twice. With slow disks, a follower that had lost the leader showed the leader's uncommitted seal and accepted
its payments, while the live leader did not show it yet. No fork existed, so no flag was set. A seal that is late to become final now sets the flag too, and the leader's
flag applies to all producers in reach. Another case took longer to close: a solo producer that is out of reach can accept a batch that the live leader is still committing.
The leader's report therefore counts only once the view has applied the tip in it, which adds one commit to the latency of `unknown`.

The simulator's pauses that no clock sees then failed 8 of 40,000 seeds, most because a node trusted a report from before its pause. Dating reports by the
leader's seal age was a wrong guess, as the paused node can be the leader. Now no age counts: every barrier also probes the other producers, and a producer is queried
unless it has answered a probe that was sent after the request arrived. That adds up to 300 probes a second from a busy gateway to each follower.

"In reach" counts unanswered probes, not time. After a pause of the asking node, a timeout would put every producer out of reach.

The lookups shifted the simulator's random numbers, and `TestYieldingProducerAcceptsPayments` failed. It had drawn a wallet whose previous payment was refused,
and expected a payment behind that nonce gap to be accepted within 1.5 s. Its senders are now apart from the background load.

## Evidence instead of a flag

A sweep of a million seeds still had 17 answers of `unknown` for a stored payment. The traces of eight of them show two causes.

| Cause | Seeds |
| --- | --- |
| The payment was in an uncommitted batch of the live leader, after a solo producer had accepted it. No fork existed, so no flag was set. | 20139708, 20082754, 20543815, 20710402, 20485469, 20027292 |
| The asking node had just resumed, or a cut had just healed, and it did not ask the holder. "Out of reach" dated from before the request. | 20551126, 20342319 |

Waiting for the leader's tip, above, was a patch for the first. Each patch had added one more guess to the flag, which said "the leader's barrier covers my disk"
from timers and a belief about the leader. Now the producer states a fact: its last stored batch, whether the chain of that batch holds all its other unresolved
batches, and the height up to which it has dropped resolved ones. The asking node compares that with the very view in which it looked the hash up. The late-seal timer,
the leader's flag for all producers and the special case for solo views are gone. "Out of reach" needs a lost probe from after the request.

| Option | Verdict |
| --- | --- |
| Trust an old "out of reach" unless the clock shows a pause | A suspended machine's clock shows none. |
| Trust it if the leader does not hear that producer either | A producer that is cut from its peers is the one most likely to hold such a payment. |
| Wait for a probe from after the request to be lost | Chosen. While a producer is down, `unknown` waits two probe periods of 25 ms after the next probe. Other statuses do not wait. |

Only a lookup of an unknown hash now probes all three producers. Other barriers probe the leader alone.

The simulator now also looks a payment up on every node that lacks it right after its acceptance, and on a node as it resumes. With only the second cause left,
the code before the change then failed 2 of seeds 1 to 3,000, against 17 in a million for both causes. After the change none of those seeds fails.

## Stock clients with one producer left

The sources of ethers 6.18 and viem 2.58 show what a wait calls: `eth_blockNumber`, the receipt, the transaction, the newest final block, and in ethers'
`TransactionResponse.wait` the sender's nonce at `latest`. An error in any of them can end the wait. That nonce is a read at the head, which a node without a quorum
refuses. It is now served for one kind of address: a sender whose payment the node holds as not final.

A void takes the payment out of the view, so its sender stopped being such an address, and a `wait()` that began then threw -32005 on a devnet, although the payment was still to execute. The view now keeps its
reverted entries until a block of their height is final.

## Error 5 of EIP-7966

The EIP says that a node should return 5 if it is not ready for a transaction, or if the transaction is erroneous. The wallet API has -32005 for the first, and
-32000 or 6 for the second, and clients match on those. A third code for the same cases would hide whether a retry can help, so 5 is not returned.

## Lost probes from before the request

A later sweep found two more wrong answers of `unknown` (seeds 1200070044 and 1200091885). In both, the holder had just become reachable and was slow to answer. One probe from after
the request counted as lost after two periods, because the probes from before the request had already filled the count. Now all six probes must follow the request, so nothing older
counts. The cost is about 350 ms, by the probe periods, for each `unknown` while a producer is down.
