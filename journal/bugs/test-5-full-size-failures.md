# test-5: the fault tests were shorter than the requirements

**Found by** a model that reviewed the checks. `go test ./test/faults` cut every outage to 8 s. So the 90 s partition never ran, no outage reached the 30 s of promise 4, and a scenario's
target `voids` was only printed.

**Fix.** `frozen-tail` and `catch-up-herd` run at full length, like `poison-record`, at 3,000 payments/s and with 400 readers. `log-outage` and `two-producers-lost` last 35 s.
A scenario fails above its target `voids`, and every scenario that loses at most one producer now has the target 0. Those that lose more and have no target still fail on a void that no fault justifies.

**Test.** `TestRequiredFailuresRunAtFullSize` keeps the three sizes from shrinking. A machine with fewer than 8 CPUs still divides the load by 15, and the devnets have 100,000 wallets.

**Cost.** 141 s more of outages, over four devnets at a time. The long scenarios start first. Sorting the parallel subtests was not enough for that, because `t.Parallel` resumes them in any order.

**A wrong first version.** With an outage of 35 s, `two-producers-lost` failed with 7,425 payments never taken. The cluster was not at fault: it confirmed about 6,000 a second from its recovery to the end.
Since loss-9, all 108,000 payments of the outage are refused, and the bench's own budget resends at most 6,000 a second, so its drain timeout of 15 s ended before it had sent them.
That timeout now adds the time which the budget needs, half of the outage. The cluster still has 15 s beyond it, and the assertion is unchanged.
