# crash-24: two restores within 17 minutes shared a generation

**Found by** a model testing the operator's tools.

**Symptom.** "All producers lost" ran twice with one backup, and a gateway was paused during the second run. When it resumed, finality stopped, as in [crash-21](crash-21-returning-node.md).

**Cause.** The generation was the Unix time in units of 1,024 s, so that epochs stayed exact as floats. The gateway's lost final block was then of the current generation.

**Fix.** The generation is the Unix time in seconds. Only the metric and the status page held an epoch as a float, and they now show its number within the generation. Proofs carry it as a hexadecimal quantity.
Taking the generation from the vote note was rejected: it covers only a repeat on the same machines.

**Test.** `TestLaterGenerationReplacesKnownPositions` requires a later generation one second later, and failed without the fix. It no longer requires an epoch below 2^53. In the finder's script the gateway now restarts, and finality continues.

**Cost.** `zanzibar_producer_epoch` starts again from 0 in a new generation.
