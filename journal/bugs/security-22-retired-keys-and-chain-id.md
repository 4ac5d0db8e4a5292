# security-22: proof verifiers accepted retired keys, and wallets signed for any chain

**Found by** a model reading the code.

## Retired keys

A proof forged with retired keys omits the change that retired them. Only callers that fetched the list themselves refused it.

**Options.** Requiring the list offline would be safe, but a genuine proof must pass with the genesis alone. No proof format can help: the genesis cannot show a later change. So that case is in the fault model, and every other gets the list by default.

| Path | Now |
| --- | --- |
| `ProvePayment`, `VerifyPayment`, `provePayment` | They ask three gateways. The list is signed, so one honest answer suffices. It is reused for less than the notice of a change. |
| `verify HASH`, `verify --outcome`, `change submit` | They also write `changes.json` beside the genesis. |
| `verify FILE`, `LoadVerifier` | They read that file. The command and TypeScript's result state how many changes they knew. |

The first draft failed when no gateway sent a list. That stops proofs of final payments while one producer is left, and protects nobody, because a liar can send an empty list. Two signed lists that conflict do fail.

## Chain ID

With `ChainID` 0 a gateway chose the chain, so it could collect a transfer that is valid wherever the key holds funds. Agreement among the gateways would not help a client with one URL. Now 0 means the devnet's ID, so devnet programs and existing journals work unchanged, and other chains get an error that names the fix.

**Tests.** The three tests in `client/retired_keys_test.go` and `TestVerifyTakesTheChangesBesideTheGenesisAndRemembersThoseOfTheNodes` failed without the fix. TypeScript has the same case.

**Cost.** Three calls once in five blocks for each verifier. A silent gateway delays one `ProvePayment` by 2 s, and is then skipped for 30 s. Programs that pay on a deployed chain must name its ID.
