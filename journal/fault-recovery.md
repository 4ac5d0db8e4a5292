# Recovery times under real faults

Hardware: a 32-vCPU AMD EPYC VM on loopback, shared with other builds and tests (load average 9 to 43). The fsync cost was not
measured. Each figure is one run.

## The first seal after all producers were down

The wait of one interval for the peers began after the state was loaded, which took 0.1 to 1.0 s, while `/healthz` already answered.
With 2 million wallets the first seal came 1.32 to 1.48 s after that answer, and the independent check saw 1.8 s.

The loading now counts toward that wait, down to 500 ms. Below that, a restarted follower on a long link would seal solo before its links
are up. A vote on one answer still waits the whole interval, because the second answer may be the only witness of a rollback. On the
virtual clock the first seal comes at most 750 ms after a load of 500 ms or more, so a load of over 750 ms can still miss 1.5 s from the exec.
On processes with 2 million wallets it now came 1.01 to 1.04 s after `/healthz`, in 6 restarts.

## A leader that no gateway reaches

It kept its turn for up to 4 s without preconfirming, and a payment on the silent link waited 4 s for its resend.

| Option | Verdict |
| --- | --- |
| Hand over when the log is stale | No: the log would choose the leader, and a flapping log would cause elections. |
| A status field "no gateway reaches me" | No: it changes the wire format, and races when all gateways return. |
| Hand over to the peer that relays the gateways' probes, if none arrives directly | Chosen. A relayed probe proves both facts, and an outage of the log causes none. |

A gateway also resends once a live leader answers over another link. At 3,000 payments/s preconfirmations were back in 162 ms.

## Takeovers that cause each other

At 50,000 payments/s an open took a step of over 200 ms, which looked like a dead leader. A peer that returns from a silence under
500 ms now raises the timeouts for 5 s. In the simulator 6 of 6 pauses of 230 ms caused a takeover before, and at most 1 after.

## Restarting all brokers

From the moment that the brokers listened, preconfirmations took about 190 ms. The rest is reading the entry store: with full retention five
brokers read 720 MB from one disk, which `dd` alone needed 330 to 380 ms for.

| Reading | From the start of the processes to a preconfirmation, 4 restarts each |
| --- | --- |
| One segment at a time | 711 to 766 ms; 774 to 940 ms |
| Three at once (chosen) | 571 to 714 ms; 611 to 765 ms |

That still missed 500 ms when counted from the exec, and grew with the store. A broker now starts on the end of its store.

| Option | Verdict |
| --- | --- |
| A smaller retention | No: it leaves a stranded producer less to honor. |
| Serve at once, like an empty broker | No: when all restart, each would report a lower tip than it has acknowledged, and end the others' recovery with it. |
| Read a fixed number of the newest segments | No: repairs and solo epochs write after the tip, so it can be in any segment. |
| Store the tip's hash in every record, read back to the start of its block, and check the rest in the background | Chosen. The broker also listens and dials first, so its links come up during the read. |

Three or more of a store's segments are spares, which had to be scanned in full too. Now only the first is. The writer gets another only once the
background has checked it, and recycles nothing until the older segments are read. A test damages every page of a store and compares both ways of reading.
The loader first took the writer's lock to hand over the old segments. That would have deadlocked a full disk, whose write waits for their space.

Alternately, on one devnet that 120 s at 3,000 payments/s had filled (about 200 MB per broker), with a simulator running on 8 of the cores. Each figure is the worse
of two restarts, from before the exec to the first preconfirmation:

| Build | Three runs |
| --- | --- |
| Reads everything first (7599c73) | 924, 955, 1,063 ms |
| Reads the end first | 345, 382, 369 ms |

In one restart's log the store was open 71 ms after the broker's first line, and its recovery ended at 138 ms. The rest was not traced. From reading, it is the leader's two
proofs of a gateway, 80 ms apart, and the resending of the open block. The gain of listening first was not measured alone, nor was a larger store.
Everything is still read first after an upgrade, when the end of the store is damaged, and when the first record of a segment is torn.

