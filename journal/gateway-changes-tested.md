# An independent test of hash prefixes, proofs without a barrier, and the HTTP path

A model that had not written these changes read them and tested them. It found no wrong answer, and two faults of availability:
[api-37](bugs/api-37-waiting-poll-loses-its-connection.md) and [ops-44](bugs/ops-44-last-preconfirming-gateway-fails-readiness.md).

| Suspicion | Test | Result |
| --- | --- | --- |
| Two payments share the 8 bytes that a batch records | A birthday search over the signature took under 4 billion hashes, a few minutes on two to four cores. `test/stockclients/collision_test.go` sends the pair. It was also run once across wipes of all gateways. | Each has its own receipt and proof on every node. The test fails if only prefixes are compared. |
| A proof without a barrier outlives the log | Two runs that are not in the repository, one with the race detector: 24,500 receipts and 11,700 proofs during freezes, cuts, takeovers and voids | The last proof of an open block was requested 221 ms into an outage. Every proof verified, and each that lost its position had a void mark. |
| Reused buffers mix up answers | Those runs, and `TestReusedBuffersMixUpNoAnswers`, with slow and lost clients | None. The test fails if a buffer is released when its answer is queued. |
| `gateway-starved` depends on an idle machine | The full load and 8 busy loops on 4 cores | The peers' lag was 2 to 6 ms, and the scenario needs six of them under about 7.7 ms once in 20 s. With 24 busy loops the whole cluster stopped preconfirming. |
| `status-polls` does | Its full load on 4 cores, where half of the polls were misses | All required checks passed. |
