# client-30: two copies of a payout journal that run at the same time pay twice

**Found by** the model that fixed [client-20](client-20-older-journal.md), from the code. It is open.

**Symptom.** One copy signs the payouts W and X with the nonces 1 and 2. Before those arrive, the other pays X with nonce 1. The first copy's X is still valid, and executes too.

**Cause.** The lock covers one file, and the chain shows neither copy what the other has signed.

**Why it is not fixed.** The only state that the copies share is the payer's nonce, and a payment cannot depend on which payment took the nonce before it.

- A fixed order of signing helps only copies with equal lists that start at the same nonce.
- A zero transfer as a lock fails: the second copy's lock takes the first copy's first nonce, and the first copy's later payments stay valid beside the second's.
- One unconfirmed payment at a time is safe, and pays about one payout per block. A payroll of 10,000 would take hours instead of 4 s.

**Test.** `TestCopiesThatRunAtTheSameTimePayNobodyTwice` in `client` is expected to fail.
