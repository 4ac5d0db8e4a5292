# crash-19: three of five brokers were not enough after a full restart

**Found by** a model testing the producers. Preconfirmations stayed off until a fourth broker returned.

**Cause.** A starting broker waited for three other brokers or for an append, and a producer appends only after a majority has answered a read, which a recovering broker does not.

**Fix.** After 500 ms, the tips of the brokers that form a majority with it suffice. That is what an append already permitted. The rule is the same for an empty disk,
or a new cluster with three of five brokers would wait in the same way.

**Tests.** `TestThreeBrokersSufficeAfterEveryNodeHasStopped`, `TestMajorityOfBrokersRecoversWithoutAnAppend`.

**Cost.** With two brokers down and a third disk lost, the log may lack entries that only those three held. Its acks stay true.
