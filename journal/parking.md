# How long a payment waits for its nonce or its funds

Both waits were 2 s. A payment without funds was refused after 2.1 s. A sender that pipelined 200/s, and retried each payment alone after up to 4 s,
had 29% confirmed 10 s after an outage: a payment left the leader before its predecessor came back, so only short runs of nonces ever met.

These options were compared by reasoning. Only the last was built.

| Option | Verdict |
| --- | --- |
| Keep a payment after its call ends | A refused payment could then execute. |
| Always wait as long as the caller | One mistaken nonce would be refused after 5 to 30 s, not 2 s. |
| Restart the 2 s when a lower nonce arrives | The second payment of the backlog has only one lower nonce, so it expires, and all others wait for it. |
| Restart the 2 s when any new nonce of the sender arrives or executes | Chosen. A duplicate does not count, because gateways resend. |

A backoff longer than the call's timeout still defeats it. The wait for funds is 25 ms.

Measured at 3,000 payments/s on a devnet with 32 shared CPUs, at load averages of 18 to 49:

| Scenario | Result |
| --- | --- |
| `pipelined-sender`, two runs | All confirmed 4.0 and 4.1 s after the first preconfirmation. The backoff alone is 4 s. |
| `unfunded`, one run | The slowest refusal took 53 ms. |

The first `unfunded` workload used a fee cap above the balance, and its payments were confirmed: the cap is not charged. It now uses such a value.
