# crash-45: a flood that reconnects escaped the limit on wasted calls

**Found by** the model that fixed [crash-32](crash-32-large-messages-and-refused-payments.md), from its code.

**Cause.** A session pays for its wasted calls after their outcomes. One that closed first, or had at most 32 of them, never paid. Each HTTP request is a session.

**Fix.** The waste also counts for the client's address (`jsonrpc/flood.go`). A debt by address alone would pause the honest wallets behind the same NAT or untrusted balancer. So while a mostly wasteful address exceeds a shared meter, each of its sessions must show a useful payment. Its first one goes at once, and each useful one admits 32 more. After a wasted one, the rest of the message pays the limit in advance, or gets -32005 after 1 s. An HTTP response to wasted calls waits for the limit too.

300 connections sent unfunded payments to one gateway, beside 300 payments/s in HTTP batches of 5 from the same address. All nodes and both clients shared 3 cores of a busy machine. One run each; the others' p99, and their share within 100 ms:

| Flood | Before | A token for each call | And 3 for each round trip |
| --- | --- | --- | --- |
| HTTP batches of 32 | 334 ms, 25% | 56 ms, 100% | 56 ms, 100% |
| Single HTTP calls | 275 ms, 38% | 234 ms, 66% | 65 ms, 100% |
| A new WebSocket for every 32 calls | 312 ms, 23% | 273 ms, 72% | 54 ms, 100% |

The first version charged only for the calls. A lone call costs several times as much as one of a batch, so the limit still let those floods take the cores.

Those floods began before the measurement. With the start of the flood in it, batches of 32 gave 234 ms and 62% before, and 180 ms and 98% after, because the meter first allows its burst. 2,900 new connections a second, each with 32 calls and closed unread, gave 590 ms and 45% before, and 173 ms and 95% after.

**Tests.** `TestFloodThatReconnectsIsRateLimited`, which was the expected failure, and `TestFloodOfSmallRequestsIsLimitedAndDelaysNoUsefulPayment`.

**Cost.** Two atomic loads for each payment. At an address that floods, an honest batch takes two round trips, an invalid payment's answer up to 1 s, and the rest of its batch may be refused.

**What it leaves.** A flood that opens a connection for each request and reads no answer cannot be paused. It gets one signature check for each connection, but the connection and the parsing still cost CPU time, as those of any other request do.
