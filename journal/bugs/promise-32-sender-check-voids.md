# promise-32: a survivor voided preconfirmations while it checked their senders

**Found by** a model testing the sender check of [security-13](security-13-two-faulty-gateways.md), which caused it.

**Symptom.** A producer that lacked 18,550 payments started with its peers and the brokers down. The gateways were delivering them, but it opened a solo epoch in the middle, and voided about 3,000 preconfirmations.

**Cause.** The check holds a whole fetch while one core recovers its senders. The state machine saw no entry for that time, and took the delivery for ended.

**Fix.** The check reports its progress every 256 payments, and that counts as a delivery by the log, unless the block is final. The watchdog still seals on time meanwhile.

The final fix of security-13 replaced the check by a quarantine, whose progress counts in the same way.

**Tests.** `TestCheckOfFetchedEntriesCountsAsADelivery` in `internal/producer/rotation`, and `TestSurvivorThatOnlyGatewaysConfirmWaitsForALongFetch` in the simulator for the report.
Without the rule both fail, and without the report the second does.
The finder's script voided preconfirmations in 3 of 3 runs before the fix, and in none of 5 after it.

**Cost.** Such a survivor takes payments later, by the time of the fetch.
