# security-3: brokers believed a key change that was never recorded

**Found by** a model reviewing the code. A mock gateway announced a change that was approved and never submitted. The brokers stored it, and that producer's turns had no preconfirmations, also after a restart.

**Cause.** An announcement carried only approvals, which show that a change is permitted and not that it is final. A wiped broker also took any list that the genesis keys approved.

**Fix.** A producer answers each announcement with a signed attestation of its final key changes, and a list needs two of those, with keys in use. A finality proof of the
record would have needed the entries of its block, and a history that a retention may have pruned. A broker takes a gateway's list only while its keys are confirmed
(see security-2), so a wiped one first gets the list from other brokers.

**Tests.** `TestBrokerTakesOnlyChangesThatAreProvenFinal`, `TestRetiredKeysAttestNothing`, `TestEmptyBrokerBelievesNoRetiredKey`.

**Cost.** One more round trip before brokers learn of a change, and they learn of none while only one producer runs. A broker that has already stored a false change drops it as in promise-20.
