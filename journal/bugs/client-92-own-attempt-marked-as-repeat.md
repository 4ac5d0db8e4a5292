# client-92: a light gateway's retry made a client pay twice

**Found by** a model testing quorums and light gateways. **Fixed.**

**Symptom.** A light gateway passed a send to a replica, whose answer was lost, and then to a second one. That one answered `already known: ... needs the next nonce`, or `"duplicate": true`, to the client's only call.

**Cause.** A replica marks every call but the first that it knows of. Only the light gateway knew that the first might be its own attempt.

**Fix.** After an unanswered attempt, the light gateway replaces such a mark by a plain -32002 that says not to pay again. It cannot answer with a success, because the first call may also be another purchase with the same bytes. A receipt whose fees `eth_fillTransaction` chose only loses the mark.

**The same mistake elsewhere.** A load balancer repeats calls too, and neither HAProxy nor nginx tells a node which attempt it gets. So the text of `already known` and docs/outcomes.md now make the advice depend on what only the client knows: whether it has signed that hash for two purchases.

**Rejected.** Passing the light gateway's origin to the replica would give the exact answer, but changes the link's protocol and the routing of refusals.

**Test.** `TestLightGatewayMarksNoRepeatAfterAnUnansweredAttempt`. **Cost:** none.
