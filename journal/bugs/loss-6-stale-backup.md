# loss-6: a stale or incomplete backup exited 0

**Found by** a model testing public bug reports.

**Symptom.** On a producer that was cut off or just wiped, `zanzibar backup` wrote an old or empty chain, exited 0 and printed no height.

**Cause.** Nothing asked whether the producer's final block was the newest. The check for missing blocks tried only the first block of the first gap, took a silent peer for one
without a copy, and logged what the backup lacked.

**Fix.** The producer passes a quorum's read barrier before the scrub, and again just before the snapshot. It compares all its gaps with both peers' inventories, and asks for
each gap of the pruned index. It refuses unless both peers answer that they lack the same. The reason and the warnings now reach the command, which also prints the height and verifies the checksum.
`--force` exists because the last producer of "Two producers lost" has no quorum, and needs a backup most.

**Tests.** `TestBackupOfAProducerWithoutAQuorumNeedsForce` in `test/operations`, and the three `TestBackupIsRefused…` in `internal/storage/archive`. One of those replaces a test which
expected a backup without blocks to succeed once the only peer had stopped.

**Cost.** A scheduled backup fails while there is no quorum.
