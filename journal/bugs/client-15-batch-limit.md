# client-15: payouts paid nobody under a low `max_batch_calls`

**Found by:** A model testing the clients, with a limit of 100.

**Cause.** Batches had 512 calls. go-ethereum's client reports the refusal of a whole batch as a JSON decoding error.

**Fix.** The SDK posts batches itself. After -32600 or HTTP status 413 it halves the batch, and keeps that size for the gateway. Other refusals of a whole batch now show their reason, and -32005 counts as not taken.

**Test.** `TestBatchesShrinkToTheLimitOfTheGateway`.

**Cost.** A few refused requests for each gateway and `Client`.
