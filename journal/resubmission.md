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
