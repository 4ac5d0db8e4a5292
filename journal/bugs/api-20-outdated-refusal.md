# api-20: error 6 for a valid payment, from a producer that had just resumed

**Found by** a model testing answers, once. It was reproduced on the gateway's state machine.

**Cause.** A leader that resumes from a pause judges on its old state. The gateway confirmed only that this state was committed, not that it was the newest.

**Fix.** A refusal for funds or a nonce gap counts only while its epoch is the newest committed one. Otherwise the current leader judges the payment, with no second wait.

The null transaction that was seen with it is [promise-19](promise-19-null-transaction-without-a-quorum.md).

**Test.** `TestRefusalOfAnEarlierEpochIsNoVerdict` in `internal/gateway`.

**Cost.** One more round trip for a refusal that meets a handover.
