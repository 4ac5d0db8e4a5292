# Shortening the manual for app developers

The fifteen pages for app developers and testers had 30,400 words, much of it lists of exceptions in table cells. What to do with an answer stood in several tables on three pages.
They were rewritten to 15,900 words, with one table of outcomes, four guides and an index. Three kinds of text left:

- What `--help`, Go doc comments and type definitions say. The pages point there.
- The map from promises to tests, now in [its own file](tests-of-each-promise.md).
- Rules that hold, but on which no reader acts. They are below, as of 326000df.

The guides' Go code is an excerpt of a program that a process test runs, and a unit test compares the two. Their shell and SQL code is read from the page and run. All of it uses devnets that other tests had started already.

## Wallet API

| A payment that | Gets |
| --- | --- |
| lacks funds | Its refusal after 25 ms, so wait for the funding payment first. During a flood of such payments it gets -32005 at once. |
| is ahead of its nonce | Its refusal 200 ms before the call's timeout, or once no payment of its sender has executed or arrived for 2 s. If 16 or more wait while the gap narrows, they stay for up to 10 s, and their calls get -32002. |
| has a used nonce | `nonce too low` once that use is final, or -32002 if the call ends first. |
| is invalid, and was in flight when a leader was lost | -32002 after about 2 s, and its validation error when it is sent again. |

- A payment whose gas times its fee cap, plus its value, exceeds 256 bits is refused.
- A call with a shorter timeout than 400 ms waits that long for the payment to be accepted or refused.
- The mark is exact: the chain records which node's copy it holds, and only that node's first successful call is no repeat. Two purchases with equal bytes can still both succeed if they are over 1 s apart, as behind a paused node, or if a partition or a void lets two chains each take one copy. So a program that sets the fees itself, uses `eth_gasPrice` (as ethers does for `type: 0`), or gives ethers' bytes to
- An `accepted` payment with a null position is outside the current chain. The producers that store it submit it again.
- `unknown` rests on answers, never on silence: without a quorum that lacks the payment and has lost no disk, the call gives -32005. So it does on a node that reaches only a solo producer, which on the default path also gives -32005 instead of `accepted` or a null proof. In the first 250 ms of a solo view, other statuses wait up to 500 ms for a quorum.
- A node that has pruned the block of `requireFinalBlock` requires a final block of at least that `timestamp`.
- For a match in a pruned block, `data` is `{"prunedMatch": {"blockNumber", "transactionIndex"}}`. While a producer that may retain the block is down, a gateway gives -32005 with the same `data` for a read.
- A `pending` read, and every answer of null or `unknown`, waits for a probe of the leader that was sent after the request arrived. A busy node spaces its probes by 3.3 to 10 ms.
- With producers 30 ms or more apart each way, a healthy cluster marks some results too: 1.4% at 50 ms, in the simulator.
- A producer that is cut from its peers but follows their chain through the log passes payments to a gateway, and answers when they are final, or with -32002.
- Past a limit on calls, or on the bytes of a request of up to 16 KiB and 100 calls, `eth_blockNumber` is still answered unless it must wait. Then it gets -32002 if its client is sending payments, or its WebSocket has sent one.
- One client may hold 7/8 of the buffered bytes, of the waiting calls, of `max_connections` as HTTP requests in progress, and of the subscriptions. One connection may hold 3/8 of the bytes and of the calls, and less while others hold some. The last quarter is kept for connections that hold little: by default, at most 1 MiB or 1,000 calls. Past its share, a call gets -32005.
- A poll is delayed by up to 1 s. In a backlog, one of a status or a balance may instead get -32005 with `data.retryAfterMilliseconds`. A handshake is refused after 10 s.
- The parameter of `zanzibar_submitConfigChange` may have 16 KiB, and those of estimates, fills and `eth_call` 1 MiB.
- A node that shuts down closes its port, answers the HTTP requests that it has, refuses new calls on WebSockets with -32005, and then closes those with status 1001. After 2.5 s it answers the calls that still wait as if they were out of time.
- Of the connections that the limit of open files allows, one client may hold half as WebSockets, and a quarter as HTTP requests in progress. While those requests exceed half of one client's share, a waiting poll counts as an idle connection.

