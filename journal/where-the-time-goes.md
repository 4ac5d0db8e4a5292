# Where the time goes

**The question for separate machines.** One machine of 32 cores runs out of CPU near 150,000 payments/s, and cannot hold 20 ledgers of 100 million wallets. At full size, in which phase does a payment
spend its time, what do the machines do meanwhile, and what makes the slowest 1% slow?
