# Progress-based breakers and pre-seal gating

## Sources

Bor (github.com/0xPolygon/bor) has the closest design: a producer, an advisory sequence store, and preconfirmations.

| Opened | Extent |
| --- | --- |
| `eth/sequencer/readbreaker.go` at 979023eb, `gate.go` at be1f617e, `barrier.go` at 4f2727b8 | whole files; this version of the breaker has no staleness check |
| Pull requests 2400, 2406, 2422 and 2423 | the opening part of each description, and of one comment on 2406 |
| Pull request 2355 | the opening part of one review |

The figures below are those that Bor's authors report. Nothing was measured for this entry.

## What Bor does

Its store elects the writer of a height by compare-and-swap. Before sealing, the producer waits for its records to be
acknowledged, reads the tail, and rebuilds if the store holds something that the block lacks. After sealing, it waits for
the store's verdict before it broadcasts. Each wait has a timeout, and after three refusals at one height the block goes
out anyway. The read breaker opens after two unanswered reads, lets one read through every 5 s, and closes on any answer.
A later change also opens it after six reads of the same tail.

## Conclusions

1. **A timeout on the seal path is paid on every block.** With a silent gateway Bor made 0.48 blocks/s, and 0.98 after
   the breaker (2406). The breaker still needs failures to open, and its probe is one of the producer's own reads: comments
   in `readbreaker.go` attribute a loss of a quarter of the throughput to probes, before they were shortened. So our gate
   makes no call. It reads a view that a background follower keeps.
2. **An answer is not progress.** A gateway without brokers answered quickly from an old window, so a breaker that
   counted silence never opened (2422, 2423). Our breaker takes only verified progress as input.
3. **Equal reads do not prove a frozen tail.** An idle log and a dead producer give equal reads too, and a tail that
   advances slowly resets the count. Progress must therefore exist when there is no traffic (signed heartbeats), be judged
   by its age on the observer's clock, and come with a bound on lag. A signature can be replayed, so a read that decides a
   takeover carries a nonce.
4. **Keep one breaker per remote node and direction.** Bor had one flag that write failures set and successful reads
   cleared, so each kind of outage kept paying the other path's waits (2406).
5. **A refusal needs fresh evidence and a deadline.** "The height looks taken" is exactly what a stale view shows. A cap
   on the number of refusals bounds no time. Our gate yields only to a rival that is advancing now, and the seal deadline
   overrides it.
6. **An advisory log must not choose the leader.** Once the store arbitrates heights, the producer has to ask it, and
   every outage needs an exception; the barrier has several ways to seal without comparing. A comment on 2406 makes the point that
   skipping the gate only returns to what consensus gives anyway. Here the producers alone decide order, so `proceed` is
   always safe for final blocks. The price is a provisional block that may be replaced.
7. **Cut records by bytes, and never replay a permanent refusal.** A record of 64 large transactions exceeded the broker's
   limit, the refusal was handled as a failover, and the failover sent it again (2400). Our limit is in the genesis, which
   both sides read, and it leaves room for the largest payment.

## What the tests must show

- A gateway that answers successfully from an old window changes no block gap, and a gate that trusts it stalls.
- An idle chain opens no breaker, and a slow drip of progress opens one.
- The first block of an outage is on time, not only the later ones.
- The poison test builds a batch that would really exceed the record limit.

## The choice of gateways flapped

One simulator seed in a million, 10787024, sent about 20,000 appends in 2 ms. The stall timeout grows with the round trip of the active gateways. Both near gateways had just frozen, so
the stall selected a distant one. That raised the timeout above the wait so far, so the stall was over, and the rule for a nearer gateway brought a frozen one back. Each round resent the open block.
A healthy gateway is now replaced by a nearer one only while no ack has been awaited for 100 ms. A minimum time between replacements would also do, but a survey could then replace only one of the two.
