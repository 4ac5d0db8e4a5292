# loss-7: `wait_for_history` returned before the history was copied

**Found by** a model testing backups, restores and upgrades.

**Symptom.** Replacing the producers in turn, as documented, lost the pruned index or the certificates after a backup.

**Cause.** The metric counted only retained blocks. The pruned index is copied by another task. Blocks that a restored producer catches up on come without certificates, which only the next scrub fetched.

**Fix.** The metric adds the gaps of the pruned index, unless every peer has answered that it lacks them too. An empty or restored disk gets the file `archive/incomplete`. It stays, and the metric stays above 0, until
the certificates and finality signatures of every retained block have been compared with both peers. A comparison at every start was rejected: on a long chain it would raise the alert after each restart.

**Tests.** `TestHistoryIsIncompleteUntilEveryPartIsCopied` and `TestIndexThatNoProducerHasIsNotAwaited` in `internal/storage/archive`.

**Cost.** `wait_for_history` takes longer, and needs both peers.
