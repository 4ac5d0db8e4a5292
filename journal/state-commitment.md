# Block roots: two Patricia tries and a lattice hash, built as the block grows

Hardware: a 32-vCPU AMD EPYC VM with AVX-512, shared with other builds and tests (load average 2 to 14). Figures are
from `go test -bench` in internal/state/commitment. A single figure is a single run.

[producer-execution.md](producer-execution.md) replaces the SSE2 loop and the StackTrie described here.

## Problem

A header needs real roots, and the seal must be constant work. Leadership changes every few blocks, so whatever
state the commitment needs must be available to the next leader at once.

## Options for the state root

| Option | Verdict |
| --- | --- |
| Patricia trie or binary Merkle tree | Not built. A binary tree of 2 M accounts costs 21 hashes per change and 128 MiB of nodes, and all three producers must keep it current. It would give proofs of single accounts. |
| Hash of each block's changes | Not built. It commits to the history, so a snapshot cannot be checked against it. |
| Sum or XOR of 256-bit hashes | Not built. Generalized birthday and linear algebra attacks find collisions. |
| LtHash, 1,024 lanes of 16 bits | Chosen. Two elements per change, and the whole state of the hash is 2 KiB, which travels in the seal. |

The cost is that there is no proof of a single account.

The element is BLAKE3's extendable output. SHAKE128 would need 13 Keccak permutations for 2 KiB, about 6 µs at the
measured 0.48 µs each. AES-CTR was not tried: Go's interface allocates for each key. The library's ordinary reader starts
goroutines for a 2 KiB read, so the code calls its block function; a test compares the two.

## What each change gained

**SSE2 for the lane sum.** The guess was that BLAKE3 dominates. In the profile, the sum in portable Go (four lanes per
word) took twice as long as BLAKE3. A 20-line assembly loop took an element from 615 to 364 ns.

**Merging changes of hot accounts.** Changes wait in a direct-mapped cache of 256 slots, where consecutive changes of
an account merge. A map of the whole block would merge more, but would leave all hashing to the seal. Zipf 1.1 on 2 M
accounts, alternating, ns per payment:

| Batch length | Without | With |
| --- | --- | --- |
| 1 | 2,231, 2,412, 2,549 | 983, 1,173, 1,040 |
| 1 to 100 | 1,039, 1,207, 1,226 | 926, 1,039, 922 |

## Totals

| Part | Per payment |
| --- | --- |
| transaction trie (go-ethereum's StackTrie) | 1.3 µs |
| receipt trie | 2.3 µs |
| lattice | 1.0 µs |

That is 0.46 cores at 100,000 payments/s, on the leader. The tries need five to six Keccak permutations a payment,
three of them for the receipt with its 256-byte empty bloom filter. The remaining headroom is a trie builder that hashes
several leaves per SIMD call.

The pipeline runs the three parts on separate goroutines, each started only when 32 payments are waiting. `Finish` does
a smaller backlog on the caller's goroutine, so at a low rate a seal seldom waits for the scheduler. With 31 payments
waiting and a used cache it takes 0.36 ms. `Reset` abandons the running goroutines instead of waiting for them.
