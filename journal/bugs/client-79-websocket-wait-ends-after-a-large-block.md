# client-79: after a large block, a stall ended waits on a WebSocket

**Found by** a model that paused two producers after a block of 11 MiB of JSON. No release had it.

**Symptom.** The fix of [client-74](client-74-viem-downloads-blocks.md) gave viem and ethers error -32002 within 4 s, where they would have waited for the payment.

**Cause.** It applied viem's limit for HTTP to WebSockets, where the limit is 100 MiB, that of the library `ws`.

**Fix.** The limit depends on the transport. Both clients now wait, and succeed. Over HTTP at `/`, ethers still gets -32002 in that case, because nothing in its poll tells it from viem.

**Test.** `TestPendingReceiptAfterALargeBlock`.

**Through a light gateway** df36867a still applied HTTP's limit, because the replica did not know the client's transport. A forwarded call now has it in a bit of its connection ID that earlier replicas drop. `TestReplicaKnowsTheTransportOfTheClient` covers that.
