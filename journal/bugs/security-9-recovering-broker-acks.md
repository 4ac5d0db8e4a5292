# security-9: a wiped broker acked before it had caught up

**Found by** a model testing the log. A wiped broker that was cut from the other brokers signed acks while `zanzibar_broker_recovering` was 1.

**Cause.** Acks never looked at the recovery. After 500 ms without peers, any append ended it, and a gateway can replay an old one.

**Fix.** A recovering broker requests no ack, and an append ends the recovery only after brokers that form a majority with it have reported their tips.

**Test.** `TestBrokerWithoutPeersAcksNothing`. It replaces `TestBrokerWithoutPeersRecoversFromTheOpenBlock`, which asserted the bug.

**Cost.** A broker that restarts while it reaches fewer than two others sends no acks until it does, even with an intact disk.