Asking for the other brokers' tips every 20 ms instead of 50 might save 30 ms. It was dropped unmeasured: with it, two cases of `TestProducerReturnsBeforeItsTurn` had a p99 of
101.2 ms against their limit of 100. No broker restarts in that test, so the change only moved the random draws, and that limit has little slack.

## The memory of the default devnet

The sum of the 20 resident sets at 3,000 payments/s, on 8 of the cores. It counts the program's 29 MiB twenty times, so the machine holds about 0.55 GiB less.

| Build | 160 s | 450 s | End |
| --- | --- | --- | --- |
| 7599c73 | 6.12 GiB | 6.47 GiB | Still rising by 0.03 GiB a minute |
| Smaller caches and headroom | 5.32 GiB | 5.64 GiB | 5.66 to 5.75 GiB in the last 6 of 15 minutes of load |

Producers (430 MiB) and brokers (115 MiB) level off within two minutes. All growth was in the 12 gateways, which had the caches of a machine of their own:

| Part of a gateway | Before | Now, on a devnet |
| --- | --- | --- |
| Cache of final payments, full after 150 s | 97 MiB | 47 MiB, the last 56 to 75 s |
| Encoded blocks, which the benchmark's checker reads once | Up to 128 MiB, in about two hours | 8 MiB |
| Filter of hashes, 4 MiB more every 12 minutes | Up to 32 MiB | 16 MiB |
| The collector's headroom | At least half of the live heap, 80 MiB | 8 s of allocation, or 32 MiB |

The filter had 8 MiB to go at the end of the run, so the computed ceiling is about 5.85 GiB. A gateway now collects about as often with full caches as it did in its first
minute, and a high allocation rate gets the same headroom as before. The effect on latency was not measured: the load average was 60 to 150 during the later runs.
Smaller defaults for all gateways were rejected, because the cache keeps reads away from the producers ([reader-scale.md](reader-scale.md)).

## A gateway that floods the producers

`TestFloodingGatewayBreaksNoPromise` takes a gateway's identity and sends eight kinds of message as fast as the links take them, for 3 s each, beside 1,000 payments/s.
The load average was 60 to 110. In separate runs, floods of probes, fetches, replayed entries and forged acks gave gaps of at most 1.009 s. Payments found three gaps in the bounds:

| Finding | Bound |
| --- | --- |
| One step took the whole mailbox of checked payments, up to 32 MiB. Steps lasted up to 161 ms. | 1 MiB per step |
| One message could hold 50,000 payments. | 1 MiB per `Submit` of a gateway |
| A link's queue counted any list of refusals as 512 bytes. | Their real size |

| Build | Worst gap | Largest producer |
| --- | --- | --- |
| Before | 1.066, 1.137 s | 1,757, 1,740 MiB |
| The first two bounds | 1.022, 1.067 s | 1,483, 1,554 MiB |
| All three | 1.044 s | 937 MiB |
| The same, without the older bounds on fetches and on the mailboxes of the log and the probes | 15.8 s; the test fails | 2,632 MiB |

A flood of validly signed payments still fills the shared queue of signature checks, and the other gateways then refuse their clients: a fifth of the run's payments missed 100 ms.
A share of that queue per gateway was not built, because it changes the tuning of [overload.md](overload.md). Floods of handshakes for links, and floods of brokers, were not tried.

## Poison bursts on 2 cores

The 20 idle processes take one of the two cores, and the bursts saturate the other. Steps of the sealer took up to 421 ms, and a stop-the-world
pause 209 ms: the collector waits for the signature workers, whose niceness 10 was below that of the 17 log nodes.

| Change | Worst gaps | Wait for a preconfirmation during the bursts |
| --- | --- | --- |
| None | 1.31, 1.41, 1.48 s | under 4 s |
| Workers at niceness 0 | 1.20 s | about 14 s |
| Log nodes at niceness 15 | 1.03, 1.06 s | about 5 s; none in 20 s |
| Log nodes at niceness 10 | 1.03, 1.05, 1.05 s | none in 20 s; 11 s; 7 s |
| The same, and almost no resends of large entries | 1.03 s | about 2 s; the brokers got 98 MB instead of 163 MB, with no better latency |
| Niceness 10, growing resend rounds, and large payments paced by a late log (chosen) | 1.03, 1.03, 1.03 s | 0.9, 5.1, 1.4 s |

