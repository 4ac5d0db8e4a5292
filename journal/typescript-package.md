# The TypeScript package

## Problem

Merchants' back ends and checkout pages are mostly TypeScript, and the only verifier was in Go. A merchant could read an event but not check it.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| The verifier | Compile the Go one to WebAssembly; write it again. | Written again, with viem's hashes and RLP. A second implementation also tests the written specification. Shared vectors keep the two in step. WebAssembly was not built or measured. |
| Ed25519 | WebCrypto; `@noble/curves`. | noble, which viem already depends on. It is synchronous and needs no secure context. With `zip215: false` it uses the cofactored equation and refuses non-canonical points and small-order keys, like the nodes' library; both sources were read. |
| The stream | viem's WebSocket transport; a plain WebSocket. | A plain one. The method is `zanzibar_subscribe`, and a reconnection must go to another gateway with a new cursor. |
| A slow consumer | An unbounded queue; pausing the socket; closing it. | Closing at 10,000 queued messages and resuming by cursor. Browsers cannot pause a socket. |
| Keys | Read the genesis in each check; one function. | `getSigningKeys(genesis, blockNumber)`, so that replaceable keys change one function. |

The vectors are a committed file that a flag regenerates, not a golden file that each run compares: proofs that were once issued must keep verifying, whatever the builder
produces later. The TypeScript decoder is stricter than Go's about JSON that no node sends: it refuses absent zero fields and keys in another case.
