# loss-62: a plan succeeded without the object storage

**Found by** a model testing recoveries.

**Symptom.** The storage was unreachable during the collection. `recover plan` exited 0 from an older state, and final payments read as null.

**Cause.** The plan accounted only for nodes. It did not know that a storage existed, and filed one as a backup.

**Fix.** The plan learns of a storage from the producers' bundles and from their evidence. A storage that is not collected is a loss, which needs `--accept-loss-after`. So is a file that a collection could not read. The refusal also names the next loss, because the flag accepts both.

The replaced chain's snapshot could then become the base of a second recovery, if the new generation had none yet. The plan now follows the newest generation's entries back, and leaves out each snapshot that they contradict.

**Tests.** `TestStorageThatIsNotCollectedNeedsAnAcceptedLoss`, `TestPlanAccountsForTheStorageOfACollectedProducer`, `TestCollectionWithAFailedReadMustBeRepeated`, `TestSnapshotOfAReplacedChainIsNoBase`.

**Cost.** With two or more snapshots, the plan reads the evidence once or twice more.
