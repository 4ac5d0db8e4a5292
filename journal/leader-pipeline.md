# The leader's pipeline

**Problem.** One loop on the leader did 1.9 µs of work per payment, which capped any cluster near 500,000 payments/s. A payment also [crossed that loop four times](where-the-time-goes.md), each time behind
a whole batch. The receipt trie (1.3 µs on one goroutine) and two state shards were ceilings of their own, near 770,000/s.

## Result

`BenchmarkLeader` on a quiet machine (32 vCPUs of AMD EPYC), 20 million accounts, three alternating runs of dbbcfd4 and 2762937. The second also has the payment types and the 8-lane Keccak.
The loop's time is wall time, with the garbage collector and with fresh pages.

| Traffic, batch length | Loop before, µs | After | Payments/s before | After |
| --- | --- | --- | --- | --- |
| Zipf, 2,000 | 1.17, 1.05, 1.15 | 0.89, 0.83, 1.02 | 836,000, 930,000, 849,000 | 1,100,000, 1,143,000, 968,000 |
| Uniform, 2,000 | 1.24, 1.25, 1.34 | 1.05, 1.15, 1.33 | 565,000, 602,000, 596,000 | 890,000, 831,000, 739,000 |
| Zipf, 100 | 1.91, 1.89, 1.98 | 1.86, 1.89, 2.42 | 515,000, 518,000, 500,000 | 527,000, 521,000, 405,000 |

**The target of 0.6 µs is missed,** and with uniform traffic so is 1,000,000/s. Short batches gained nothing: their cost is the signature and the wake-ups, and they occur only below 25,000 payments/s.

What remains on the loop, in µs of CPU time on a busy Intel Xeon: cache misses for two accounts, their index slots and their last undo records 0.24; the journal and seven atomic stores 0.20;
the rest of the execution 0.15; the list of changes 0.09; the queue 0.10. A follower's loop takes 0.47 µs on a devnet with 200,000 accounts.
The next steps would be to look up the account indexes on the signature workers, and to read the changes from the journal in the hashing stage.

## Each change

CPU time per payment from profiles on that Xeon, one run each, so trust them to about 20%.

| Change | Commit | Gain |
| --- | --- | --- |
| The entry hash is BLAKE3 | f46dea2 | 1.1 to 4.5 GB/s. On the leader 0.22 to 0.04 µs, and every other node hashes each batch too. |
| Merkle nodes are hashed by level, with `gohashtree` | f46dea2 | 0.18 to 0.09 µs per node |
| Four state shards, and up to four goroutines for the leaves of each trie | 71493a2 | With the row above, 510,000 to 795,000/s with uniform traffic. Not timed alone. |
| Lattice sums with AVX2 | 71493a2 | 1.74 to 1.27 µs per changed account |
| The payments of a `Submit` share allocations | ee17478 | Decoding 0.43 to 0.34 µs on each hop |
| Drafts: a long batch is built on another goroutine | a6eabbf | Takes 0.3 µs off the loop |
| Commits and certificates leave before a long execution, and a full batch does not wait for a write | a6eabbf | Not timed alone |
| A follower keeps only a batch's record table | 585fe65 | 1.34 to 0.53 µs on the two followers' links together, with the 8-lane Keccak. The index now decodes, for 0.5 µs. |
| Vector registers are cleared before SHA-256 | 4303573 | 9.7 to 0.3 µs per hash in the bad state; see below |

## Drafts

The next entry's header needs the hash of the previous one, so the entry cannot simply be finished later.

| Option | Why not |
| --- | --- |
| Fork and join within the step | It keeps the machine synchronous, but the loop waits for the slowest part. Estimated at 0.78 µs against 0.66. Not built. |
| Stream the payments to an encoder during the execution | The size of the entry is unknown until the end, and the header comes first in the hash. Not built. |
| **The ledger runs ahead of the chain by up to two drafts** | Chosen. |

A leader can lose its role while a draft is being built, and must then not write it. So nothing about a draft leaves the producer before its entry, not even a refusal that it caused, and dropping it is a revert and a requeue.
The signature stays on the loop, because the signer follows the ledger's key changes. A seal builds the draft itself if the goroutine has not begun, and else waits for at most that one batch.

The simulator runs the builder as an event. With delays of up to 1 ms, 300 seeds dropped only 10 drafts and overlapped 2. With a fifth of the delays up to 30 ms, 400 seeds dropped 42 and overlapped 1,785.

## SHA-256 was 80 times slower at times

The index spent 1.5 µs per payment in SHA-256, about seven times the expected cost. The SHA instructions have only legacy SSE encodings, and both libraries mix them with AVX. While the upper halves of the registers are in use,
one hash takes 9 µs on Intel, and 256 Merkle nodes take 3.4 ms. The likely source is the preemption of vector code, after which the runtime does not clear them; only the cost in that state was reproduced.
The first guess, a missing `VZEROUPPER` in `gohashtree`, was wrong for CPUs with the SHA instructions.

## Tried or considered, and dropped

- **Field access by offset in the protobuf codec.** Encoding a `Submit` went from 0.21 to 0.20 µs per payment, and decoding gained 0.02 µs over the shared allocations alone. That does not pay for the unsafe code.
- **`pk910/hashtree-bindings`** links a prebuilt static library. **`zeebo/blake3`** has no AVX-512, and reached 2.3 GB/s. `lukechampine.com/blake3` starts goroutines for a long write, so it gets 48 KiB at a time.
- **Parsed records from the checkers.** The leader parses and hashes a forwarded payment again, on the link's goroutine, for 0.6 µs with the queueing. Each hop of the codec already takes 0.55 µs for fewer fields. Not built.
- **No fsync for the certificate.** It is what keeps the proof of a preconfirmation through a crash of all nodes. It stays. Sending entries to the brokers without a gateway was not tried.
- **A larger cache of deferred state changes.** A checkpoint empties it every 4,096 payments, which bounds the gain at about 0.3 µs. It went only from 256 to 1,024.

## The tail at 100,000 payments/s

The default devnet on the quiet machine, 2762937, three runs of 10 s: p50 16.5, 15.6 and 16.0 ms, and p99 59, 41 and 59 ms. **The target of 20 ms is missed.** `go run ./experiments/blockphase` splits the second run, as p50/p99 in ms:

| Since the seal, ms | 0 | 10 | 25 | 50 | 100 | 200 | 500 | 975 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Within a turn | 18/33 | 22/70 | 24/66 | 19/52 | 16/28 | 15/24 | 15/25 | 15/26 |
| After a handover | 31/50 | 33/49 | 32/50 | 28/65 | 18/39 | 14/21 | 15/24 | 14/21 |

The tail is the first 100 to 200 ms after every seal, and a handover adds little. The guess was that three producers write the block to one disk then. On four busy cores, with blocks of 13 MB, a devnet on tmpfs
lost only the part after 50 ms, and a pause of 5 ms after each chunk of the block made the p99 worse (89 and 97 ms against 64 and 54).

At 250,000/s on the quiet machine (eac990d and be1879e), six runs on tmpfs had a p99 of 94 to 157 ms. Five on the disk had 113 to 207, and a sixth collapsed. **So the guess was wrong: the disk is not the main cause.**
The slow phase lasted up to 500 ms there, which is about 2 µs per payment of the block at both rates. That fits one goroutine's work on each final block, such as the index or the bench's fetch of the block. Which one is not known.