Priority alone moved the failure: faster producers flooded the gateways, because large payments stopped waiting for acks once the log was 250 ms
late. They now wait unless it has been silent for 1 s. The price is that a slow log slows large payments. The p99 of 100 ms is still missed on 2 cores.
A fourth run, at a load average of 61, kept all promises with a gap of 1.10 s but failed the test: 88 payments were not yet taken when the
15 s of resending ended. The bursts are about all that two cores can carry, so the scenario still depends on how fast those cores are.

## Packet loss in the kernel

This kernel has no netem, so nftables drops at random. At 3,000 payments/s, in 4 s each:

| Loss | Dropped packets | Preconfirmed payments |
| --- | --- | --- |
| 1% | 2,368 of 239,683 | 11,951 of 12,008 |
| 5% | 15,814 of 317,123 | 11,394 of 11,962 |
| 30% | 35,824 of 120,151 | 0 of 12,113 |

All five promises held, with a worst gap of 1.016 s. The test takes 24 s, and 35 s on 2 cores as an unprivileged user.

## Coverage of the 24 fault scenarios

Three had a part without a test: bursts in the last 20 ms of a block (12), a torn, corrupted or old disk under a real producer (17),
and recovery within 2 s of an overload (24). Each has one now. A leader that sends heartbeats but cannot seal (16) exists only as a hung disk
in the simulator. The bound on memory under a herd (11) is tested in `internal/api/readerapi`, and not asserted on processes.

## The fault tests on 2 cores

At a226d36, `scripts/test` passed on a fresh clone as an unprivileged user, on 32 cores, in 8 min 39 s. At a108ad9, one run of
`taskset -c 4,5 go test ./test/faults` failed 4 of its 17 tests and scenarios, and was not repeated. A simulator used 20 other cores for at least part of it.

| Test | Failure |
| --- | --- |
| `survivor-voids` | The check of promise 2: no node returned the proof of one sampled payment, which is final at its promised position. |
| `poison-record` | No preconfirmation in 20 s. The five promises held. |
| `TestOverloadBreaksNoPromise` | A payment sent 2 s after the overload took 3.2 s. The five promises held during the overload. |
| `TestKernelPacketLoss` | 0 of 816 payments were preconfirmed at 1% loss, and 332 of 752 at none. The five promises held. |

The payment without a proof was sent 190 ms before the survivor was cut off, and preconfirmed 70 ms before the other producers were killed. The probable cause, from
reading and not reproduced: the survivor held its batch, but every certificate of it also covers later entries, which the void removed. A replica drops such a
certificate, and until then the gateway refused the lookup as stale.

The other three look like saturated cores. `scripts/benchmark --rate 200` with 100,000 wallets on those two cores, alternately, beside the simulator:

| Build | p50 in ms | p99 in ms |
| --- | --- | --- |
| ff16970, with short time slices for all nodes, 8 s | 149, 225, 107 | 763, 1,100, 995 |
| a108ad9, 8 s | 183, 121, 125 | 1,442, 984, 742 |
| 657a157, which recorded a p50 of 31 ms and a p99 of 94 ms, 6 s | 55, 68, 62 | 144, 152, 444 |
| a108ad9, 6 s | 119, 157, 50 | 549, 1,024, 229 |

My first guess, the time slices, was wrong. The cores were slower than at the earlier measurement, and the current build was slower than 657a157 in two of three pairs.

Starting on a part of the store first had a durability bug, which seed 603275 of a million found. An entry from the network that waited for a stored parent joined the tree when
that parent was read, but not the write queue, and was then acknowledged. `TestEntryThatWaitedForAStoredParentIsWritten` pins the fix.
