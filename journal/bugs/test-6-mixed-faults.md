# test-6: no fault test combined the features

**Found by** a model reviewing the tests.

**Symptom.** Most bugs of the storage needed a retention, a full disk or a restore together with a restart, and every test had one of them alone.

**Fix.** `TestMixedFaultsLoseNoFinalPayment` in `test/operations` runs these in a seeded order under load, with and without a retention, and with `store_state` on one gateway: full volumes, a kill of all nodes, a long stop, a long pause,
a replacement, a restore and a fee change. Every payment that a client saw as final must then have its receipt and proof on every node, or a pruned error with its position. `-mixed-seed` selects another order.

With seed 1 it fails on d2651fa, which does not recover from the full volumes. Ten runs of the fixed program, over eight seeds, passed. The simulator can now stall an archive too.

**Limits.** A pause stands in for a partition, and no signing key changes.

**On two busy cores** the test fails, and no run showed a loss. At its 100 ms interval a view is fresh for 25 ms, and in the two runs where that was measured, the gateways' views were fresh for under 7% of the time around the failure. Six runs failed in three ways:

- Three times, `change submit` had not recorded the fee change before its height passed. The later runs gave it a longer notice.
- Once, the 60 s that all checks of one node share ended after 391 of 1,172 payments, none of which took over 0.5 s. The checks now run concurrently, within the same 60 s.
- Twice, the three producers and one gateway proved every payment (1,275 and 1,543), and the restarted gateway ran out of time with -32005. It searches the history only with a fresh view.

Both variants then passed on four cores.