| `zanzibar_getPaymentProof` gives | When |
| --- | --- |
| A preconfirmation | The payment is preconfirmed, and its block is not final yet. |
| A finality proof | The payment is final. One producer in reach suffices, and a gateway needs none for a recent block. |
| A preconfirmation if there is one, else -32005 | The payment is final, but a quorum's signatures are out of reach. That happens if a majority stops right as its block becomes final. |
| -32005 | The payment is accepted, and is neither preconfirmed nor final after a wait of two block intervals. |
| -32005 | On the default path, only a solo producer answers and the payment is not final. |
| Null | The payment is unknown, void or rejected. |

| `zanzibar_getPreconfirmation` gives | When |
| --- | --- |
| The proof | The payment is preconfirmed, or it is final and this node or a producer in reach has a certificate that covers it. |
| -32005 | The payment is final, and this node lacks its block or a producer does not answer within 1 s. Or it is not final, and the log is stale or, on the default path, only a solo producer answers. |
| -32001 | No producer has the certificate, and one that may have had it has pruned the block. |
| Null | No certificate covers the payment on this node, nor for a final payment on any producer. |

With one producer left:

| Call, for a payment that the node holds as not final or void | Answer |
| --- | --- |
| `eth_blockNumber` | The newest final block that the node holds, or -32005 if it has restarted from an older state or knows of over 4 more. |
| `eth_getTransactionReceipt` | Null. |
| `eth_getTransactionByHash` | A pending transaction, or -32005 if it is void and no node in reach has its bytes. |
| `eth_getTransactionCount(sender, "latest")` | The sender's nonce in that final block, after a wait of 500 ms. So does a sender with a payment in the last 4 final blocks. Any other address gets -32005. |

| Work | At once | Refused with -32005 after |
| --- | --- | --- |
| Parsing long messages; fee histories, proofs, voids and large transactions | Half of the cores each | |
| Encoding large blocks, which are cached up to `block_cache_bytes` | A quarter of the cores | 2 s |
| Blocks from the history; listings; reads of logs; voids of over 256 blocks | 8; 16; 16; 16 | 5 s |

With the default `payment_cache_bytes`, a gateway answers for the window and the 440,000 transfers before it from memory. Older payments, and `zanzibar_listPayments`,
take a lookup at a producer. The node has 256 such lookups in progress. A connection has 16 in progress and 1,024 waiting, for up to 1 s; the rest get -32005.
Polls of unknown hashes have a queue of their own.

## Reader API

A `void` is sent as soon as the gateway's chain has other entries than the reader received, even if those
are only provisional. If that chain is later withdrawn, the voided payments are sent again. The position
is that of the first abandoned entry, which is normally the block's void mark. A gateway that never saw
the reader's entries uses the void mark if it can prove that all before it is shared, and otherwise the start
of the reader's oldest block that is not final. The position is never later than the first difference.
A reader of an abandoned solo chain gets its `void` without waiting for the chain to regain that height.

- A cursor that v0.1.0 issued names no block hash, and still resumes. That of a listing is refused unless the address has a payment at the position of the cursor's last one.
- The shortest value among a connection's subscriptions decides when that is closed.
- The `void` events of one fork come newest first. If a block's `final` events exceed `live_queue_bytes`, they are spread over up to 650 ms.
- An idle subscriber costs 9 KiB of heap and stack, and 2.5 µs of CPU time a second (13,900 connections on a Xeon, `experiments/idlesubscribers`).

## Access

- An expired token counts as no token in a request with one of the polls of stock clients, or with `eth_chainId`, `eth_blockNumber` or `eth_getBlockByNumber` for a number. The same holds on an open WebSocket.
- The first check of a token takes about 50 µs with EdDSA and 110 with ES256, and later ones 1.0 µs, or 1.7 µs with 100 addresses (`go test ./internal/api/access -bench .`, on a Xeon). A node caches 64 MiB of tokens.
- `set-access` keeps a bundle's own `token_keys_file`, and its own `allowed_origins` unless you give `--origin`.
- A send is refused for the funds of an account outside the token only if it would otherwise have executed, so a spender learns only whether a real debit within its allowance succeeds.

