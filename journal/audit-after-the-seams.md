# The audit after the new messages, formats and recovery

A model that wrote none of the product listed the documents' promises, recorded what clients sent and received under overlapping faults, and checked the record.
No run showed a lost final block, a payment that executed twice, a preconfirmation that was neither honored nor void, a wrong final balance or a leak. It found four bugs in the new marks:

| ID | State | Bug |
| --- | --- | --- |
| [client-85](bugs/client-85-only-call-is-a-repeat.md) | open | The only call for a payment gets `already known`. |
| [client-86](bugs/client-86-lagging-node-marks-no-repeat.md) | open | A node that lags omits `duplicate`. |
| [client-87](bugs/client-87-displaced-call-is-a-duplicate.md) | fixed | The only call for a displaced payment got `duplicate`. |
| [api-34](bugs/api-34-stale-mark-begins-late.md) | open | `stale` begins late. |

## Promises checked

| Area | Promises |
| --- | --- |
| The five promises | Seals at most 1.55 s apart at the client; no preconfirmation with three brokers or two producers down; honored, or void within 5 s; one outcome within 30 s; none from a frozen view |
| Chain | Hash links, nonces, funds and fees by a replay; `zanzibar verify` on each producer |
| Wallet API | The meaning of each error and status, timeouts, resends, read-your-writes, balances by tag and number, blocks, receipts, voids and listings, on all three paths |
| Proofs | Every proof that was read, of both kinds, verified in version 3 by the manual's steps, also across key changes |
| Readers | `sequence`, `payments` and `newHeads` have no gap or repeat across gateways, cursors and voids; heartbeats |
| New: repeats | Only a repeat is marked; a receipt after a success has `duplicate`; one call gets the hash within 1 s |
| New: `stale` | An outdated answer is excused only if it has the mark; head reads have it with two producers down, and lack it with no fault |
| New: `pending` | It holds accepted payments also after a void |
| New: access | 13 reads give no data that the token does not cover, and are not refused if it does |
| New: recovery | `every preconfirmation is kept` holds, and cursors resume |

## Method

The generator and checker share no code with the product, and are not in this repository. The open-loop load mixes single payments, resends, copies at several nodes, rival spends, pipelines, nonce gaps and large memos.
Three fault sequences run at once: kills, stops, pauses, throttles, wipes, cuts, one-way cuts, delay, loss, freezes, and compound faults that force voids. The checker reported all 13 corruptions of the first record.
The machine was shared, with a load average of up to 87 on 32 vCPUs, so the runs say little about latency.

| Seed | Commit | Nodes; cores | Profile | Load | Faults | Signed / final / seen rejected | Voided positions |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 2bd6615 | 11; 4 | Private | 100 s | 29 | 18,932 / 16,236 / 4 | 0 |
| 2 | 2bd6615 | 11; 4, starved | Private, stored state, 5 key changes | 120 s | 43 | 13,077 / 8,318 / 3 | 0 |
| 11 | 253de17 | 20; 18 | Public | 200 s | 101 | 742,288 / 479,309 / 177 | 0 |
| 12 | 253de17 | 20; 18 | Private, stored state, 21 key changes | 200 s | 70 | 748,452 / 566,320 / 79 | 647 |
| 13 | 253de17 | 11; 18 | Two producers lost and recovered, three times | 110 s | 8 | 98,312 / 36,619 / 0 | 0 |
| 14 | 253de17 | 20; 24 | Voids | 180 s | 126 | 595,636 / 407,002 / 197 | 3,386 |
| 15 | 253de17 | 14; 24 | Voids, and polls of every payment with a rival | 55 s | 30 | 151,497 / 112,982 / 11 | 129 |

The 20-node runs had 2,000,000 wallets, and offered over 3,000 payments/s on average. Many payments are invalid on purpose, or are refused during a fault. 253de17 has the fix of client-87.

## Other reports of the checker

| Report | Seeds | Finding |
| --- | --- | --- |
| An outcome was seen after 30 s (43), or never (3) | 11, 12, 14 | The seven that were traced had a rival for their nonce, and no client read their status in time. So the record does not decide them. All 175,191 status reads with a quorum over 30 s after an acceptance showed an outcome, and seed 15, which polled such payments, had no report. |
| An outcome took over 30 s (72) | 13 | A recovery took 35 s, during which nothing can be final. The others took 19 and 20 s. Where that time went was not measured. |
| `pending` at `/provisional` matched no final state, without `stale` (3) | 12, 14 | Each began within 220 ms of a partition, as in api-34. Seed 15 had two more, whose record was not kept. |
| `preconfirmed` events arrived over 400 ms after a cut (15) | 12 | The subscribers lagged: the gateway had that block as final by the cut, so it wrote those events earlier. |
| A send took over 1.5 s while later ones passed it (112) | 11, 14 | The one that was traced began just after a pause of two producers, with one producer cut off. No document bounds this. Cause not confirmed. |
| Two calls got the hash within 1 s (201) | 11, 12, 14 | Each was during a producer's fault or within 3 s of it. The manual allows it if a leader is lost; the checker does not confirm that one was. |
| Two calls got the hash within 1 s, with no producer's fault (1) | 15 | They took 179 and 434 ms. A node takes its call for the first after 250 ms without the leader's answer, which the manual now says. The record was not kept, so that cause is not confirmed. |
| Error 6 before the timeout (3) | 11 | The manual now gives it 200 ms early. The checker was outdated. |
| Heartbeats 1.6 and 1.7 s apart (2) | 14 | On two gateways at once, just after a restart of two producers and all brokers. Not traced. |
| Unmarked or closed calls, and a tail stream without a checkpoint | 2 | The cores were starved. The stream had left before its first event, which the checker mistook. |

## Scripts of earlier bugs

None of the 90 scripts that reproduce earlier bugs on real processes showed its bug: 75 on 2bd6615, and 15 on 253de17. Four setups were adapted, with their assertions unchanged:
`zanzibar recover` replaces `clear-recovery-mark`, `init` needs `set-access public`, two internal functions have changed, and `devnet fault start` waits for a gateway's port.
Four scripts needed a second run on more cores, because their setup missed its rate or time.

## Not checked

Separate machines, power loss, full or corrupt disks and pruning under this load, verifiers, protocol version 1 and its upgrade, token expiry and key rotation, load balancers, stock clients, and a catch-up herd.
