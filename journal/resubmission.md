# Resubmitting abandoned payments under load

## Problem

An independent check on 20 machines at 50,000 payments/s abandoned seven solo blocks. 13,800 accepted payments had no outcome after 30 s, and most
rejections were of valid payments whose predecessor was still queued. At 3,000/s all promises had held. The simulator, at 200/s and with lookups that
cost nothing, could not show it. There were four causes.

1. The durable cursor moved only when the queue was empty, which never happened.
2. A restart resubmitted every stored batch after the cursor, final ones included. One producer's count grew from 2,056 to 14,208 batches over its restarts.
3. A payment that was already final, but outside the window, went to the leader, was refused, and then took a history lookup: about 3,500/s.
   These filled the 65,536 slots, and the payments that needed sequencing waited behind them.
4. An overloaded producer shed resubmitted payments like new ones, although they need no signature check.

## Changes

| Cause | Change |
| --- | --- |
| 1 | The gateway counts open payments per batch, and the cursor follows the first unresolved batch. |
| 2 | A restart follows the parent hashes from the final seal, and skips those entries. |
| 3 | A payment whose nonce is used goes straight to a lookup queue of its own. After a hit, the gateway reads that whole block and resolves every payment in it, because payments that were abandoned together are sequenced again together. |
| 4 | They travel in messages of their own, which bypass the signature queue. |

Two alternatives for cause 3 were not built. A batched lookup still searches the index once per payment. A scan of all blocks since the fork reads
blocks that hold none of the payments, without bound after a long outage.

While reading this code we found a wrong answer: a producer that returned after `retention_blocks` found the nonce used and the hash in no retained block,
and asked for a rejection of a payment that may have been final. It now drops such a payment without one.

## Measurement

One 32-vCPU AMD EPYC VM, **shared with other work** (load average 24 to 45), loopback, fsync not timed. A devnet with 3 brokers and 4 gateways gets 20,000
payments/s for 42 s. `producer-0` and three gateways are cut off from 2 s to 14 s. The producer is then killed, started at 22 s, and restarted at 32 s. The figure is its
`zanzibar_producer_unresolved_batches`, sampled each second. Old (c80972d) and new (13f1ab8) ran alternately.

| | Old, runs 1 to 3 | New, runs 1 to 3 |
| --- | --- | --- |
| Batches resubmitted at the first start | 1,741; 1,196; 1,177 | 1,473; 1,436; 1,550 |
| Time from that start until none is unresolved | Over 30 s in all three | 3 s; 3 s; 2 s |
| Batches resubmitted at the restart | 4,992; 3,879; 5,310 | 0; 0; 0 |

The gateways survived in this scenario and resubmitted the payments themselves, so promise 4 held in all six runs: the figures show the backlog, not a
violation. The changes were measured only together.

A producer resubmits at most about 50,000 payments/s. A backlog above 1.5 million that no gateway holds therefore takes more than 30 s.

A later run on those machines, at 50,000/s, recovered after each fault and rejected no payment for its nonce.

# Conflicting twins and restarts (audit finding C3)

## Problem

The final audit at 50,000 payments/s still saw 939 abandoned payments without an outcome after 30 s. Their producer restarted five times from the same
cursor. On the devnet, counting the abandoned payments by stage every 500 ms and reading the code showed these causes.

1. **Lookups.** A block read resolved only the payments that had been admitted by then, and started only after a lookup had hit. A conflicting twin never hits.
   It took a lookup, a trip to the leader, a second lookup, a wait for finality and a second trip. A refusal for overload started that again.
2. **One queue.** Payments with a used nonce were admitted in order with those that need the leader, and only once a leader had answered.
   After a restart, 220,000 payments that were nearly all final took 12 to 13 s, which is longer than the time to the next restart.
3. **Reordering.** A resubmitted payment could not wait at the leader. After one refusal or a handover, up to 23,000 successors were refused as
   "nonce too high", and each retry waited for a final block.
4. **Long steps.** A revert queued all of a gateway's displaced payments at once, and a long provisional chain was settled in one step.

## Changes

