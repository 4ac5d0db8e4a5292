# api-56: during a flood, honest payments out of nonce order waited 2 to 4 s or were refused

**Found by** a model testing the fix of crash-45, which caused it. **Fixed.**

**Cause.** A session of a flooding address waited up to 2 s for the outcome of its first payment. If that payment was ahead of its nonce, it waited for the session's next call, and the node refuses a gap after 2 s too.

**Fix.** The session waits 200 ms, and then pays the server's limit like any other without a useful payment.

**Test.** `TestProbeThatWaitsForItsPredecessorHoldsItOnlyBriefly` failed before. In the finder's script on four cores, such batches now take 209 to 623 ms, and none is refused.

**Cost.** df36867a took under 40 ms for them. If payments take over 200 ms while an address floods, the rest of an honest batch from it shares the limit, and may get -32005.
