# Code review

A model that wrote none of the code reviewed commit 317feb5. It read the storage, transport, state machines, process shells,
JSON-RPC server, reader API, most of the wallet API, and the SDK. It did not read `bench`, `checker`, `devnet`, `provision`, `monitoring`,
`commitment` or the ledger's tables. It opened the source of gobwas/ws, fasthttp's body stream, renameio and go-ethereum's
`SendRawTransactionSync`, and a draft of EIP-7966 that predates error 6. It checked the system calls and `crypto/tls` from its own knowledge.

## Replaced fault tests

| Change | Was the old test wrong? | Was the new one as strict as the promises? |
| --- | --- | --- |
| Linearizability demands the newest batch | Yes: nothing is promised about an `open`. | Yes, and its excuse is narrower than before. |
| The 30 s bound looks for a seal | Yes, in both directions. | Yes. The seal must now also have reached a disk. |
| A void report gets two turns | Yes: the end of a run is an arbitrary instant. | **No.** Two turns are 8 s, and neither version checked a report during the run. |
| A void report only at the preconfirming gateway | Yes: a gateway that never had the batch does not know the hash. | **No.** Its list of voided payments was empty in all 8 seeds. |
| `TestNodesHaveNoDataRace` with one broker | Yes: promise 5 permits refusals on saturated cores. | **No.** One broker runs no code between brokers. Three pass on two cores (one run). |
| "The same voids on every node" | Only until 9592d48 made a new chain wait for its producers. The old version was never committed. | **No.** A false void on every node passed. "No voids" passed 3 of 3 runs. |
| A lost disk recovers only with a voter's write that covers its acks | Yes: a write from before the recovery cannot make it durable. | Yes. |

All four were made stricter (1b89ca9, e862f72). The void scenario selected payments that the survivor had not stored, but the survivor
fetches them once its links heal. With `replica.addVoids` disabled, all void scenarios passed; now one fails. A node must also report the
void of its own preconfirmation within 5 s of showing the mark. In 10,000 seeds the slowest took 0.85 s, and none used the wait at the end.

## Findings that were fixed

| Finding | Evidence | Fix |
| --- | --- | --- |
| A gateway could have any payment rejected, even a final one, through `RejectIf`. | All 7 simulated nodes showed a final payment as `rejected`. | 602452c |
| One gateway could stop all preconfirmations with unsigned append refusals. | 3 of 306 calls were preconfirmed. | cd612a9 |
| Unread small responses counted against no server-wide budget. | 8 connections held 1,315 MiB, and 26 MiB after the fix. | 11ca901 |
| A message could precede a link's hello. | 24 of 200 connections failed under a busy sender. | fe925d4 |
| An RPC handler recovered a panic of the event loop, which then stayed locked. | Reading | 6d64840 |
| Under a flood, a newly funded sender got a definite "insufficient funds". | Reading | aae175a |
| Replays could stop a broker's pruning, end its recovery, and renew a dead producer's heartbeat. | Reading | 7c825ad |
| A gateway's fetches and unsigned lists were not bounded. | Reading | c80972d |
| Keys were renamed into place with no sync of their directory. | renameio's source | 16dbce4 |
| The SDK could never repeat a rejected transfer: the same nonce gave the same banned hash. | Test | 02c806b |
| The SDK signed for any chain ID that a gateway named. The till example delivered twice after a void. | Reading | 02c806b |
| The backup of a replaced producer silently lacked the blocks that it had not copied yet. | Test | 48bb384 |
| Recovery deleted an active block file of a newer format. | Test | 8787909 |
| A power loss could lose a certificate whose slot was being overwritten. | Reading | 2bfdfc7 |
| A gateway kept refusing a run of nonces after the overload had ended (second review). | Test | 8c5db91 |
| A backup copied corrupt blocks unnoticed. | Test | It checks all blocks first, and waits for their repair. |
| A link or an archive connection outlived its certificate. | Test | A timer closes it. The allow-list cannot change while a node runs. |
| A devnet that root started at a niceness above 5 raised the priority of its log nodes (second review). | Test | It only lowers a priority. |

The gateway findings share a cause: `linkauth` was judged by message type, and the simulator's gateways fail but never lie. An unsigned
field inside a permitted message was enough.

No fault was found in the entry store's order of writes and syncs, in the raw socket calls, in the payment decoder or in the proof verifier.
Only the benchmark's fsync floor imports Pebble, for its `vfs`.

## Open

- A solo producer that diverged before its `open` can seal a provisional block with another payment at a preconfirmed slot, and no mark
  that covers it (13 of 3,000 seeds, such as 186). The preconfirmation stands, and that block is abandoned when a peer returns. Until then it
  is neither honored nor void, which can take longer than 5 s.
