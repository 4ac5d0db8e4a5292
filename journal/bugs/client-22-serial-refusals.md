# client-22: a wallet resolved one refusal every 2 to 3 s

**Found by:** A model testing the clients. Behind 20 overdrafts, a valid payment took 51 s.

**Cause.** A batch is answered when its last call ends, and the calls behind a refused payment wait for its nonce. Each new batch met the next refusal.

**Fix.** For one attempt timeout after such a refusal, each request holds one payment.

**Rejected.** A window that grows again with each success would pay the whole wait at every refusal that is not the last of its batch.

**Test.** `TestRefusalsAfterTheFirstDoNotWaitForTheirBatch`.

**Cost.** At most 16 payments are in transit during those 4 s. The first refusal of a series still waits for its batch.
