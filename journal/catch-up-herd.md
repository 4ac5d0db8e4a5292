# Catching up after a partition

## Problem

`zanzibar bench --scenario catch-up-herd` cuts six gateways with 400 readers from everything for 90 s at 3,000 payments/s. One run took
5.9 s from the heal to the first event and 14.9 s until all readers were current, against a target of 15 s.

All figures are from the 20-process devnet with `--faults` and 100,000 wallets, on one 32-core AMD EPYC machine, over loopback. Other
programs kept its load average between 45 and 190, so single runs vary by a factor of two or more. The fsync time was not measured.

## Where the time went

| Suspect | Finding |
| --- | --- |
| Redialing | No. A gateway's 16 links came up within 107 ms of each other, and its first missed block arrived 17 ms after the last. |
| Downloading one block at a time | Yes. 90 blocks took 2.9 s, or 32 ms each. A CPU profile of a 40-block catch-up showed only about 4.5 ms of download and decoding and 4.5 ms of execution per block. The rest was waiting: each block passes the producer, the proxy, the decoder and the event loop in turn, and each hop waits for a core. |
| The archive's budgets | Not examined alone. They are unchanged, and the gain below was reached within them. |
| The readers | The remaining 4 to 8 s. 408 readers each receive 270,000 payments as JSON, an estimated 26 GB in all, which the benchmark parses on 8 cores. The gateways' and the benchmark's shares were not separated. |

A gateway refuses subscriptions until it is current, so the two phases add up.

## Change

`archive.Client.GetBlock` starts the next three downloads when the previous block is in its cache. The state machine still asks for one
block at a time, so `entrytree.CatchUp` and the simulator are unchanged, and a returning producer uses the same path.

A request beyond the archive's height waits, fails and gets the producer suspected. So each answer carries the height, and the
read-ahead stops there. It also takes at most half of the cache, which turns it off for blocks above 16 MiB.

Old and new first ran alternately with the full 90 s, the new one starting 25 s later:

| Run | First event, old | new | All readers current, old | new | Payment p99, old | new | Worst gap, old | new |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 3.09 s | 0.86 s | 10.8 s | 6.0 s | 103 ms | 41 ms | 1.152 s | 1.047 s |
| 2 | 1.46 s | 0.75 s | 7.1 s | 5.1 s | 38 ms | 27 ms | 1.013 s | 1.087 s |
| 3 | 2.12 s | 1.32 s | 10.4 s | 8.0 s | 94 ms | 58 ms | 1.012 s | 1.023 s |

That comparison was a mistake: the old build healed beside a second loaded devnet, and the new one after its partner had ended. So both
then ran at the same time, with `--outage 30s`, on a saturated machine (load average up to 190), which missed the p99 target in every run:

| Run | First event, old | new | All readers current, old | new | Worst gap, old | new |
| --- | --- | --- | --- | --- | --- | --- |
| 4 | 0.81 s | 0.61 s | 6.4 s | 6.5 s | 1.075 s | 1.019 s |
| 5 | 1.79 s | 1.63 s | 13.2 s | 12.8 s | 1.078 s | 1.152 s |
| 6 | 3.22 s | 2.51 s | 12.6 s | 11.6 s | 1.206 s | 1.067 s |

With no idle core to overlap on, the read-ahead brings the first event 9 to 24% earlier. Its gain on a quiet machine was not measured.
Most of the original 14.9 s was probably the machine's load: the old build needed 7 to 11 s in four runs of 90 s. The new build also has commit
827b20a, which changes the producers' signature workers.

## The log's return

An earlier run in `transport.md` needed 710 ms after a 12 s cut, with the gateways cut from the producers too, so it included 12 blocks of catch-up.

| Scenario | Preconfirmations back |
| --- | --- |
| `log-outage --outage 12s`, heal of a 10 s cut from the brokers (polled every 50 ms) | 302, 252, 201 ms |
| The same, from the command that starts five killed brokers | 495, 395, 544 ms |
| `log-flap --outage 30s`, worst heal | 123 ms |

The 544 ms miss the target of 500 ms. Of them, 233 ms passed before the brokers had started, 32 ms until all 120 links were up, 92 ms
until a majority had recovered, and 170 ms until the gateways preconfirmed. Neither the transport nor the proxy was changed. The 429 ms after
a 0.45 s cut are TCP's retransmission timeout, as `transport.md` explains.
