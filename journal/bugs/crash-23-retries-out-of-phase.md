# crash-23: a backlog of independent retries never drained

**Found by** CI on a starved machine: `pipelined-sender` left 9,400 payments failing 14 s after its load had ended, with about 20 a second confirmed.

**Cause.** No node was overloaded by then. Each payment of the scenario retries alone: it is parked for 4.8 s, and then absent for a backoff of up to 4 s.
After an outage all calls start within one backoff, so they meet at the leader. A stall or a refusal in those seconds puts them out of phase, and nothing restored it.
Then 30% of a sender's nonces are missing at any time, and it advances by about 2.5 payments a second. The retries count as activity, so the 2 s limit never ends the wait.

**Wrong guesses.** The budgets of security-8, and resends by the gateway. The stall appears at 1,000 payments/s with a table far below its bounds, after one pause of 1.2 s.

**Fix.** When a timeout takes a nonce from a queue of 16 or more, whose sender advanced during that wait but not in the last 100 ms, the leader refuses the sender's other parked calls too, with -32005.
They all return within one backoff. A gap that does not narrow gives error 6 as before. Accepted payments neither cause this nor are refused by it, for which a submission has a new flag.

| Option | Verdict, by reasoning |
| --- | --- |
| Keep a payment parked after its call | A refused payment could execute, or error 6 would become -32002. |
| Refuse only the higher nonces | The lower ones stay out of phase and cause further rounds: up to two backoffs instead of one. |

**Measured** on five shared cores, with 3 gateways, 1,000 payments/s, a fifth of them from one sender, and all nodes stopped for 300 of each 400 ms during 4.8 s after the outage.
Before, in three runs, 6,100 to 8,100 payments were left 15 s after the load. After, in three runs, none was.
The unchanged scenario, with 20 nodes on those cores and stopped half the time for 3 s, left 24,900 before (one run) and none after (two runs). The hot sender then needed 15 s, against the target of 10 s.

**Tests.** `TestBacklogOfIndependentRetriesDrains` (54 of 500 payments executed without the fix), `TestTimeoutEvictsOnlyTheClientPaymentsOfAStalledQueue`.

**Cost.** Such a sender's calls can end before their timeout, and each costs another signature check. A backoff above the timeout still defeats the parking, and more than before: in a tester's runs with a timeout of 1 s and a backoff of up to 1.5 s,
none of 10 senders of 120 payments finished in 40 s, against 6 on d2651fa. With 5 s and 4 s they finished in 15 s, against 33 s or more.
