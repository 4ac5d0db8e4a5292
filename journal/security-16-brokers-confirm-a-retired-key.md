# security-16: brokers that have all missed a key change confirm the retired key

**Found by** the model that fixed [security-13](security-13-two-faulty-gateways.md), from the code. It is open, and shown only on the package.

**Symptom.** A majority of the brokers is down or cut off during a key change. From its return until the first announcement of a correct gateway, it admits what one faulty gateway signs with the retired key.
By the code, the brokers then stream a forged heartbeat to the gateways, and show it to the producers once they have the new keys. A producer that has missed the change too counts them as a confirmation.

**Cause.** A key change needs no broker, so a majority of them does not prove that none was missed.

**Tried.** Every broker always required TLS signatures and kept entries in its quarantine, as one that only gateways confirm does. Each ack then waits for the next heartbeat.
For 150 single payments on a devnet of three cores, the median time to a receipt rose from 11 to 28 ms, and the 90th percentile from 19 to 41 ms. Every payment would pay that, so it was not kept.
The TLS signature of heartbeats alone takes 0.11 ms to check, but leaves the forged entries.

**Left to try.** A producer puts its key digest into the signed heartbeat, and a broker skips the quarantine only while a recent heartbeat with a valid TLS signature has its own digest.
That changes a message and the path of every ack after a gap without a leader, and there was no time left to test it under faults.

**Test.** `TestBrokersThatAllMissedAChangeBelieveNoRetiredKey` in `internal/protocol/linkauth` is expected to fail.
