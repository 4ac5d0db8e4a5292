# The operations pages on separate machines

Deployment and the day-two procedures had run only on loopback. This trial followed `docs/deployment.md` and `docs/operations.md` from the release archive.

## Setup

- 20 AMD EPYC virtual machines on shared hosts: producers with 4 vCPUs, brokers and gateways with 1. One more with 4 vCPUs was the workstation and ran the load.
- The network ran through tunnels on the nodes' own cores. A TCP connect took 3 to 8 ms, and a durable write 0.4 to 2.9 ms by the nodes' own metric.
- `zanzibar init` from the example topology with host names, and a CSV with a byte order mark, quotes and CRLF.
- The load was step 5's: `zanzibar bench --wallets 10000 --rate 3000`, straight at the gateways with no load balancer, then `zanzibar check`.
- One chain served all runs. It began at `317feb5`, and was upgraded under load to a build with the status and history changes below, then, except for the brokers, to `f2c34dd`.

Not exercised there:

- **systemd** was not PID 1. All 20 units passed `systemd-analyze verify`. Each node ran its unit's `ExecStart` as the user `zanzibar`, with the unit's umask, no new privileges,
  and a read-only root file system except `ReadWritePaths`. The limit on open files was 20,000.
- **ssh and sudo.** The remote half of each command ran on its machine, and files came from a static file server. `deploy/functions.sh` ran on one machine, with mocks of `ssh`, `sudo` and `systemctl`.
- **A browser, Prometheus and a load balancer.** The status page was rendered by Chromium elsewhere, from a broker's `/status/cluster`. The alert rules passed `promtool test rules`.

## Runs

Each ran once. A miss is a payment with a failed attempt or without a confirmation.

| Operation | Load, s | Worst gap, s | p50, ms | p99, ms | Misses | Check | Notes |
| --- | --- | --- | --- | --- | --- | --- | --- |
| None | 60 | 1.006 | 16.7 | 52.1 | 0 | clean | |
| Stop and start the leader, a broker, a gateway | 60 | 1.011 | 16.3 | 48.1 | 229 | clean | Stops took 71 to 162 ms. All misses fell in the gateway's 5 s away. |
| Rolling restart | 100 | 1.012 | 16.2 | 68.7 | 822 | clean | 40 s for 20 nodes, each ready within 0.8 s. All misses fell in the gateways' restarts. |
| Renew certificates, restart two nodes | 40 | 1.009 | 17.5 | 53.5 | 0 | clean | All 20 showed the new expiry at once. |
| Add a gateway, remove one that carried appends | 45 | 1.007 | 16.8 | 59.0 | 0 | clean | The removed one got no client traffic. The new one was ready in 0.2 s. |
| Destroy and replace a broker's machine | 110 | 1.021 | 18.0 | 49.3 | 0 | clean | Ready 0.4 s after its start. |
| Destroy and replace a producer's machine | 120 | 1.008 | 18.1 | 53.9 | 0 | clean | Ready 0.3 s after its start; 252 MiB of blocks followed. |
| Rolling upgrade with new configurations | 60 | 1.011 | 18.4 | 95.6 | 814 | clean | 31 s for 20 nodes. |
| One gateway frozen for 35 s | 55 | 1.011 | 17.0 | 489 | 95 | clean | Made by two restarts, the first with wrong broker ports. |
| Online backup, restore on another producer | 60 | 1.009 | 19.3 | 59.9 | 0 | clean | 325 MB in 2.6 s; restored in 2.8 s; ready 0.7 s later. |
| Two producers' machines destroyed, 107 s solo | 200 | 1.020 | miss | miss | 309,924 of 600,956 | clean | With 4 readers and 100 reads/s. All were ready 2.2 s after the mark was cleared. No preconfirmation was voided. |
| `retention_blocks = 120` | 720 | 1.010 | 16.7 | 50.8 | 0 | clean | Data directories fell from 668-699 MiB, then stayed between 209 and 428 MiB. |
| A producer at a new port with an empty disk | 70 | 1.008 | 18.7 | 385 | 905 | clean | Two void marks, one for each restart of a peer. |
| Two producers killed and wiped at once, 628 s solo | 700 | 1.193 | miss | miss | 1,895,109 of 2,101,859 | **failed** | Promise 2, below. Latency was normal 18 s after finality resumed. |

