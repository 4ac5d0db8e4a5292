# client-39: a latency spike made ethers throw for payments that became final

**Found by** a model testing clients.

**Symptom.** With 200 ms each way between a gateway and the producers for 1.5 s, `wait()` threw -32005 for 5 to 16 of about 400 payments. A payer who then retries pays twice. A cut of the same length was harmless.

**Cause.** For 3 s after its last fresh view, a node delays those reads instead of refusing them. It derived that time from the breaker's expiry, which a late proof resets to 0. Nothing else derives a grace period from an expiry.

**Fix.** The 3 s count from the greatest expiry that the breaker has had. Counting from the last late proof was rejected: on a link that stays slow, a read beside a send would wait without end.

**Test.** `TestLateProofDoesNotEndABriefOutage` in `internal/gateway`, which failed without the fix. The finder's script then saw no failure in 504 payments.

**Cost.** None.
