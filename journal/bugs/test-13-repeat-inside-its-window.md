# test-13: a test expected the hash for a repeat inside its window

**Found by** a run of the CI. `TestContract/duplicates` got `already known` from `eth_sendRawTransaction`.

**Cause.** The test repeated a payment as soon as it was final, and expected the hash. Since [client-71](client-71-separate-purchases-collapse.md), a repeat within 1 s of the acceptance gets -32002, and a payment is final 0 to 1 s after it.
The test had probably passed because the case before it ends just after a seal. The answer was the documented one.

**Fix.** The test waits until that second has passed. Its assertions are unchanged. Giving the hash for every final payment would be wrong: one can be final within the 250 ms for which ethers reuses a nonce.

A reviewing model found the change as strict. It named one more test that resends without an explicit wait, in `solo_test.go`, where earlier steps very probably take over 1 s.

That test now waits for the window too. `testCopiesAtAllGateways` had the opposite dependence: it expected one hash among copies that a stall could spread over more than the window. It permits further hashes only in a round that took that long.
No other test of `test/stockclients` or `test/typescript` repeats a plain payment with `eth_sendRawTransaction`, except `purchases.ts`, whose subject is that window.
