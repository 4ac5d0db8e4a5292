# security-21: anyone could read every payment

**Found by** a model that tried the product as a wallet company would. An anonymous WebSocket from any web page streamed all payments with their memos, and the manual advised putting bank references there.

**Fix.** `read_access`, tokens and `allowed_origins`, as docs/access.md describes.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| Where do the rules live? | A filter in front of the handlers would have to parse every parameter a second time, and cannot know a payment's parties before the lookup. Checks in the handlers alone leak when one is forgotten. | Both. Registration takes a rule, whose zero value is "operator". The handler of an address rule calls `Authorize`, and the server withholds a result for which it has not. |
| What binds a token to a chain? | The chain ID is shared by all devnets, and often by staging and production. | `aud` is the genesis hash. |
| How is the key found? | `kid` needs the login service and the nodes to agree on names. | Every key is tried, with at most 8 keys. Those checks share half of the cores. |
| The cache's key | A SHA-256 of the token would, by my estimate, exceed the 2 µs alone for a token of 100 addresses. | The token's text, in a cache that is bounded in bytes: 1.0 µs among 50,000 tokens, 1.7 µs with 100 addresses, and 136 µs for a first ES256 check. |
| The sender of a refused payment | A gateway does not recover senders. Carrying the sender through the state machine touches every path that refuses. | It is recovered off the event loop, only for a refusal to an address token. Others get the text before the first colon, which is what stock clients match. |
| A WebSocket whose token expires | Closing it makes viem reconnect with the same URL, get status 401, and report a payment as failed. | It stays, without rights. Only one with a private subscription is closed, because a reader must learn that its stream has ended. |
| `bench` | Renewal would reconnect every WebSocket within the measurement. | One token for each run. |

## Which calls are polls

A proxy replaced the token by an expired one, or removed it, at each of the first 8 requests from the send on, for default viem and ethers: 32 cases, each of which must end in success or -32002.

- Receipts and transactions by hash are polls of both. ethers also reads the `latest` nonce. Before it signs, it reads the `pending` one, which gets 4100.
- Both also read the height and blocks by number, and ethers the chain ID. These need no token, so they are served with an expired one. viem ignores an error of `eth_blockNumber`, so -32002 there would only make it wait for 180 s.
- ethers batches unrelated calls, and takes status 401 for the failure of each. So one poll gives its whole request status 200.
- A send with an expired token gets 401, but with error -32002: viem repeats a send after a timeout, and the first attempt may execute.
- ethers reports the error of a later poll as an unhandled rejection, as it does for any error. No answer of a node but a false null could avoid that.

## What the tests found

- I assumed that fasthttp's `SecureErrorLogMessage` keeps requests out of the log. It still quotes a first line without a second space, with its query. Its logger is now off.
- An `exp` in milliseconds, a common mistake in JavaScript, gave a token that never expires.
- `encoding/json` matches names in any case, so a login service's claim `Operator` made an operator.
- A key that was listed twice ended its own tokens at the next reload.

## What remains visible

The load, from headers. One bit of a refusal, to whoever holds the signed bytes. A neighbour's hash in a proof.

**Tests.** `test/access` calls every method, subscription and route with each kind of token, at each path, on a gateway and a producer. `TestStockClientsOnAPrivateChain` has the 32 cases, and tokens from `jose`.
