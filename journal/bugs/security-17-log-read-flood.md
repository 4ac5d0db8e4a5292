# security-17: one gateway's reads of the log stopped preconfirmations

**Found by** a model testing limits, with a mock gateway that sent 100,000 `LogRead` messages a second to a broker that the majority needed.

**Symptom.** Wallets at other gateways waited about 950 ms, for finality. Blocks stayed on time.

**Cause.** The broker signed an answer for each message on its loop, and a step handles its whole mailbox before it starts a write. Fetches had a budget, and reads had none. A gateway's other messages cost no signature on that loop, except the append of an entry that a producer signed.

**Fix.** A broker answers at most 24 reads of one link in a step.

**Test.** `TestLogReadsOfOneLinkAreBoundedInEachStep` in `internal/broker` failed without the fix.

**Cost.** After a stall of a broker for 200 ms or more, it may drop some queued reads, which the producers repeat within 80 ms.
