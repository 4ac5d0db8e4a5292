# National scale

**The questions for separate machines.** One machine cannot offer 500,000 payments/s, hold three ledgers of 100 million wallets beside their gateways, or lose power. So three things have never been seen:

1. Which rate lasts for two minutes with 100 million wallets, including snapshots, merges and pruning, and what limits it?
2. At 80% of that rate, what do the leader's loss of power and, with five producers, the loss of a site cost?
3. Does a rolling upgrade at that rate fail a payment?
