# loss-28: a burst of heights lost the certificates of some preconfirmations

**Found by** a model testing the fix of [promise-27](promise-27-burst-makes-gateways-stale.md), which caused it.

**Symptom.** In 4 of 11 runs in which a producer with a long abandoned chain rejoined under load, all producers gave null from `zanzibar_getPreconfirmation` for 2 to 4 preconfirmed payments. Their positions and finality proofs held.

**Cause.** A gateway that waits for a certificate gets it at once, and the other nodes with a broadcast up to 4 ms later. In a burst the head moved 16 blocks meanwhile, and the leader dropped the certificate as too old.

**Fix.** The leader keeps a certificate until a broadcast has carried it, and broadcasts in the step in which the head passes it.

**Test.** `TestBurstOfHeightsLosesNoCertificate` in the simulator. At 500 payments/s it showed nothing. At 2,000/s, 3 of its 11 instants lose a certificate without the fix.

**Cost.** At most one more broadcast for each group of seals.
