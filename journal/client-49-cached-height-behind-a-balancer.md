# client-49: behind a balancer, ethers throws -32005 for a payment that executes

**Found by** a model testing stock clients. d2651fa has it too. It is open, and no node can fix it.

**Symptom.** One of three gateways behind a round-robin balancer without health checks was cut off. Wallets that tried again paid up to 19 of 143 invoices more than once.

**Cause.** ethers throws the error of the `eth_blockNumber` beside a send, and reuses such a call for 250 ms. So the send can reach a healthy gateway, and fail with the refusal that the other one gives an earlier call. Turning batching off does the same.

**Why no node can fix it.** The gateway that is cut off gets the same call whether or not a send went elsewhere, so it must treat every such call alike:

| Answer | Why not |
| --- | --- |
| Its last height | That is an answer from a frozen view, which is the failure that the design exists to prevent. |
| -32002 | The API fixes -32005 for that call, on which viem retries and readers change gateways. ethers would still throw. |
| HTTP status 429, which ethers retries | Other clients would lose the error's code. |

**What users can do.** With `cacheTimeout: -1` and batching on, none of 123 invoices was paid twice. A program that repeats its signed bytes is safe with any setting.

**Test.** `TestHeightIsNotRefusedBesideASendToAnotherNode` in `internal/node` is expected to fail.

**Other triggers.** A model testing client-56 showed the same reuse after a node refuses a batch of over 32 calls as a whole, in 7 of 10 sends with a lowered `max_buffered_request_bytes`. A waiting height past `max_waiting_reads` does it too.
Both are narrowed. A batch of up to 100 calls is refused call by call (`TestBatchOfAStockClientIsRefusedCallByCall`), and the tester's script then had no false failure in 15 sends.
A refused height gets -32002 on a WebSocket that has sent a payment before (`TestRefusedHeightOnAWebSocketThatHasPaidHasAnUnknownOutcome`).
What remains has no fix at the node: a message over 16 KiB that is refused unread has no ids to answer, and the height before a client's first payment is the same call as a reader's.
