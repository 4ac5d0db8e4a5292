# client-26: after a small raise of the fee, payouts advanced by one in 2 s

**Found by:** A model testing the clients. It had been a lead.

**Cause.** Fee caps have a random addition, so a small raise invalidates a random subset. A round cancelled only up to the first valid payment.

**Fix.** One round sends all remaining nonces: a cancellation for each underpriced payment, and the others as they are.

**Test.** `TestSmallRaiseIsHandledInFewRounds`.

**Cost.** None.
