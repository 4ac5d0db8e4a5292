# promise-72: a log that became slow starved the large payments

**Found by** a model testing the new flow control. df36867a does not have it. **Partly fixed.**

**Symptom.** Under 1.5 MB/s of small payments, a round trip of 100 ms between the gateways and the brokers kept every large payment waiting for 7 to 23 s.

**Cause.** Large payments wait while half of the log's window is in use. The log does not pace small payments, so they alone kept it that full. The window then got no sample of an unqueued message either, so it never learned the longer round trip. The flow control had removed the 40 ms bound on that wait.

**Fix.** The log always has room for one large payment once it has acknowledged the previous one. A bound in time, as before, would overfill a slow link again; the acks give the right rate on any link.

**Same mistake elsewhere.** The window of the peers paces small payments too, so it drains and is sampled. The gateway's window of large payments holds no small ones.

**Test.** `TestLogThatBecomesSlowStarvesNoLargePayment` failed before the fix.

**Open.** In that state a leader sequences one large payment per round trip of the log, until the window has a new sample. df36867a took about 6 MiB/s.
The finder's script passes, but with bursts of 32 it saw 58 of 288 large payments miss. `TestKnownIssueLogThatBecomesSlowTakesOneLargePaymentPerRoundTrip` is expected to fail.
Left to try: sample the round trip from messages with no large payment before them. That may take a queue of small payments for distance, and then let large ones keep the link full, so it needs the congestion seeds.
