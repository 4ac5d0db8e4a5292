# crash-9: a distant producer never got its snapshot

**Found by** a model testing the producers.

**Symptom.** A producer 200 ms from its peers, and behind their retention, restarted in a loop.

**Cause.** A start waited 300 ms for a peer's status, and a first request takes three round trips. Without a status it started from its disk, was refused the next block, and restarted with new connections.

**Fix.** The wait is up to 5 s if the archive is empty or the last run was refused a pruned block. Other starts keep 300 ms, so that a silent peer delays no seal.

**Test.** `TestDistantProducerGetsItsSnapshot` in `internal/storage/archive`.

**Cost.** An empty disk whose peers are silent starts about 2 s later.
