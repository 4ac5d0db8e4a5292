# promise-14: a burst of large payments got small ones refused

**Found by** a model testing the API under stress. 800 payments of 120 KiB got 2 to 14% of the small ones refused, also on other gateways.

**Cause.** Both sizes shared the gateway's budget and mailbox. The gateway also sent the whole burst at once, and the producers reported that backlog of hashing as an overload.

**Fix.** Each size has its own budget, large payments may fill only half of the mailbox, and their backlog stays at the gateway (see promise-18).

**Tests.** `TestLargePaymentsHaveABudgetOfTheirOwn`, `TestLargeBurstDisplacesNoSmallPayment`. With the devnet and the clients on four shared cores, one run each: 158 of 426 small payments were refused before, and 0 of 871 after.
Their p99 went from 3.6 s to 0.65 s. That rest was not profiled; the same cores also had to read 196 MB of JSON.

**Cost.** A gateway may hold 192 MiB of unsequenced payments and 128 MiB in its mailbox, where it held 64 MiB of each. A batch that has both sizes is refused if either budget is full.
