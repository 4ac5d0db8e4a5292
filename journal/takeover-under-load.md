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
