# Long steps of the sealer

## Problem

An independent check on 20 machines at 50,000 payments/s saw block gaps of 1.59 and 1.64 s, beside sealer steps of up to 300 ms. Timers around the phases
of a step, on a devnet at that rate, showed two causes of long steps.

- A new leader hashed the whole open block again: 30 to 65 ms in `Open`, and then 70 to 100 ms of waiting for the roots in `Seal`.
- A producer that catches up applies whole blocks in one step, 40 to 150 ms.

## The roots

| Option | Cost | Result |
| --- | --- | --- |
| Followers keep their roots current while blocks are large (`Sequencer.Follow`). | That work on three producers instead of one. | In use. |
| Followers start once the leader has been silent for 100 ms, before the 150 ms takeover. | Nothing while a leader is live. | Built at the same time, and dropped before a merge: it hides only 50 ms of the work. |

The second was measured on one 32-vCPU AMD EPYC VM, **shared with other work** (load average 21 to 24), loopback, fsync not timed, with 3 brokers, 3 gateways and
50,000 payments/s. The leader was killed 900 ms after a seal, five times in each of three alternating runs. The median gap fell from 1,185 to 1,144 ms, the worst went
from 1,219 to 1,228 ms, and `Seal` still waited up to 76 ms. The first was not measured in this setup. With it, the 20-machine check saw no gap over 1.33 s.

## What remains

The steps of a catch-up are still unbounded. A producer that restarted with ten minutes of provisional blocks, at 3,000/s, took 4.7 s for one step, most likely
to apply them. Slicing that work would make the rotation decide on a tree whose final seal lags the one it knows, and a producer that must lead would still have to apply
the rest first. It was not built.

## The copy of a solo chain did not converge

In the [audit](independent-check.md) (F1), two producers returned to a solo chain of 20 blocks at 50,000 payments/s, and nothing became final for 15 s. They fetched one MiB per round trip.
The solo producer's steps took 100 to 200 ms, so the copy ran at about the rate at which the chain grew. The auditor guessed that each solo seal of a copying producer restarted its copy; the fetch continues from its last entry, so it does not.

On a devnet with 3 brokers and 4 gateways at 50,000/s, two producers were killed for 14 s. The figure is the time from their start until the solo blocks were final, one run each unless two are given. The machine was shared.

| Result for a peer | No delay | 80 ms each way |
| --- | --- | --- |
| 1 MiB | 6.2 s | Not within the 16 s of load that remained |
| To the end of the block, at most 4 MiB | 5.1 s | 11.2 s, 11.1 s |
| **To the end of the block, at most 7 MiB** | 4.1 s | 7.1 s, 9.1 s |

A fixed larger size was not tried: it would hold up the statuses on a slow link. A link that carries the chain at all carries one block in well under an interval.
Refusing payments during the copy would also converge, at the cost of an outage. Above 7 MiB per block, the copy still needs round trips well under 1 s.

A review showed the cost of larger results: the statuses wait behind them, and after 150 ms of silence the two returning producers opened an epoch without the solo chain. With results delayed by 200 ms or more and no
gateway, that lost it in 5 of 6 seeds. A producer that lacks more than a block of a solo chain now waits an interval for its peer, so losing that peer in mid-copy delays the election by up to 1 s. The first version also waited for a peer that could not hear it, and whose statuses came in bursts; nothing became final for 60 s. The longer fetch timeout applies only to the request right after a large result.

In F5 a follower had copied and executed 18 solo blocks. It then saw a live leader whose open it lacked, and moved back to its best quorum entry. When both peers died it executed all of them again, in a step
of 1.4 s that it took for a pause. That is read from the logs and the code, and was not reproduced under load. A follower now stays on the solo chain until it holds the leader's open.
Its embedded gateway still applies a chain that conflicts with its committed entry only when that producer leads, which took 0.8 s there.

## A survivor used up its margin

Two more gaps of that run, 1.616 s (F2) and 1.512 s (F3), ended with a survivor that went solo only at its deadline, 400 ms late, and whose open and seal then took over 100 ms.
It had waited for its backoff and stagger, or for a faster disk, with no voter in reach. It now goes solo once the seal is 250 ms late. In `TestSurvivorSealsBeforeItsDeadline`, the block is shown
259 to 281 ms late, and was shown 354 to 374 ms late. The deadlines themselves stay, because followers on links of 200 ms need them.
