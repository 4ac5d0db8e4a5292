# The exact rules of the producers and the brokers

These are the internal rules and timeouts, for a block interval of 1 s. They stood in the manual until it was shortened, and describe commit 94f4015b. No operator or client acts on them. [Architecture](../docs/architecture.md) gives the design, and the code decides where the two differ.

## The stream

Producers write one hash-linked stream of signed **entries**. Every node's view is built from it.

| Entry | Meaning |
| --- | --- |
| `open` | Starts an epoch. Whatever followed its parent in earlier epochs is abandoned. |
| `batch` | Executed payments with their senders and [origins](../docs/formats/wire.md#entries). It is cut by encoded size, so it never exceeds the brokers' record limit. |
| `notice` | Records that an abandoned payment was rejected, or that its position was voided. |
| `seal` | The Ethereum block header, with the void mark if there is one. |

The stream also records [configuration changes](../docs/changes.md). Beside the entries, the leader sends **heartbeats** with its committed, sealed and final heights and its certificates.
It sends them on an idle chain too, so an idle log never looks like a frozen one.

Each entry holds the Merkle root of its block's payments so far, and acks and certificates sign that root. One certificate therefore proves every earlier payment of the block.
The leader keeps its newest certificates in its entry store until their blocks are archived. Producers copy certificates to each other until a quorum has them on disk. Gateways upload only those that the producers may lack: around a void, a takeover or a late block.
If a void abandons entries that a certificate covers, it is kept as a **detached** certificate, with its payment hashes.

A quorum's signatures of a final block are its **finality certificate**, from which any node builds [finality proofs](../docs/verification.md#the-finality-proof).
A producer signs the newest 256 seals that it has accepted, and sends these votes ahead of its acks, to producers only: a majority can sign a seal that is then replaced.
The heartbeat that announces a final block carries its complete certificate, and so does a fetch of its seal. Every node keeps those of 4,096 blocks in memory.
A producer archives all of them, and asks its peers for any that it lacks.

## Rotation

Block `h` is the turn of producer `(h / turnLength) mod N`, of `N` producers. The log has no say in who leads.

The protocol is a Paxos variant, in which epoch `e` belongs to producer `e mod N`. Each producer stores the epoch that it has promised and the newest entry that it has accepted, its **tip**.
Promises and acks are fields of the state message, which is sent on each change and every 25 ms, so nothing needs retransmission.

| Step | Rule |
| --- | --- |
| Accept | A producer accepts an entry whose epoch is at least the promised one and whose ancestors it stores. |
| Handover | After the last seal of a turn, the leader names its successor's epoch. All promise it at once, which costs one fsync and two hops. |
| Takeover | A producer proposes after 150 ms without a live leader, or 225 ms if it is second in order. A producer that hears a live leader promises nothing, and relays that leader instead. If its round trip to the leader is unknown or a whole interval, it believes a near peer that hears none. A flapping peer raises these timeouts by up to 150 ms. A leader whose follower has promised a greater epoch hands over to itself. |
| Contested block | A leader that is cut off may seal, with no void mark, until it notices. So if the open block is due within 300 ms and a round trip of a takeover, the new leader seals it at once and preconfirms nothing more in it. The same holds for heights that it must repeat. The old leader steps down instead of sealing if no peer has reported a new status of it for 250 to 400 ms. |
| Solo | With no voter in reach for another 100 ms, or once a seal is 250 ms late, the producer asks the [gate](#breakers-and-the-gate) and goes solo, unless the log is still delivering entries that it lacks. It keeps proposing. A returning producer copies its chain first. |
| Open | The new leader takes `best`, the greatest tip of its voters. It builds on a solo chain that contains `best`; else on one that contains the last seal of `best`, has two more seals, and has a void mark over every batch that it lacks; else on `best`. It ignores a solo chain that is dated over 30 s after the [clocks](../docs/formats/wire.md) that it knows. |
| Recovery | At every start, a producer compares its disk with its peers, and votes only after it has caught up. A quorum's answers, its own included, suffice only if its [vote note](../docs/guarantees.md#lost-and-old-disks) or an operator shows that the disk is current. Peers answer before they vote, so a full restart cannot deadlock. |

Any other recovery ends only after the answering peers have stored a new **disk version** of that producer. Each can then expose the disk that it replaced.

A vote counts only if it echoes a random token that changes at each start, so no vote outlives a restart, and only until a newer disk version of its sender is known. A leader that was paused for an interval steps down.

A leader certifies only entries that its own epoch has committed, because every entry of a higher rank contains those.

Producers check these rules again before they vote, open, commit, finalize or certify, and brokers before they ack. A node that finds one broken exits with `safety invariant violated` and the values. No message can cause that: it shows a bug or faulty memory.

### Five producers

Two of five can be in touch without a quorum, and two disks can be lost at once. That needs more rules:

| Matter | Rule |
| --- | --- |
| Pre-vote | A producer proposes only while a quorum in reach reports no leader. |
| Takeover | The order skips the producers that are down, so losing the leader with its successor costs one timeout. |
| Solo | A minority has one solo leader, whose chain the other copies without voting. A candidate waits up to 300 ms for the solo tips of its voters. |
| Recovery | It needs three peers that vote, or all four while at most two disks have the recovery flag. A vote or an answer is dropped once a newer disk of its sender is known. |

### Generations

[`zanzibar recover`](../docs/operations.md#recover-from-lost-producers) begins a new **generation**: the bits of the epoch from 31 up, which hold the Unix time. It selects the connected quorum entry of greatest rank, which contains every seal that was committed before it,
and writes that chain to every producer, so no quorum can lack it. Until then the survivor only seals provisional blocks, and the brokers do two things:

- They keep the evidence. Only quorum entries and their ancestors count toward `retention_bytes`. Other solo entries are stored and acked up to half of that, and up to 256 blocks past the newest quorum entry. Later ones get another half, in memory only.
- They store a **fence**, first the generation after that of their entries and then the plan's, and ack no entry below it, so producers that were taken for lost issue no preconfirmation. Brokers copy the greatest fence from each other. One that has lost its disk acks only once three brokers with their disks, or all four, have answered it.

A node that has heard of a generation ignores the positions of earlier ones, and a gateway restarts unless a producer confirms its final block.
A producer compares its final chain with its peers' at its start and every second, and exits if a later generation has built on one that contradicts it. Once a generation has a final block, no node reads the history from a producer that has none of it.

### Fitness to lead

A producer's **latency** is how long its steps, disk writes, replication and signature checks wait, plus what its round trip to a quorum exceeds its peers' by, beyond 30 ms.
The limit is 10 ms, or for the wait three times that of the fastest quorum of its peers. After 125 ms and that round trip above it, a producer is **unfit** until it has had 3 s of low latency. That doubles with each relapse, up to 96 s.

Handovers and takeovers follow one ranking: fit before recovering before slow, then by [`leader_priority`](../docs/deployment.md#distant-sites). Equal producers take turns, and a leader hands over at once to a better one that has caught up.

| Case | Rule |
| --- | --- |
| Load | A leader is allowed 4 µs for each payment that it sequences, and its queue counts beyond a full batch. From 10,000 payments/s, a leader that waits 20 ms excuses the turns of the others for 10 s, so an overload costs one handover. |
| The log | Its latency does not count. A leader that the gateways reach only through a peer ranks as slow while that lasts. |
| A late verdict | A leader does not wait for the verdict of a peer that is 100 ms further away than a quorum. |
| An unfit producer | It votes, and leads if no other can. Under heavy load its [route](../docs/verifiers.md#routes) is the gateways' last choice, and half a core of trial work shows whether it gets CPU time. |

Beyond a round trip of 20 ms, a leader announces each handover, so that gateways send the payments that would miss it straight to the successor. It also leaves those of a block's last 8 ms to the next block, because they would be final before their certificate.

### Abandoned payments

When a final block abandons entries, every producer that holds them submits their payments again from its disk, also after a restart and under overload.
Each payment ends in a final block or in a rejection notice. Only a producer can ask for that notice.
A gateway sends its own again too. It stops tracking a payment once that is committed and answered, and recovers it from the reverted batch by its **origin**:
the process whose copy was sequenced, which a resubmission keeps. The origin also decides which call is [no repeat](../docs/wallet-api.md#repeats).
A voided batch also stays on disk until its void notices are final. A follower that holds one passes them to the leader.

## The seal watchdog

Two parts decide when a block is sealed. The **pacer** makes a seal due one interval after the earliest known seal of the previous height. That is an estimate, and keeps blocks even.
A leader whose chain is up to 256 blocks shorter than one that it or a peer has held seals the missing heights in groups, within 1.25 s of the greatest one's seal, so the greatest height keeps rising.
Meanwhile it does not hand over, and waits for no commit unless a configuration change is pending. Producers keep those blocks in memory for at least 1.5 s, so a gateway with a gap fetches them in one round trip.
The **watchdog** sets the deadline. It alone keeps the promise of a seal every 1.5 s, even if the pacer, the failure detector and the gate are all wrong.

The watchdog holds a **seal proof**: a reading of this producer's own clock that was taken before some seal was published. Producers send each other their readings, and a leader returns
the newest that it had received before it sealed. Producers that are cut from each other get the same evidence through the brokers' clocks.
No clock is compared with another, so a delayed message or a suspended peer can only make a seal proof older.

The deadline is 1.35 s after the seal proof, or after the producer's start or its first pause since that proof. It is 15 ms later for each producer index, and up to 1.45 s behind slow links. Every step tests it first.

| At the deadline, a producer that | Does |
| --- | --- |
| leads | Seals, solo if its previous seal is uncommitted. |
| follows nobody | Goes solo and seals, without asking the gate. |
| follows a live leader, or is copying a peer's chain or the log's | Writes an empty solo block and stays a follower. A leader that hears of it seals at once. |
| has not executed its newest entries yet | Writes an empty solo block on the newest seal that it has executed. That block voids nothing. |

Seals that repeat a height also give seal proofs, so a follower has a second deadline, 1.35 s after it got the greatest height. Unless a live leader hears it, it then writes empty solo blocks up to a new height.
Two solo seals can [void batches](#rotation) that their chain lacks. So it writes a chain's second one only if a quorum, or all peers, report no leader and no entry that it lacks.

A producer publishes the header of each of its seals at once. Gateways show a solo block as soon as they have it, and an uncommitted one 200 ms after it was due, or at its sealer's deadline.

## Isolation of the seal path

The deadline holds only if no step of a producer is long. A producer therefore runs two event loops with no lock in common: the **sealer** orders, executes and seals, and the embedded gateway
serves clients. Peers, the log, probes and payments each have their own connection and bounded queue. Signature checks, hashing and disk writes run on other goroutines.

Only ordering and execution are serial:

| Stage | Runs on |
| --- | --- |
| Parse and check payments. On a follower, scan and hash a batch. | The links' goroutines and the signature workers |
| Execute up to 4,096 payments into a **draft** | The sealer. Before a long one it publishes its entries, commits and certificates. |
| List the draft's changes, encode it, and compute its Merkle root and hash | Another goroutine, from 1,024 payments on, while the sealer goes on |
| Sign and send the batch | The sealer. A draft's refusals wait for this, so a leader that steps down can revert its drafts and pass their payments on. |
| Hash the block's tries and state | Up to 12 goroutines, only on the leader. It sends a checkpoint every 4,096 payments, from which a successor continues. |

The sealer executes, reverts and hashes in steps of about 16,384 payments, and the leader cuts no batch while that many wait to be hashed. These bounds count a payment with many calls as many.

### One ledger

Only the leader and an audit run a payment's **rule**, which validates it and yields its [effects](../docs/formats/ledger.md#effects-and-records). Every node applies effects with one function.
The address index, listings and streams read effects too, so they know no payment type. Asset balances, nonce keys, allowances, freezes and holds are **records**, which are stored, journaled and hashed like accounts.

A gateway decodes only the payments that it answers for. Of any other it keeps the offset and the hash in its batch's **record table**, and applies the effects from the batch's bytes.
One hash index covers the view and the newest batches before it. Batches carry the first bytes of their payments' hashes and the roots of their Merkle subtrees, so a gateway hashes only the payments that it is asked about, and about 64 for a proof.

A producer has one ledger, which only the sealer writes. The embedded gateway and snapshots read it without a lock: the sealer journals an account's old value before it changes it,
so a reader finds the value at its own entry.

| Matter | Rule |
| --- | --- |
| The embedded view | It never passes the sealer. It applies a batch once the sealer has, and shows a block as final once the sealer has queued it for the history. A read on a fork that the sealer has left is refused. |
| History | The sealer passes final blocks on through a list without a lock. Certificates come from the embedded gateway, and the leader keeps its own until a later block shows that they are on disk. |
| A slow reader | The sealer keeps old states for it, up to 1 GiB more than the accounts take. Beyond that the snapshot fails and is tried again, or the read is refused. |

## Breakers and the gate

A gateway that is cut from its brokers keeps answering quickly, from a view that no longer advances. So no node takes a successful call as a sign of health.
A **breaker** is closed only while there is proof of progress from the last 250 ms (or 3 times [`max_round_trip`](../docs/deployment.md#distant-sites)), dated by when the observer asked for it.

| Observer | Progress is | When the breaker opens |
| --- | --- | --- |
| Producer, per gateway | A majority of the brokers signed a new random value sent through that gateway. | The producer switches to the nearest healthy gateway. It also looks for a nearer one every 10 s, and when its round trip has grown by a third. |
| Leader, for its entries | A majority acked every entry from before then. | It stops reporting `preconfirming`, and resends the open block. |
| Gateway, for the leader | The leader answered a probe, and the gateway has applied the entry that the answer names. After 500 ms without progress, a peer of the leader must confirm the answer. | It refuses reads at the head. The mark `stale` starts earlier: it counts from the leader's newest proof of a quorum. |
| Gateway, per broker | The broker answered a probe. | Without a majority, it serves no preconfirmations and gets the stream from a producer. |

Resubmission and `zanzibar_getVoids` need no closed breaker, only a leader's answer that the view has applied. An answer counts for one block interval after its probe, so both work on a node that is too far away ever to be fresh. A producer also resubmits after a later answer, while it lacks no block that it knows to be final.

The log advises a producer on final positions and keys, on the time and on [batch spacing](../docs/architecture.md#under-load). A producer also delays a solo epoch while the log is delivering entries that it lacks, and its watchdog seals meanwhile.
The **gate** applies the log's view before a producer goes solo and before each seal. It reads only values that are already in memory. It tells the producer to **yield** only if no peer has acked recently
and a fresh view of the log shows another producer advancing a preferred chain. A producer that yields follows that chain through the log, and passes its clients' payments to two gateways.

## How nodes learn of a key change

A producer and a gateway read the changes from their ledger. A broker has none, and a producer may be behind, so gateways announce the final key changes once per interval.
The receiver takes a list only if it extends the one that it knows, and if a quorum has attested that it is final. Brokers also pass their lists to each other.

Only [`zanzibar recover`](../docs/operations.md#recover-from-lost-producers) replaces a broker's list, and it stores the new [generation](../docs/architecture.md#generations) with it.
A broker that has missed that copies the list from any other, and all ignore the lists and attestations of earlier generations.

A node that has missed a change still holds the retired key as current. So a producer or a broker believes the entries and heartbeats that a gateway relays
only if one of these has confirmed its keys in the last 5 intervals:

| Node | Confirmed by |
| --- | --- |
| Producer | A quorum leader that it follows, or a majority of the brokers |
| Broker | A quorum leader's heartbeat with the same keys, or other brokers that form a majority with it |
| Both | Two gateways |

A node that reaches only one gateway, and none of the others, therefore takes no entries from it. A producer then seals on the chain that it has.
A producer that is behind a key change and cut from its peers needs the gateways' announcement, which their restart ends. Without it, that producer takes no relayed entry
that the new key should have signed, whatever its signature, and catches up when its peers return.

Only a quorum leader is sure to know every change: all brokers can miss one, and two gateways can be faulty. Producers therefore also sign heartbeats and attestations with their TLS keys, which are
[revoked](../docs/runbook.md#a-key-is-compromised) outside the chain. While no quorum leader has confirmed a node's keys in the last 5 intervals:

| Relayed | Counts only if |
| --- | --- |
| A heartbeat, or an attestation for a broker | Its TLS signature is by a certificate of that producer whose key is not revoked. The certificate may have expired. |
| An entry | Such a heartbeat names it or a descendant, or a broker that stores it has signed the answer to a fetch with its own TLS key. Until then it waits in memory, and is neither stored nor executed. |

Such a broker acks an entry only after the next heartbeat, up to 25 ms later. That ends with the first heartbeat of a quorum leader that has the broker's keys, a TLS signature and a recent reading of the broker's clock.

## Block timestamps

The `timestamp` is the lower median of the producers' known clocks, and never below its parent's. The median of the brokers' clocks stands in for a producer that has not been heard.
A producer that has heard no other clock, and whose own is over 10 minutes ahead of the chain, continues the chain's time until it sequences a payment.
Protocol version 1 reads the clocks at the seal, and version 2 at the block's first entry. A block whose timestamp is over 1.5 intervals and 2 s old, as after an outage, takes no more payments.

## Signatures

A signature is Ed25519 over the hash of block 0, a domain byte and a statement.

| Domain | Signer | Statement |
| --- | --- | --- |
| 1, entry | producer | The entry's hash |
| 2, ack; 3, certificate | broker; producer | A prefix of a block; see [verification.md](../docs/verification.md) |
| 4, heartbeat | producer | The message's field `signed`, and the SHA-256 of the protobuf of its TLS signature |
| 5, log view; 6, append refusal; 9, attestation | broker; broker; producer | The message's field `signed` |
| 7, finality | producer | The number, hash and payment count of a final block; see [verification.md](../docs/verification.md#the-finality-proof) |
| 8, approval | producer | The hash of a configuration change |

From protocol version 2 on, the statements of domains 2, 3 and 7 start with the byte 2, the block's members (2) and the signer's index (1).

The field `signed` is a version byte, now 1, and the protobuf of the signed fields. A relay forwards these bytes as it received them, so fields that it does not know keep the signature valid.

A signed heartbeat and an attestation also carry a TLS signature: the producer's certificate, and a signature by its key (Ed25519, or ECDSA or RSA-PSS with SHA-256) over the text `zanzibar statement`, the hash of block 0, the domain byte and the field `signed`.

## Links between nodes

Every link is TLS 1.3 with a certificate on both sides. The dialer checks the exact node name, and the handshake fails between different chains or message formats.
The name in the certificate decides what a node may open:

| Dialer | Target | Connections |
| --- | --- | --- |
| producer | producer | replication (the lower index dials), payments, history |
| broker | broker | repair (the lower index dials) |
| gateway | producer | log, payments, history |
| gateway | broker | log, stream |
| gateway | verifier | payments |
| light gateway | gateway | calls, subscriptions |
| verifier | producer | payments |

Producers and brokers never connect to each other.

A second process with the same identity is refused while the first one's links are alive, and exits after about 3 s. The highest-numbered broker
dials nobody, so a copy of it stays running but receives no connection.

A link sends a keepalive every 200 ms when idle. After 0.5 s of silence, if the other machine answers no new connection either, the dialer
starts a replacement every 75 ms. After 2.5 s of silence the link is closed; that timeout doubles, up to 10 s, for a link that keeps failing.
`zanzibar_transport_link_up` shows each link.

With the renewal flag of a hello, both sides continue their existing link on the new connection, and read the old one to its end first.

A malformed message closes the link. So does one whose lists would take over 1 MiB plus 12 times its size in memory.

| Type | Messages | Purpose |
| --- | --- | --- |
| 0, 1 | `Append`, `Heartbeat` | The leader's entries and positions |
| 2, 3 | `Fetch`, `FetchResult` | Missing entries |
| 20 | `Excerpts` | Either kind of entries for a [light gateway](../docs/light-gateways.md): batches with only its own payments |
| 4 | `PeerStatus` | Promises, acks, finality signatures and recovery between producers |
| 5, 6 | `AppendAck`, `AppendRefusal` | A broker's answer to an entry |
| 7, 8 | `LogRead`, `LogView` | A broker's tip and clocks, signed with the reader's nonce. The key is that of the tip's block or of the reader's, whichever is later. |
| 9, 10, 11 | `Probe`, `ProducerReport`, `BrokerReport` | A gateway's proof of freshness, and its subscription |
| 12, 13 | `Submit`, `Refusals` | Payments toward the leader, those that it did not sequence, the hashes of large ones that have left its queue, and the hashes and senders of parked ones. A producer drops a gateway's `Submit` above 1 MiB, counting 48 bytes more per payment. |
| 14 | `RootCheckpoint` | The leader's partial roots of the open block, for its peers |
| 15 | `RouteProbe` | The leader's answer to a `Submit` that holds this probe in place of payments |
| 16 | `ConfigProposal` | An approved change for the leader to record |
| 17, 18 | `KeyChanges`, `KeyAttestation` | A gateway's [announcement](../docs/changes.md#how-nodes-learn-of-a-key-change) of the final key changes, and a producer's answer |
| 19 | `VoidNotices` | Notices of final voids that a follower passes to the leader |

## The verdicts of the gate

| Reason | The producer |
| --- | --- |
| `peer_ack` | proceeds: a quorum follows it. This is the normal case. |
| `deadline` | is not asked: the [watchdog](../docs/architecture.md#the-seal-watchdog) forced a seal. |
| `stale_view` | proceeds: the log cannot prove that it is fresh. |
| `no_claim` | proceeds: the log shows no other leader. |
| `claim_stalled`, `claim_not_preferred` | proceeds: the other leader does not advance, or its chain would lose. |
| `yield` | follows another producer, which the log proves to be advancing a preferred chain. |

## Where each decision is made

| Decision | Is made in |
| --- | --- |
| Whether a payment is valid, and its effects | [protocol/rule](../internal/protocol/rule/rule.go) |
| When a seal is due | [producer/pacer/pacer.go](../internal/producer/pacer/pacer.go) |
| A seal's deadline, and the action at it | [producer/watchdog/watchdog.go](../internal/producer/watchdog/watchdog.go), [producer/rotation/deadline.go](../internal/producer/rotation/deadline.go) |
| What a quorum is | [protocol/membership](../internal/protocol/membership/configuration.go) |
| Votes, commits, who leads and on which chain | The packages that [producer/rotation/machine.go](../internal/producer/rotation/machine.go) lists |
| When a batch is cut | [producer/pacing.go](../internal/producer/pacing.go), [producer/sequencing.go](../internal/producer/sequencing.go) |
| When acks become a certificate | [producer/logclient/certifier.go](../internal/producer/logclient/certifier.go) |
| Whose seals a gateway shows, and where it sends payments | [gateway/leader.go](../internal/gateway/leader.go) |
| Whether a view is fresh | [gateway/freshness.go](../internal/gateway/freshness.go) |
| A payment's status | `ResolveStatus` in [gateway/status.go](../internal/gateway/status.go) |
| Whether a payment is admitted | [gateway/overload.go](../internal/gateway/overload.go) |
