# security-27: a flood of invalid tokens delayed every payment with a new token

**Found by** a model that tested access control. No release had it.

**Cause.** All first checks shared one first-in first-out queue. And the claims were parsed before the signature, once for each key, so a forger chose the cost: a header holds 1,000 addresses, each with a checksum.

**Fix.** A client has at most as many checks in that queue as there are slots. The signature is checked first, and the claims are parsed once after it.

| 1,000 connections of one other IP address | Median send with a new token, before | After |
| --- | --- | --- |
| 1 key, tokens of 211 bytes | 245 ms | 9 ms |
| 1 key, tokens of 60 kB | 3.2 s (2 samples) | 8 ms |
| 8 keys, tokens of 60 kB | 19.8 s (1 sample) | 8 ms |

One run each, with 11 nodes and the flood on 4 cores of a shared machine. Cached tokens and seals were not delayed.

**Options.** One check for each client would halve the rate of a company's backend that brings many new tokens. A limit on the token's length would refuse large claims of a login service, and leave the queue unfair.
Clients that share the flood's IP address still wait behind it, once for each token.

**Tests.** `TestTokenCheckPassesTheFloodOfAnotherClient`, `TestClaimsOfAForgedTokenAreNotParsed`.