| Cause | Change |
| --- | --- |
| 1 | One pass over the final blocks since the fork finds the payment that used each nonce. The same hash means final. Another hash is proof for a rejection, which takes one trip and survives a refusal for overload. |
| 2 | Classification runs ahead of the admission, while the producer catches up. Decoding runs off the event loop. The admission rate is 100,000/s, also when steps are slow. |
| 3 | The leader holds an abandoned payment for 1 s. Only the last attempt before a rejection waits for finality. |
| 4 | A revert only marks the payments, and 25,000/s are sent again. Settling, the timer scan and the check of void notices handle 8,192 per step. |

The first section rejected a scan of all blocks because it has no bound after a long outage. It now stops when fewer than 16 nonces per unread block are missing,
and lookups take the rest. It is keyed by sender and nonce, not by hash. A scan by hash would conclude "lost" from an absence, which is wrong if one block is
unreadable or the fork is older than assumed.

That assumption was already wrong in one place. A restart took the cursor for the fork, although a payment of solo block 230 can be final in block 225. With
block 225 pruned, that payment would have been rejected. The state record now has an optional `ForkBlock`. This was found by reading, not in a run.

A durable cursor per payment was not built. The cursor still moves by whole blocks, and one unresolved twin holds it, but the pass itself takes only 1 to 2 s.

**A wrong guess.** The first version of the pass was no faster after a restart: promise 4 failed with 32 s. The pass took 1.5 s, but before it, decoding and
classifying 4,096 payments per step took 3 s on starved cores, and waited 2.5 s for a leader.

## Measurement

One 32-vCPU AMD EPYC VM, **shared with other work** (load average 63 to 134), loopback, fsync not timed. A full devnet gets 50,000 payments/s with 2%
conflicts. `producer-1` and six gateways are cut from the rest for 15 s. The producer is killed at the heal, started 8 s later, and restarted 10 s after that.
Old (6103419) and new ran alternately. The new build has other changes of that hour too, and the changes were measured only together.

| | Old, runs 1 to 3 | New, runs 1 to 3 |
| --- | --- | --- |
| Abandoned batches | 1,327; 1,364; 1,294 | 1,061; 1,283; 1,432 |
| Time from the end of the first start until none is unresolved | 20.7; 22.0; 21.4 s | 5.3; under 7; 6.5 s |
| Of those, resubmitted at the restart | All | None |
| Promise 4 in `zanzibar check` | Failed: 85; 101; 82 payments | Passed |
| Slowest outcome in its report | 33.6; 35.6; 33.9 s | 22.8; 19.8; 17.4 s |

When the six gateways are killed too, every payment needs the leader, and the saturated cluster sets the time. One run each, before the last change of the
admission rate, showed no gain: old resolved 164,000 payments in about 9 s, and new 189,000 in 17 s with a restart after 9 s, and in another run
all in 7 s.

CPU time of single steps, three runs each, on the same machine:

| Step | Old | New |
| --- | --- | --- |
| A revert of 400,000 payments that one gateway tracks | 42 to 55 ms, then steps of 51 to 64 ms | 21 to 28 ms, then steps of at most 12 to 29 ms |
| 400,000 tracked payments become final | 132 to 289 ms | Steps of 8 ms |
| A mark voids 100,000 payments | 34 to 46 ms | 10 to 17 ms |
| Their notices become final | 59 to 87 ms | Steps of 3 to 5 ms |

The revert is one pass of cache misses. It was not split, because every reader of a payment's slot would then have to check whether that slot is still valid.

# A producer that yields (audit finding A1)

A producer that is cut from its peers, and follows their chain through the log, refused payments with -32005. The contract says that it accepts them.

| Option | Verdict |
| --- | --- |
| Seal alone instead of yielding | No: the design requires the yield, and those blocks would all be abandoned. |
| A gateway relays the payments and the leader's refusals | No: refusals have no signature, so the producer's API would repeat a gateway's word. |
| A gateway takes the payments as from a client, and answers nothing | Chosen. The producer reports only what it sees in final blocks. The cost: an invalid payment gets -32002 after its timeout. |

The producer picks the first gateway whose probes show a live leader. Its abandoned payments take the same route, so they become final before the heal. Rejections
still wait for the heal, because a gateway cannot ask for one.

The simulator found two gaps in the first version. A producer that lacks more than the brokers retain alternates between yielding and sealing alone, and never
saw the payments that it had passed on, so it now passes on none. Payments in the unsealed block of a solo producer that yields waited 4 s for their resend.

On the devnet at 3,000 payments/s, all sent to a producer that was cut from its peers for 10 s, none of 42,145 was refused, and the slowest took 1.07 s (one run).
