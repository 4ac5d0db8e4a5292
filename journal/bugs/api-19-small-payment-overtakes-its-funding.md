# api-19: a small payment overtook the large one that funds it

**Found by** a model testing the core. In one batch, a transfer after the payout of 100 KB that funded it got "insufficient funds".

**Cause.** Large payments are paced, and a payment waits only 25 ms for funds. A backlog of over 2 s did the same to a sender's next nonce.

**Fix.** While a gateway has large payments unsequenced, it indexes them and all later ones by receiver and nonce (`gateway/dependency.go`). A refusal is no verdict while an earlier indexed payment may remove its cause,
or if the account has changed since. The payment is then sent again. This also covers a chain of small payments behind a large one. The leader could not do it, because the large payment may still be at the gateway.

**A failed fix.** The first version compared the balance with that at the refusal's position, and 1 of 15 batches still failed on real processes. That position is the end of a batch, which may hold the funding. The refusal now has the balance that was judged.

**Tests.** `TestRefusalInTheBatchOfTheLargeFundingIsNoVerdict`, and `TestPaymentsThatDependOnLargeOnesExecuteAfterThem`, which fails with only `deferRefusal` disabled. It also requires that an unrelated unfunded payment is refused within 100 ms.

**Cost.** A refusal names the sender and its balance. A gateway knows no other senders, so another wallet's earlier payment with the missing nonce can delay error 6, at most until the call's timeout.
