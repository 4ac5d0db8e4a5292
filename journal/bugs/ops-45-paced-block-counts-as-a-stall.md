# ops-45: with a long block interval, a paced block counted as a stalled archive

**Found by** a model that read the pacing of large blocks. It was never released.

**Symptom.** With an interval of 10 s, a block of 128 MiB or more was stored over up to 7 s. After 5 s every producer took its archive for stalled, and so would refuse payments and entries until that block was stored.

**Cause.** The duration of the pacing scaled with the interval. The stall timeout, and the wait of an upload of certificates for a paced block, did not.

**Fix.** The pacing takes at most 700 ms at any interval.

**Test.** `TestPacedBlockOfALongIntervalIsNoStall`. No cluster with such blocks was run.