## Go SDK

| Case | What the wallet does |
| --- | --- |
| The newest payment is refused | The next payment gets its nonce. Until then, the refused bytes stay valid if the account is funded. |
| A payment is refused while later nonces are in flight, or after an attempt with no answer | It spends the nonce on a transfer of zero to itself, for one base fee, and reports the refusal once that is confirmed, or after such an attempt, final. If the payment wins the nonce, it reports the receipt. For the next 4 s it sends one payment per request, so that further refusals show at once. |
| The account cannot pay for that transfer | It stops. The payments in flight end with `ErrOutcomeUnknown`. |
| Another program used the key | The affected payments fail with `nonce too low`, and it reloads the nonce. |
| A confirmed payment is voided and then rejected, which leaves a gap | It stops after 35 s. Create a new wallet, and send the stored transactions again once the gap is filled. |

| Case | What the run does |
| --- | --- |
| The process is killed, or the power fails | The next run continues. The journal is replaced atomically. |
| The journal is truncated or corrupt | It sends nothing, and fails with `ErrJournalDamaged`. Use a copy, or give it up. |
| Another run is using the journal | It fails with `ErrJournalLocked`. The lock is the file with the suffix `.lock`, and ends with its process. |
| Payouts were reordered or added | It pays those that are not paid yet. |
| A payout was changed or removed, or the key or the chain differs | It sends nothing, and fails with `ErrJournalMismatch`. |
| The balance does not cover the unpaid payouts, and one needs a signature | It signs nothing, so you can still edit the new ones. |
| The funds run out later, or a receiver is frozen | It stops at that payment. Remove the cause and run again. |
| A payment is rejected, or the fee rises | It signs that nonce again. |
| The chain was restored from a backup that lacks a paid payout | It fails with `ErrChainReplaced`, until the lost payments are sent again. Run no other copy of the journal before that. If one has since paid others, it fails with `ErrJournalOutdated`: continue with that copy. |
| The journal is an older copy, or two copies run at the same time | It finds the other copy's payments on the chain, and counts their payouts as paid. If one matches no payout of the list, or is pruned, it signs nothing, and fails with `ErrJournalOutdated`. Use the newest copy, or give up the journal. |
| An earlier release wrote the journal | It sends the stored transactions, on any chain. If a payout needs a new signature, it spends one nonce of the account, which cancels the replacements of other copies, and goes on with a nonce key. Never give a copy to an earlier SDK after that. If such an SDK has paid from a newer copy, or pruning hides whether it has, it fails with `ErrJournalOutdated`. |

- A request that exceeds a gateway's `max_batch_calls` or `max_request_bytes` is sent again in halves.
- A `Client` remembers 16,384 statuses exactly, and older ones in a filter.
- `payoutcsv.Read` gives a payout its address as the ID, with `#2` for the second row of that address.

## Promises

- When a shorter chain replaces provisional blocks, the leader seals their heights again within about a second. It seals them on schedule, and the greatest height stands still,
  while no producer that held them reaches it, while they are over 256 blocks ahead, or while it lacks a final block. While a configuration change is pending, each waits for a commit.
  Behind a solo leader that lacks those heights, a producer without a second voter waits for that leader's second seal.
- A survivor that is still receiving or executing its peers' entries at its deadline seals on a prefix of them. It serves that block by number, by hash and to `newHeads`,
  but no view takes it, because that would void preconfirmations which the survivor is about to honor. So `latest` at `/provisional` stands still meanwhile.
  It does too if a solo block is replaced, or its producer stops, in the milliseconds before a view has it, and if the survivor still waits for the final block of that height.
- Every block of a solo epoch has a void mark, because its producer cannot know what it lacks: the first from the first index that it does not know to be committed, and the
  others from index 0. A void mark voids only the preconfirmations from its index on that the chain does not honor, which may be none.
