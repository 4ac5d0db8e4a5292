# ops-34: false statements in the manual

**Found by** a model comparing the pages with each other and with the code.

| Statement | Result |
| --- | --- |
| Restarting a gateway is always safe, and it stores nothing that the chain needs. | Corrected: after lost producers its memory may hold the only copy of final blocks. |
| The gate is the log's one advice, and a producer never waits for the log. | Corrected: it also gives positions, keys, the time and pacing, and can delay a solo epoch. No seal waits. |
| One function decides every status. | Corrected: its callers weaken the answer. |
| Clocks matter only for certificates and timestamps. | Corrected: also for tokens and generations. |
| Every final payment has a proof on every node. | Corrected: while it is retained, and while a node holds two signatures. |
| The deployment builds today's code as v0.1.0; one test cluster per 8 cores; two figures for 3,000/s | Corrected from the scripts and from the measured table. |
| Gateways cannot forge with a retired key; a pruned payment is never null. | True since the fixes of security-18 and [loss-20](loss-20-surplus-in-a-data-directory.md). |

The statements about ethers and session affinity belong to client-49. No test covers prose: each was checked by reading the code.
