# loss-37: the survivor reads nothing from a minority of restarted brokers

**Found by** a model testing "Two producers lost for good". 1775a69 does the same. It is open.

**Symptom.** A producer is down for 3 s, and then all nodes are killed. That producer, the gateways and two of five brokers return. It seals a fork below the final blocks on those brokers' disks, and the procedure makes the fork final.
The restarted gateways show no greater final height, so the operator gets no sign.

**Cause.** A restarted broker stays in recovery, and answers no read, until it has heard a majority. No heartbeat survives the restart, so nothing says that its entries are final, and a survivor that has sealed alone keeps its own chain.

**Bound.** The procedure now replaces the lost brokers before the survivor starts. On real processes, one run each:

| Order | Final payments kept |
| --- | --- |
| Three brokers are replaced, then the survivor starts | 22 of 22 |
| The same with four, and revoked TLS keys | 18 of 18 |
| The survivor starts, and three brokers are replaced 5 s later | 0 of 20 |

A survivor that starts by itself, as when the power returns, still loses them.

**Failed fix.** Brokers that answer reads during their recovery kept 0 of 11. By the code, the entries then stay in the survivor's quarantine, as no heartbeat names them.
Such an answer would also count as evidence that no leader runs, which a recovering broker cannot give.

**Left to try.** Brokers store their newest signed heartbeat, and offer it during their recovery in an answer that is no evidence. That changes their stored format and a message.

**Tests.** `TestSurvivorReadsAMinorityOfRestartedBrokers` in the simulator is expected to fail. `TestSurvivorReadsTwoBrokerDisksOnceTheOtherBrokersAreReplaced` follows the procedure.
