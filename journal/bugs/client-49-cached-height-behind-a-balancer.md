# client-49: behind a balancer, ethers throws -32005 for a payment that executes

**Found by** a model testing stock clients. d2651fa has it too. No node can fix it alone: the last section has the fix.

**Symptom.** One of three gateways behind a round-robin balancer without health checks was cut off. Wallets that tried again paid up to 19 of 143 invoices more than once.

**Cause.** ethers throws the error of the `eth_blockNumber` beside a send, and reuses such a call for 250 ms. So the send can reach a healthy gateway, and fail with the refusal that the other one gives an earlier call. Turning batching off does the same.

**Why no node can fix it.** The gateway that is cut off gets the same call whether or not a send went elsewhere, so it must treat every such call alike:

| Answer | Why not |
| --- | --- |
| Its last height | That is an answer from a frozen view, which is the failure that the design exists to prevent. |
| -32002 | The API fixes -32005 for that call, on which viem retries and readers change gateways. ethers would still throw. |
| HTTP status 429, which ethers retries | Other clients would lose the error's code. |

**What users can do.** With `cacheTimeout: -1` and batching on, none of 123 invoices was paid twice. A program that repeats its signed bytes is safe with any setting.

**Test.** `TestHeightIsNotRefusedBesideASendToAnotherNode` was expected to fail.

**Other triggers.** A model testing client-56 showed the same reuse after a node refuses a batch of over 32 calls as a whole, in 7 of 10 sends with a lowered `max_buffered_request_bytes`. A waiting height past `max_waiting_reads` does it too.
Both are narrowed. A batch of up to 100 calls is refused call by call (`TestBatchOfAStockClientIsRefusedCallByCall`), and the tester's script then had no false failure in 15 sends.
A refused height gets -32002 on a WebSocket that has sent a payment before (`TestRefusedHeightOnAWebSocketThatHasPaidHasAnUnknownOutcome`).
What remains has no fix at the node: a message over 16 KiB that is refused unread has no ids to answer, and the height before a client's first payment is the same call as a reader's.

## The fix: the balancer goes elsewhere

The argument above holds for a node alone. But the balancer can repeat the call, if it learns of the refusal.

| Option | Result |
| --- | --- |
| Status 503 for everyone | viem reads the JSON-RPC error under it, but ethers and ethclient give only an HTTP error. Direct clients would lose their codes. |
| Close the port while stale | Direct clients would get no error at all, and no final data. |
| 503 for any request with `X-Forwarded-For` | Kept, but only for -32005 from a node that is cut off. A proxy that does not retry would hide -32002. |
| 503 on request, by the header `Zanzibar-Failover` | Chosen. The body stays that of a direct client. |

Three more things were needed:

- **When all gateways refuse,** as with one producer left, the client must get the last JSON-RPC answer with status 200. HAProxy rewrites the status. nginx cannot, and marks all upstreams as failed, so it
  asks again with a weaker header, from a second upstream without failure counts.
- **A refusal after a retry is no longer "not taken".** The first gateway may have forwarded the payment and died. Neither balancer can change a header between attempts, so behind one every -32005 of a send or of `eth_blockNumber` becomes -32002.
- **A retry must not age a repeat.** See [client-71](client-71-separate-purchases-collapse.md).

**Test.** `TestBalancers` runs 12 payers of default ethers and viem behind each of nginx 1.22 and HAProxy 2.6, with the files of `deploy/`, through two stops, two kills and a cut of 9 s. They sign again after a plain failure.
Of 305 and 213 invoices, none was paid twice, none had a failure, and none an open outcome. Before the fix, payers behind HAProxy got six kinds of failure, though none paid twice in that run, and an unhandled refusal ended the
process behind nginx. It replaces the expected failure `TestHeightIsNotRefusedBesideASendToAnotherNode`, which asked a node alone for what it cannot do.

**What remains.** A balancer that does not retry still has the bug, so the manual requires one that does. A gateway that hangs was [client-83](client-83-paused-gateway-behind-a-balancer.md).
If no gateway reaches a producer, a poll for a receipt gets -32005, as it does on a direct connection.
