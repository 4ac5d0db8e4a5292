# Payment types in the APIs and SDKs

Each section is one decision about what a client is told.

## The other hash of an intent

Two sponsors give one signed payment two hashes. The node refuses the second with `already executed as transaction …`. As error -32000 that is true, but viem throws it like any refusal, and a checkout then offers to pay again.
So the send succeeds instead, with the hash or the receipt that executed. A sender who has only its own signature knows neither hash: once the bytes can no longer execute, the Go SDK adds a sponsor without funds and sends them, which only asks.

A status by intent ID would be simpler. But that ID has no signature in it, so a stranger could guess it from an address, an amount and a time. A private node answers `unknown` to all but the sender, and the SDK trusts only a positive answer.

## A refused payment with an expiring nonce

With the account's nonce, a new payment cancels a refused one, so the TypeScript package could throw at once. An expiring nonce has no successor, and a gateway could send the refused bytes after payday.
Both SDKs therefore call it safe to sign again only after `expired`. Their default validity is 60 s and 45 s, not viem's 270 s, and the commands run an estimate first, so most refusals come before any signature.

## Blooms on a private chain

Masking `logsBloom` in headers was the first plan. It fails: every finality proof carries the whole header, so any customer could test any address. The chain itself now writes all ones for a block with a log, unless it is set to exact blooms.

## The cost of `eth_getLogs`

A block may hold 500,000 payments, so a scan per call is no option for wallets, and at that load an exact bloom is all ones too.

| Filter | Reads |
| --- | --- |
| An address token, or addresses as topic 1 or 2 | The address index, from any range |
| Any, in the newest four blocks | One index per block, shared by all polls and subscriptions |
| Any other | Whole blocks that have a log, up to 1 million payments |

The index is never read for an address that the token does not cover, because the limit's error would show that address's activity. A range of one block has no limit, or an indexer could stall for good.

## Tempo's hook in the viem chain

viem's hook for Tempo turns concurrent plain transfers into envelopes, which a chain refuses until it activates them, and signs nonce 0 for any nonce key. The package's chain runs the hook only for requests that are envelopes already, and reads the nonce first.

## Found by the stock clients

ethers reads an envelope's `signature` object in place of the top-level `v`, `r` and `s`, and threw for a whole block when a passkey's had no parity. That object now has `yParity` 0.
