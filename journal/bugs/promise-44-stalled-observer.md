# promise-44: the bench blamed the cluster for its own stall

**Fixed.** At `--rate 300000 --duration 30s`, `zanzibar bench` reported block gaps of up to 2.1 s and failed promise 1.

## Whose gap it was

Three alternating runs of each commit, on a quiet machine of 32 cores. A separate process polled the producers' `zanzibar_getStatus` every 20 ms; its own stalls were at most 36 ms.

| Commit | Worst gap by the bench (s) | By the separate process (s) | Goodput (/s) |
| --- | --- | --- | --- |
| 872b478 | 1.541, 1.149, 1.130 | 1.087, 1.048, 1.060 | 23,088, 45,657, 50,382 |
| 935be92 | 1.912, 1.700, 1.487 | 1.044, 1.053, 1.052 | 39,534, 53,259, 57,543 |

The bench failed promise 1 in three of the six runs, with a scheduling lag of 2.3 to 3.5 s at p99. The producers' `zanzibar_block_gap_worst_seconds` was at most 1.164 s.
So the blocks were on time, and the goroutines that timed them ran late, like all others of the generator. The low goodput is another bug, crash-18.

## Options

| Option | Verdict |
| --- | --- |
| Excuse a gap that overlaps a stall of the generator | Not built. It would hide a real gap under overload, which is when one is most likely. |
| Use the blocks' timestamps, or the producers' metric | Not built. The checker trusts no node. |
| A locked thread in the generator | Not built. It still needs the Go scheduler, and stops for the collector. |
| A child process | Chosen. It has its own scheduler and heap, and almost no work. |

The child also times the void marks, whose deadline of 5 s had the same weakness. It is the same program, selected by an environment variable in an `init` of the package, so a test that
calls `bench.Run` needs no `TestMain`. Its settings and token arrive on its standard input, whose end also ends it. It queues sightings without a bound, because a full pipe would bring the stall back.
If it dies, the run ends with that error and judges nothing. No limit of the checker has changed.

## Tests

In `test/bench`, a generator that is stopped for 2 s must pass promise 1, which it failed before. Producers that are stopped for 2 s without a recorded fault must fail it.
The times of answers to payments and reads are still the generator's own, as latency in open loop requires.

## After the fix

The same load, three alternating runs each, on a host that made the vCPUs wait for up to 665 s in a round. 4820c81 reported worst gaps of 1.068, 1.091 and 1.052 s, at a scheduling lag of 2.3 to 2.7 s.
872b478 reported 1.339, 1.094 and 1.060 s, so its stall stayed below the limit this time.
