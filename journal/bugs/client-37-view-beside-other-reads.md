# client-37: payouts and statements still starved under the read limit

**Found by** a model testing the clients. The fix of [client-35](client-35-view-under-read-limit.md) was incomplete.

**Symptom.** With a limit of 100 and 110 other reads a second from the same address, a payroll of 20 rows timed out after 40 s. With a limit of 5 and no other traffic, `zanzibar statement` failed after 30 s.

**Cause.** An answer needed two or three tokens at one instant, for the call and its headers, and other traffic left at most one. In a shared batch, a call that had failed often joined last in every round.

**Fix.** Since [client-31](client-31-split-batches.md) the call itself names the view's block, so it is sent alone and needs one token. The headers are added only after another failure, to detect a restore.
Calls that meet the limit are repeated one at a time, in order. The shared batches are gone.

**Rejected.** Admitting a small batch on one token: it would let every client exceed its limit for a moment, for a header that is no longer needed.

**Tests.** `TestPayoutsNeedOneTokenAtATime` and `TestViewRepeatsOneLimitedCallAtATime` in `client`.

**Cost.** With nodes of an earlier release a call still needs its header, and two tokens.
