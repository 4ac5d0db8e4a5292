# test-6: no fault test combined the storage features

**Found by** a model comparing the bugs with the tests that had missed them.

**Symptom.** Most bugs that lost final blocks needed a retention, a full disk, a restore or a replacement together with a restart. Each feature had only tests of its own, and the simulator has no archive.

**Fix.** `TestFinalPaymentsSurviveMixedStorageFaults` in `test/durability`, which [testing.md](../../docs/testing.md#storage-faults) describes. It checks no timing, only answers and recovery within a minute.

**On d2651fa** both runs fail at the full disks: no producer is ready a minute after the restarts. An earlier form of the test passed that step and failed in both runs at the backup of the replaced chain.

**Wrong guesses.**

- That earlier form filled the third disk 15 s after the other two, so one archive still had nearly every block. All three must be behind by more than 64 blocks.
- With 16 wallets, checking two answers for each payment on five nodes took longer than the faults: 273 s on four busy cores. Six wallets take 100 s.
- The check first required that a "pruned" error names the payment's index. A gateway that has cached the position names only the block, which is as true.

**Cost.** About 100 s, beside the other packages of process tests.
