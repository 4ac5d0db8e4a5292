# promise-54: a survivor's view waited for a seal that its sealer never finalized

**Found by** seed 1,110,000,440,002 at 19feea9d: no view had a new block for 1.504 s. It resembled a documented limit, but the view would have stood still until a peer returned. Light gateways played no part in the cause.

**Cause.** A solo survivor held the seal of block 2, and had heard that block 3 was final and a part of block 4 committed, in the same epoch. No node in reach had those.
An epoch is linear, so its embedded gateway inferred that block 2 was final. Since the two share one ledger, that view then waits until the sealer has finalized the block. The sealer never did, for two reasons:

- The gateway reported only the newest final position that it knew, block 3.
- The sealer ignored such a report if its own chain contained the seal. That had been enough while the gateway had a ledger of its own.

**Fix.** The gateway reports the seal that it waits for, and the sealer finalizes it on either chain. `TestSealerFinalizesTheSealThatItsViewWaitsFor` failed before, and with only the first half.
