# security-16: brokers that have all missed a key change confirm the retired key

**Found by** the model that fixed [security-13](security-13-two-faulty-gateways.md), from the code. It is open, and shown only on the package.

**Symptom.** A majority of the brokers is down or cut off during a key change. From its return until the first announcement of a correct gateway, it admits what one faulty gateway signs with the retired key.
By the code, the brokers then stream a forged heartbeat to the gateways, and show it to the producers once they have the new keys. A producer that has missed the change too counts them as a confirmation.

**Cause.** A key change needs no broker, so a majority of them does not prove that none was missed.

**Not tried.** Brokers could require the TLS signature of every heartbeat, and not only while gateways alone confirm them. That stops the false positions, but a broker whose wall clock steps outside the validity of a certificate would then drop every heartbeat.
To stop the entries too, each needs a TLS signature of its own, or must wait for the next heartbeat. Both lengthen every preconfirmation.

**Test.** `TestBrokersThatAllMissedAChangeBelieveNoRetiredKey` in `internal/protocol/linkauth` is expected to fail.
