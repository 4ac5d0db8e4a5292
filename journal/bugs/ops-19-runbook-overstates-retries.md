# ops-19: the runbook said that a node retries all writes to its archive

**Found by** a model testing the operator's tools.

**Symptom.** With a read-only `archive/certificates`, the producer exited at its next write.

**Cause.** The sentence was wrong. The exit is safe.

**Fix.** The runbook names that exit.

**Test.** None, as only the runbook changed.

**Cost.** None.
