# promise-17: a lone producer's first block, and unexplained gaps

**Found by** a model that read the journal and the audits.

## The first block

**Cause.** A starting producer listens for its peers for at least 500 ms. It then also waited out an election, for up to 250 ms, although it had heard nobody. So a load of over 750 ms missed 1.5 s.
On processes with 2 million wallets the load took 0.14 to 0.21 s, and the solo epoch began 1.28 to 1.29 s after the start, in 6 runs. The miss therefore needs a slower disk or more state, and was reproduced only in the simulator.

**Fix.** From 1.4 s after the start of its process, a producer that has heard no peer goes solo as soon as it has listened. `TestLoneProducerSealsInTimeAfterItsStart` failed with loads of 800 and 950 ms.

**Cost.** After a slow load, a peer that starts later has up to 250 ms less before a provisional block is sealed.

**Open.** A load of 1 s or more still misses: `TestKnownIssueSlowLoadDelaysTheFirstBlock`. A shorter wait would make each slow restart on long links seal a solo block, and no wait helps a load of 1.5 s.
An empty block needs no ledger, so a producer could seal while it loads. That takes a second sealer with its own links, votes and API, and was not built.

## At 100,000 payments/s and more

None of these was reproduced or fixed: the five cores that were free cannot carry that load. This is what the records and the code show.

| Observation | Evidence |
| --- | --- |
| Block gaps of 1.56 to 2.30 s | Three load generators reported them while their own scheduling lagged by up to 1.6 s. The fourth saw 1.008 s, and a producer at most 1.2 s. Another run with 1.56 s had 408 s of steal time in 61 s. Both point to the machines. |
| A heartbeat gap of 805 ms | The gateway had 35% steal time, and the reader stalled for 150 ms. |
| A heartbeat gap of 608 ms | That is two periods. A feed skips the heartbeat of a reader whose queue is over its limit, which would explain it. Such a reader is still getting events, and a heartbeat would wait behind them. |
| Gateways stale for 5 s | Seen on a build without the limit on TLS handshakes, during a storm of them, and not in the run with that limit. |

## The log of void marks

Every solo block has a void mark, and each was logged as a warning. Only the first of a run is now: `TestRunOfVoidMarksIsLoggedOnce`.

## Sealing while loading, second look

It is still not built. `Sequencer.OpenEmptyBlocks` now writes empty blocks without moving the ledger, which is the smallest part. The rotation, the links and the API all start after the load.
A producer that sealed without them could not tell a lone start from an ordinary restart, so each restart of a large node would publish solo blocks with void marks at old heights.
