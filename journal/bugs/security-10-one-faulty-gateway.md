# security-10: one faulty gateway could delay a takeover, drop payments or get other gateways' clients refused

**Found by** models that read the code and the documents' limits. Tests reproduce each part on the packages.

| Part | Cause | Fix | Test |
| --- | --- | --- | --- |
| Replayed or withheld heartbeats | A broker dated a heartbeat by its arrival. | A heartbeat returns the newest reading of each broker's clock, and is dated at most 250 ms after it. | `TestHeartbeatIsDatedByTheClockReadingInIt` |
| Dropped payments | A producer delegated to the first gateway that claimed to reach the leader. | It delegates to two. | `TestOneGatewayCannotDropDelegatedPayments` |
| A flood | All gateways shared one queue of signature checks, and one overload flag. | A source that holds most of a long queue gets a list of its own and half of the service. The flag follows the wait of the gateway that asks. | `TestFloodOfOneGatewayDelaysNoOther` |

Round-robin service of all gateways was refused: it reorders the nonces of a sender who uses several, which is what makes an overload collapse.

**Cost.** 45 bytes more in a signed heartbeat, and two signature checks for a delegated payment. A flooding gateway still takes half of the checks, and a withholding one gains 250 ms.
