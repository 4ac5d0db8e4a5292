# promise-59: slow survivors prolong the loss of two producers beyond 500 ms

**Open.** With two of five lost, each step of a takeover needs all three survivors. It costs the longest of their timeouts, which is 150 ms or up to 300 ms after a false suspicion, and [about six serial writes](../takeover-writes.md).

| Trigger, in the simulator | Longest pause, ms |
| --- | --- |
| Writes of 60 to 120 ms | 638 |
| Writes of 20 to 40 ms, and the full backoff | 522 |
| The same, and the second producer is lost 214 ms after the first | 677 |
| Each survivor stalls for up to 150 ms at a time | 583 |

Nothing is void. A smaller backoff would cause takeovers under load, and `takeover-writes.md` says why each write stays.

**Test.** `TestKnownIssueSlowDisksProlongTheLossOfTwoProducers` is expected to fail.
