# test-6: no fault test combined the features

**Found by** a model reviewing the tests.

**Symptom.** Most bugs of the storage needed a retention, a full disk or a restore together with a restart, and every test had one of them alone.

**Fix.** `TestMixedFaultsLoseNoFinalPayment` in `test/operations` runs these in a seeded order under load, with and without a retention, and with `store_state` on one gateway: full volumes, a kill of all nodes, a long stop, a long pause,
a replacement, a restore and a fee change. Every payment that a client saw as final must then have its receipt and proof on every node, or a pruned error with its position. `-mixed-seed` selects another order.

With seed 1 it fails on d2651fa, which does not recover from the full volumes. Ten runs of the fixed program, over eight seeds, passed. The simulator can now stall an archive too.

**Limits.** A pause stands in for a partition, and no signing key changes.
