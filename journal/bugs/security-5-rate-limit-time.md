# security-5: concurrent connections pass the rate limits

**Found by** a model stressing the API, which got 20 to 70 times the configured rate.

**Cause.** Each message passed its own arrival time to the client's shared limiter. `rate.Limiter` moves its clock back for an earlier time, and credits the same interval again. Two first connections of a client could also each create a limiter.

**Fix.** `clientRates` passes on only the greatest time that it has seen, and limiters are created under the table's lock.

**Test.** `TestOlderArrivalTimeEarnsNoTokens`. **Cost:** one more lock for each call.
