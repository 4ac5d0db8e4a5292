# client-30: two copies of a payout journal that ran at the same time paid twice

**Found by** the model that fixed [client-20](client-20-older-journal.md), from the code.

**Symptom.** One copy signs the payouts W and X with the nonces 1 and 2. Before those arrive, the other pays X with nonce 1. The first copy's X is still valid, and executes too.

**Cause.** The lock covers one file, and the chain showed neither copy what the other had signed.

**Fix.** The payer's nonce is the lock (`client/payout_reservation.go`). A journal that has payments signs a batch only at the final nonce, with every earlier payment attributed. The batch's first payment says in its tip how many nonces follow,
and the others are sent only once it is final. A copy that finds such a payment signs no payout until those nonces are final, and cancels them if they stand still for 10 blocks.
The journal stores that reservation, and the nonce up to which it has attributed the payments.

**Rejected.**

- A fixed order of signing helps only copies with equal lists that start at the same nonce.
- One unconfirmed payment at a time pays about one payout per block.
- A zero transfer as the reservation costs a fee, and a payout can carry it as well.
- Signing the rest only after the first payment is final: a copy from between the two writes would own the reservation too, and sign another rest.

**A wrong guess.** The first attempt gave up, because "the first copy's later payments stay valid beside the second's". They do only if they are sent before the lock is final, or if the lock does not say how far they reach.

**Tests.** `TestCopiesThatRunAtTheSameTimePayNobodyTwice`, and the others in `client/concurrent_copies_test.go`.

**Cost.** A first run is unchanged, unless it must replace a payment. Added and replaced payments take one more block, and wait for the journal's unfinished ones. Taking over from a copy that stopped within a batch costs 10 blocks and one fee per reserved nonce.
Every journal now has version 2. A copy of version 1 that the SDK of d2651fa runs takes no part in the lock.