With two producers lost, the misses are the specified behavior: every payment was accepted and became final, but its wait timed out. Between that first loss and the retention run,
`zanzibar verify` audited the whole chain, 2,829,892 payments, in 80 s.

## The failed check: a lost proof

One sampled payment was preconfirmed within about 60 ms of the kill. It became final at its promised position, index 2821, before the void mark at 2837. But afterwards neither the
gateway that had answered nor any producer had its proof. Of the indexes looked up, 2810 and below had one, and 2820, 2821 and 2836 had none.

So the survivor never received the last certificate. During the outage the gateways refused the lookup as stale. That they then dropped the certificate when 628 blocks became final
at once is a guess. `docs/wallet-api.md` says that a leader's failure can lose the newest proofs, but the checker accepts no such excuse. The checker was left as it is, and the run
was not repeated. **Not fixed in this trial.** The fix is to bring the newest certificate to the producer that takes over, or to keep it at the gateway until an archive has it.

The same run showed:

- The survivor held 618 MB after 545 s, so its 1 GiB bound is 16 minutes away at this rate. An estimate from the size of stored blocks had given 45 minutes.
- A replacement that restarted with those blocks on its disk blocked its sealer loop for 4.7 s in one step, and was ready after 11 s.
- Neither replacement copied any history. The survivor had pruned block 1, and each waited for the other to supply it. The backfill now skips to the next peer's floor
  (`TestTwoEmptyProducersCopyWhatTheSurvivorRetains`; not run again on separate machines). The pruned part still counts as missing until a retention excludes it.

## Other defects

| Found | Change |
| --- | --- |
| A replaced producer is ready in under a second and downloads its history for much longer: 24 minutes per day of this load at the 32 MiB/s pace. Nothing showed that, so replacing all three in turn would lose blocks. | `zanzibar_producer_missing_blocks`, an alert, the state `backfilling`, and `wait_for_history`. |
| `zanzibar status` showed a frozen gateway as ready, had no gaps, latency or voids, and needed each gateway's public port without TLS. | It reads the nodes' reports, and shares the page's diagnosis. |
| A removed gateway stayed `down` for ever, and went into every later bundle. | `zanzibar init remove-gateway`. Both it and `add-gateway` update the other bundles. |
| The shell functions existed only in the session that had installed the nodes. A configuration was edited in two places. The first data directories were deleted even if a copy had failed. | `deploy/functions.sh`. |
| `init` accepted balances rounded to 15 digits, a CSV without rows, and the devnet's chain ID and fee account. | It refuses the first two, and warns about the others. |
| The steps for a new address had no order. Restarting the peers of a moved producer leaves one producer alone. | The order and the cost are documented, and host names recommended. |
| With one producer left, all gateways fail `/readyz`, so the documented load balancer would have refused sends, `/provisional` and void lookups. | The deployment page gives the fallback checks. |

## Should a frozen gateway pass `/readyz`?

Yes. The contract makes `/readyz` fail "while the node refuses reads as stale", and has reads served with the log down. The frozen gateway followed a producer: it gave the same block
number as a fresh one, and a payment through it became final in 311 ms. Failing the check would also empty the load balancer whenever all twelve freeze.

The cost is latency: one frozen gateway of twelve raised the p99 of all clients from about 50 ms to about 600 ms. So `/readyz/preconfirming` was added for a preferred pool.

## Left as it is

- A stopping gateway closes its port at once. Without a load balancer that retries, each restart cost about 70 refused payments. A delay before the close was not built.
- A node's status page learns of added and removed gateways only at its restart. `zanzibar status` has them at once.
- `bench` funds 500 wallets per block, which delays each run by about 20 s. Under a short retention its last void lookup fails as pruned, which it reports and survives.
