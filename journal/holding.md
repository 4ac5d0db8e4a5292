# Holding payments instead of refusing them

**Problem.** With a payment down to about 60 µs of CPU, runs at 300,000/s still collapsed. A short stall started refusals, and the cluster did not come back.

**Cause.** Two things met. The admission window follows the measured rate, which after a stall is near 0, so it closed almost fully just when a backlog had to drain.
And a closed window refused. Each refusal strands the sender's later nonces, which cost a signature check and a wait, and the resends double the calls.

**Choice** (1d369e7). A closed window holds new payments at the gateway, in arrival order, which loses no nonce and needs no sender. The window keeps three quarters of its peak rate.
Only after a payment has been held for 1 s does the gateway shed load, and then in phases, so that each sender loses a suffix of its nonces. The two parts were not measured apart.

## Results

9 nodes and the generator on four cores of a Xeon whose other cores were overloaded, so the capacity varied from about 45,000 to 75,000/s. Runs alternate with the parent commit.

| Load | Before | Holding |
| --- | --- | --- |
| 42,000/s for 8 s, with all producers stopped twice for 130 ms: resends | 283,000; 176,000; 256,000 | **0; 0; 0** |
| The same: confirmed in the last second | 25,000; 34,000; 25,000 | 44,000; 38,000; 44,000 |
| The same: p99 | A miss in all three | 393; 1,141; 418 ms |
| 52,000/s, about the capacity, with two stops of 120 ms: resends, one run | 8,000 | 21,000 |
| 105,000/s for 7 s, each sender on one gateway: mean confirmed per second | 43,000; 58,000 | 74,000; 58,000 |
| The same: p99 of admitted calls | 4.1; 3.2 s | 2.6; 4.1 s |
| 100,000/s for 6 s, one run: mean confirmed per second; p50 of admitted calls | 67,000; 0.17 s | 60,000; 1.0 s |
| 140,000/s for 5 s with `--batch 20`, so that senders spread: confirmed in 14 s, one run | 147,000 | 272,000, and under 3,000/s in the last 7 s |

## What it costs

A lasting overload is now refused about a second later, and the calls of that time wait up to a second. So the scenario `overload` misses its targets for admitted and refused calls at its start.
A mild overload may never leave that state, because each gateway starts again with a hold of 1 s once it has refused nothing for 500 ms.

## What it leaves

- A stall of all producers also fails some routes, whose payments are then checked twice: 2 to 4% of all in the runs with stops.
- Senders that spread over gateways still collapse in a lasting overload. That is [crash-18](bugs/crash-18-overload-with-several-gateways.md).

## Next: one queue per sender

[sender-queues.md](sender-queues.md) has what was built from this. Two simple designs for crash-18 fail on paper:

- **Admit only a sender's next nonce.** A sender that spreads over gateways gets one payment per round trip. With Zipf senders, that is two thirds of the traffic.
- **Refuse by the distance from the account's nonce.** A resent burst loses all but its first payments, and each refused one has cost a recovery.

So the hold must know the sender. While its admission window is in force, it would recover senders beside the loop, keep one queue for each in `stageHeld`, and release them in turns:
those that continue its own payments in flight, and those within a distance of the view's nonce that doubles with each advance. All gateways see the same nonces, so they agree without a message.
Two things are open: a [light gateway](../docs/light-gateways.md) has no nonces, and on a saturated machine the 10 µs per offered payment deepen the overload.
