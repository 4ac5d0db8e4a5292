# client-108: a balancer's retry made the only send fail as a repeat

**Found by** a model testing stock clients. **Fixed.**

**Symptom.** Behind the shipped HAProxy and nginx files, 11 of 1,410 orders of default ethers failed with `already known` when a gateway was killed or cut off. Each was paid.

**Cause.** The unmarked answer died with the first gateway. The second saw a payment of another origin, as it would for a second purchase. [client-92](client-92-own-attempt-marked-as-repeat.md) had only corrected the advice.

**Fix.** The balancers add `Zanzibar-Request-Id`. A gateway puts 32 bits of its hash into the payment's origin, in place of its incarnation, and the batch records that. Each attempt with that tag is the original, on any node. A light gateway tags the calls that it passes on in the same way. No format changes, and df36867a reads such an origin as another process.

**Rejected.** A tag from `X-Request-Start` alone needs no new header, but two sends of the same bytes in one millisecond would both succeed.

**Tests.** `TestRetryOfTheOriginalRequestIsNoRepeatOnAnotherNode` and `TestOnlyAttemptsAtOneCallShareARequestTag` fail if the tag is ignored.

**Cost.** A tagged payment takes 15 more bytes in its batch, and its gateway tracks it until it is final. Only `eth_sendRawTransaction` is tagged, and not with the fees of `eth_fillTransaction`.