- `zanzibar_getVoids` on a solo chain also reports two provisional marks that no header holds: one for a range that starts past its head, because the survivor may be many blocks behind
  a preconfirmation, and one for an uncommitted block that a leader sealed just as it was cut off.
- Every node keeps the void marks of the last 10,000 blocks in memory, and a replaced producer copies all void marks with its snapshot.
- The peers store that they have answered a start with a recovery flag, so a replaced machine that returns gets the flag from any of them, even if its vote note matches.

## Devnet

The nodes share one machine, so the supervisor divides it. Gateways and brokers run at niceness 5, or 10 on fewer than 8 cores, which gives the producers the cores first. A devnet at a lower priority keeps its own.
Each node's `GOMAXPROCS` is as below, but at least 2 and otherwise at most the number of cores. A `GOMAXPROCS` in the environment overrides it for all nodes.

| Role | `GOMAXPROCS` |
| --- | --- |
| producer | A quarter of the cores, plus 2. The producer adds one for each of its signature workers. |
| broker | 3 |
| gateway | 1.5 times the cores, divided by the number of gateways |

The gateways share 768 MiB of `payment_cache_bytes`, with 32 to 128 MiB each, and `block_cache_bytes` is 8 MiB.
They have `store_state = false`, because all nodes share one disk.

| Ports | Use |
| --- | --- |
| `P` to `P+11` | JSON-RPC of `gateway-0` to `gateway-11`, HTTP and WebSocket |
| `P+12` to `P+14` | JSON-RPC of the producers |
| `P+15` to `P+34` | metrics and health checks: gateways, producers, brokers. A gateway's also has the status page, at `/`. |
| `P+35` to `P+54` | admin endpoints, in the same order |
| `P+55` to `P+62` | links between nodes: producers, brokers |
| `P+63` | the supervisor's control port |
| `P+64` to `P+175` | with `--faults`: one proxy for each node and each node that it dials |

With 5 brokers the range holds 323 gateways, or 86 with `--faults`. Programs should read `devnet.json` instead of computing ports.

On macOS, where the program has never been run, there are no thread priorities and no direct I/O, and the nodes survive a SIGKILL of the supervisor.

## Bench

| Topic | Rule |
| --- | --- |
| Schedule | Open loop with Poisson arrivals. All payments are signed before the load, which takes about 13 µs of CPU each. Allow 330 bytes of memory for each payment of the process, plus the memo, and 50 bytes for each payment of the chain. |
| Wallets | Senders and receivers are Zipf (`--zipf 1.1`), or uniform (`--zipf 0`), over all funded devnet wallets. Only those that the run draws cost time and memory. The seed is fresh and printed; `--seed` repeats it. Nonces are fetched, so a used chain works. |
| Endpoints | A sender keeps to one gateway, and moves to the next after a refusal or a timeout. |
| Latency | From the scheduled send to the answer of `eth_sendRawTransactionSync`: a preconfirmation, or a final receipt when the log is down. |
| Misses | A payment with any failed attempt, or without a confirmation, ranks above every latency. A percentile that falls on one prints as `miss`, and is `null` in JSON. |
| Resends | A failed payment is sent again with the same bytes, after 10 to 320 ms, and stays a miss. Its sender's later payments wait behind it while their latency runs, and that backlog shrinks by at most 25,600/s. Resends add at most `--resend-budget` times the rate (at least 1,000/s), and stop `--drain` after the load. |
| Confirmed rate | Confirmations received during the load, resends included. Under overload this is the goodput. |
| Block gap | The time between the first sightings of consecutive heights, over `newHeads` on both paths of every gateway and producer. A child process times blocks and void marks, so a stall of the generator does not count against the cluster. If that process dies, the run ends without a report. |
| Scheduling lag | The generator's own delay from the scheduled time to the write. It is part of the latency, and grows when a node stops reading its socket. `--spin` lowers it for one core. Above 10,000/s, writes are grouped by the millisecond (`--coalesce`). |
| CPU and memory | Mean cores and peak resident memory during the load, from procfs for a devnet, or from `--metrics NAME=URL`. |
