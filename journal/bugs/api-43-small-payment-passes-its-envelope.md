# api-43: a small payment passed the large envelope that it needed

**Found by** a model testing the ledger. **Fixed.**

**Symptom.** In one batch, a small payment was refused because it overtook the large envelope that funded it, or opened its hold or allowance.

**Cause.** The gateway found a dependency by the receiver of a payment's first call, and only for a lack of native funds or a nonce gap.

**Fix.** What calls provide depends on the state: a capture pays a sender whom the gateway does not know. So a refusal for funds, or by a function, is no verdict while an earlier payment of the same connection is unsequenced, or if one has been sequenced since. The payments that waited for the large ones are sent again together. One that is refused again gets a last copy after all earlier ones. A call that runs out of time gets -32005.

**The same mistake elsewhere.** The check whether a refusal is outdated compared the account's nonce with that of a nonce key, and the native balance with a lack of an asset. The first made a gateway send a payment again and again until its call ended. Such refusals now get one more copy after their dependencies, as on a light gateway.

**Rejected.** Indexing every address in the calls misses the sender of a capture and the sponsor. Waiting for the large payments of all connections would let one parked payment delay everybody's refusals. Sending the waiting payments one after the other takes a round trip each.

**Tests.** `TestRefusalIsNoVerdictBeforeTheEarlierPaymentsOfItsConnection`, `TestRefusalThatArrivesAfterItsDependencyIsNoVerdict`, `TestAccountNonceDoesNotOutdateTheRefusalOfANonceKey`. All failed first.

**Cost.** While a large payment is unsequenced at a gateway, each new payment there takes one more allocation, and a refused one up to two more signature checks.