- A corrupt record header in the active block file drops that producer's later blocks of the file, up to 1,023, at its next start. Its peers
  supply them again. Searching for the next header is unsafe, because records have no salt and a memo can imitate one.

## Style

`deadcode -test` finds nothing. The largest pairs of `duplicates` are generated code, test tables, imports and constant blocks. Reading found more: waking
all waiters by closing a channel is written five times, and `archive/cache.go` and `readerapi/bytecache.go` are the same byte-bounded LRU.
They are now `internal/base/broadcast` and `internal/base/bytecache`. `node.publication` stays, because it pairs a value with its channel without a lock. `diskio.WriteFile` is the
only atomic writer under `internal/`; the till example uses renameio, as an outside program would. Without `-test`, `deadcode` lists two functions of the product's internal packages, which
tests use: `bench.NewWorkload` and `proof.Build`. A search for non-standard vocabulary and diary comments found none. Fuzz tests were added for certificate slots, the hello and a
gateway's messages.

## Second review

Another model, which wrote none of the code, read the product's changes from 71c278b to a226d36, except those of `bench`.

**The cadence check counts a seal that is written again byte for byte (d7e36ef).** The old check was wrong. In seed 681815 at d77beb2, producer-0 sealed
block 2 at 2.015 s, crashed before that seal was on any disk, started at 2.097 s, and sealed the same bytes at 2.837 s. The check dropped that seal as a
copy and reported 1.55 s without one. A seal with one different byte would have counted. With only the check changed, that run passes.

The new check is as strict as the old one for everything else. It tells a new seal from a copy by its pointer, and in the simulator only sealing allocates one.
It counted no extra seal in 8,625 seeds at a108ad9. Both versions measure seals as promise 1 words it, and not new heights as `zanzibar check` does:
in that run, the first seals of blocks 2 and 3 were 1.82 s apart. `docs/guarantees.md` has this limit. No test pins the new branch.

**`devnet fault start` waits until a broker listens.** This improves no reported "Preconfirmations back". That figure counts from the start of the action, and
takes only payments sent after its end, so a later end can only raise it. An effect's "seen after" and its 20 s timeout do count from the end, and so leave out
the brokers' reading of their disks. `docs/bench.md` now says so. The window of promise 5 ends at the start of the action, as before.

| Finding | Evidence | Fix |
| --- | --- | --- |
| 8ce6429 kept lookups alive after their cancellation, on which `askAll` relies. With one producer paused, a certificate lookup held one of a node's 32 lookup slots for 2 s, and a starting producer waited as long for its peers' status. | Test: 2 s instead of 100 ms | a108ad9 |

It found no wrong answer, loss of data or race. `duplicates --change --base 317feb5` lists 8 pairs: imports, constants, test setup and two flag blocks. These remain, from reading only:

- `ProducerReport.Overloaded` is a new required field, and the message version is still 1. Builds from before a561b40 connect to newer ones, but cannot exchange that message.
- The simulator never reaches `Sequencer.Follow`'s threshold or reports an overloaded verifier, so only unit and process tests cover those paths.

## Third review: storage, links and process shells

A model that wrote none of the code read the changes from a108ad9 to f193d9e in the broker, the stores, the transport, the caches and `test/`.
Each fix has a test that failed without it.

| Finding | Evidence | Fix |
| --- | --- | --- |
| A starting broker could prune before its older segments were read. It then took their entries as stored while the store was free to recycle them. | Six entries of trimmed blocks were held, and appending them again wrote nothing. | It skips stored entries below any earlier `Trim`. |
| The background read passed on the entries of a segment after lost records as stored, and then deleted that segment. The broker would acknowledge them. | The existing test demanded exactly that. | The broker writes them again. The deletion is synced too, which no test checks. |
| An upload's list of blocks was counted only after it was decoded, and its body may have 130 MiB. | 4 MiB from a gateway allocated 144 MiB. | Decoding ends at 256 blocks. |
| Each replayed certificate of an upload cost disk reads, with no bound on their number. | One request held its slot for 6.1 s. | 250 ms of checks per request; the sender repeats the rest. |
| The storage formats lacked the second slot file, detached certificates, copied void marks and uploads. | Reading | Documented |
| Removing `TestClientTakesTheGreatestCertificate` lost the check that a lesser certificate displaces no queued one. | Reading | Another test has it, and fails with the merge removed. |

No other test was weakened, and the race detector found nothing. A devnet that 7599c73 had filled with 75,000 payments and a void started on f193d9e, twice, and passed `bench`.
All six nodes with an API returned the old mark and an old proof. These remain, from reading only:

- The older segments are read oldest first, so the block before a starting broker's tip can be the last that it serves: about 3 s for 200 MB.
- If the first write to a new certificate file meets a full disk, the retry syncs the file but not its directory.
- A producer from 7599c73 lacks the method `certificates`. During a rolling upgrade, proofs from the history can fail with -32005.
- go-ethereum's `rlp` refuses surplus fields, so a build from 7599c73 cannot decode a heartbeat or report whose new optional field is set.
- Certificates that were issued together expire together, so all links that predate a renewal reconnect at the same instant. That was not run on a cluster.

## Third review: state machines

Another model that wrote none of the code read the same range in the state machines, the wallet API, the auditor and the simulator.
Each fix has a test that failed without it. With all four, 12,000 new seeds passed.

| Finding | Evidence | Fix |
| --- | --- | --- |
| A refusal counted as committed by its sequence number alone. A new epoch's heartbeat can arrive before its entries. | A valid payment got "nonce too low" from an abandoned seal. | 42caf14 checks the ancestry. |
| A payment of a seal that was on no disk showed as `accepted` for 64 blocks after its revert. No producer would submit it again. | Test | 18803b1 remembers only stored slots. |
| A starting producer counted as a follower without a leader, and vouched for the solo seals on its disk (I8). | Its provisional view was fresh at block 3 while block 14 was final. With working links that lasted 6 to 240 ms, by their delay. | a81bd2d waits until it has listened for its peers. |
| A yielding producer kept delegating to a gateway behind a one-way cut. | None of 20 payments was accepted. | 88d9ac2: only a gateway that hears the producer offers itself. |

Reading found no way for the nonce search to reject a payment that is final, and no fault in the partial steps or the detached certificates.

No existing test or check became weaker. The checker's rule for void marks and the test of final abandoned payments became stricter. A proof under a stale log is now
expected to give -32005 instead of null. These remain:

- The rule for void marks changed under the same version of the extra data. `zanzibar verify` therefore rejects a chain from before 01d34a7 that has two solo
  blocks in a row (shown by a test). Accepting both rules without a new version would let a missing mark pass.
- A gateway's claim to reach the leader has no signature. One that lies can attract and drop all delegated payments, which then get -32002. From reading only.
- A `pending` read includes an uncommitted seal that a live leader shows, although its payments are not accepted yet. From reading only.
- The simulator's check of shown seals counts any change of a node's provisional head, also a step back or a catch-up. It can miss a gap, but not invent one.

## Clean-up

| Item | Decision |
| --- | --- |
| `writeSlot` read its slot twice | `readSlots` also reports corruption, so each slot is read once. Not measured. |
| `downloadBlockOrSnapshot` chose and installed in one body | `installSnapshot` is separate, and each reason for a snapshot has its own branch. |
| `verifierReferenceRound` is not reset with the other rounds | It stays. Rounds restart at a clock reading, so an old value loses to `referenceRound - verifierLagRounds`. From reading only. |
| `duplicates`, the 200 largest of 261 pairs | Imports, constant blocks, generated code, unrolled field arithmetic, test setup, and two idioms of 7 or 8 lines (opening a client, a ticker loop). |
| A cancellable sleep was written four times | Found by reading; the copies differed in their result and the order of their cases. It is now `base/ctxtime`. The audit rig keeps its own, because it imports nothing of the product. |
| "Mark" named a void mark and a disk's state | The second is now the recovery flag. The command `clear-recovery-mark` keeps its name, and older journal entries the old term. |
| The sleep in the reader API's random test | It stays. It draws the arrival times of the workload, and no assertion waits for it. A wait for the reader would remove the publications during a reconnect. |

The docs were compared with the code. Two pages said that a removed node's certificate stays valid, although its key is revoked. One said that a gateway
stores no blocks, and the guarantees lacked the refusal behind a lagging history.

The sizing table was 289 commits old. One 60 s devnet run at 3,000 payments/s among 10,000 wallets, at 388dc1b on a shared 32-vCPU AMD EPYC VM, gave these
greatest values for one node. The table now has the greater of the two sources.

| Role | Trial on separate machines | Devnet |
| --- | --- | --- |
| Producer | 0.7 cores, 160 MiB | 0.66 cores, 181 MiB |
| Broker | 0.3 cores, 110 MiB, 145 MiB of disk | 0.37 cores, 111 MiB, 177 MiB of disk |
| Gateway | 0.1 cores, 240 MiB | 0.33 cores, 174 MiB, with the devnet's smaller caches |
