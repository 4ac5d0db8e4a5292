# Payment types: one rule, and records that are stored like accounts

## The problem

The chain had one payment, a transfer that never expires. Envelopes, freezes, assets and holds need state beside the accounts. That state must have everything that accounts have:
undo for a void, reads of old versions without a lock, snapshots from another goroutine, and the state root. Unlike accounts it must also shrink, and a plain transfer must not pay for any of it.

## Where the state lives

Only the last option was built. The others failed on paper.

| Option | Verdict |
| --- | --- |
| A Go map of version chains | 100 million token balances would be 100 million objects for the collector. |
| Hashed keys in the account table | No new code, but no deletion. A 160-bit key also lets 2^80 work find two balances with one record, which creates money. |
| A table of variable-length keys and values, with its own journal | The skip links, the reader's protocol, the snapshot and the lattice would all exist twice. |
| A second table of the same 64-byte records | A key of 24 bytes, a 256-bit value and an expiry fit in an account's 60 bytes. A bit in the undo record selects the table. The lattice code did not change. |

The price is that a value is one word, so a hold takes seven records and a name two. A balance's key is exact. The hashed keys have 184 bits, and a collision among one's own only causes a refusal.

A deleted record is reused once no readable version has a value in it. My first plan did that in `Release`, which would have added about 60 ms to one step of the sealer after a block of 300,000 deletions.
Each new key now reclaims two old ones instead.

## Forgetting expiring nonces

| Option | Verdict |
| --- | --- |
| Leave them out of the state root, and let each node drop them | The cheapest, but a snapshot without its replay protection would pass the check of the root. |
| Delete a second's records at the seal | Up to 8 million deletions in the one step that must be short. |
| The leader writes the deletions | 26 bytes for each in the history forever, in payments that nobody made. |
| Each payment with writes deletes the first expired records | Built. No work at a seal or in a plain transfer, and no bytes. It needs an order that a node from a snapshot shares, so the queue orders by expiry and then by key. |

A cap on an account's live nonces would need a decrement at each expiry. The cap is therefore on the nonces that expire in one minute: that counter only rises, and expires itself.

## The expiry of a hold

It must refund, emit an event, and appear in statements, streams and proofs. An implicit step in the ledger would have needed a new case in each of those.
It is instead a payment that the leader writes, so they needed none. It has type 2 and no signature, because go-ethereum cannot read a block with a type 0x76, and a chain may use holds without envelopes.
Signing it with a public key would have spared the audit one exception, at 50 µs of the sealer for each.

Held money is the balance of the holds address, so the existing check of the native supply covers it. A capture refunds the whole hold and then pays from the payer. With one transfer from the holds address,
a full capture would not have been listed for the payer.

## One intent, two hashes

The expiring nonce's record could have held the hash that executed. But it is gone after 300 s, and a keyed nonce has no such record, while "expired" and "nonce too low" both tell a client to sign again.
So effects carry an intent ID, the indexes of hashes hold it too, and the gateway looks it up before it gives either answer. It first waits for a final block, which costs these refusals up to a second:
a leader judges by the timestamp of a block that may never exist.

For about 15 minutes the main branch had the lookup but not the indexes. The simulator's new check of answers failed on it, and stock viem saw it too.

I had missed one order: a hash is rejected after a void, because its sponsor is frozen, and the intent then executes with another sponsor. A resend of the first hash said only "permanently rejected".
`TestResendOfARejectedHashNamesTheOneThatExecutedLater` failed, and the rule now prefers the reason that starts the lookup. The status of that hash still showed only its rejection, so a rejection now [bans the intent](bugs/api-35-rejected-intent-executes.md).

## Header blooms

Headers and finality proofs are public, so an exact bloom shows who moved an asset, and a node cannot mask it in a proof. A bloom of only addresses and event names would give indexers false negatives.
A header therefore has all bits or none, unless the chain's setting asks for exact blooms, as that of a chain created public does.

## Speed

`go test ./internal/protocol/rule -bench Transfers`, in ns for each transfer between uniformly random ones of 2 million accounts. Four cores of a shared Intel Xeon with a load average of 30 to 45, so runs of one program differ by a third.
Two alternating runs, before and after the prefetch queue, the reuse of decoded effects and the cheaper leaves. Those three were not timed apart.

| Payment | Execute | Encode the batch | Apply on a follower |
| --- | --- | --- | --- |
| Plain | 757, 737 → 824, 543 | 234, 212 → 241, 173 | 1,202, 1,201 → 1,437, 1,200 |
| One token transfer | 3,683, 3,205 → 3,289, 2,330 | 2,371, 2,377 → 1,846, 1,416 | 2,449, 2,451 → 1,725, 1,084 |
| One transfer with an expiring nonce | 4,150, 4,010 → 4,077, 2,825 | 2,838, 2,498 → 2,069, 1,468 | 3,909, 3,429 → 2,815, 1,912 |
| 50 native transfers | 685, 735 → 381, 323 | 1,162, 1,135 → 374, 297 | 563, 605 → 338, 204 |
| 50 token transfers | 1,245, 1,271 → 913, 802 | 1,447, 1,436 → 417, 374 | 1,076, 1,038 → 833, 586 |

The profile of one token transfer is now flat: two allocations, five lookups and the stores of three records. A profile of a devnet found two costs that these benchmarks lack, both in a gateway's receipts:
`fmt` took 1.15 µs for each transfer, and the bloom 3.7 µs for each log.

A plain transfer skips the rule. It tests its receiver's prefix, and two bits of a filter of frozen accounts if there is any. `BenchmarkLeader` at 2,000 payments a batch, before and after the commit that added the rule and the records,
in ns of the loop for each payment, four alternating runs on the same cores:

| Traffic | Before | After |
| --- | --- | --- |
| Zipf | 1,110, 1,076, 1,707, 1,271 | 1,053, 1,421, 1,870, 1,110 |
| Uniform | 1,155, 1,378, 1,827, 1,453 | 1,125, 1,249, 1,429, 1,184 |

That shows no cost, but the noise is far above the 5% that it may have.

## What is not bounded

With a base fee of 0, whoever has the minimum balance can create an account with each transfer, up to the block's limits. A quota for each fee payer does not help, because the balance can move to a fresh key.

A refused envelope is free, and its calls run until one fails, about 0.1 ms for 8 KiB of them. A batch stops after 16,384 calls, which protects the seal but not other clients' latency.

## Tests

The model test passed at its first run. The simulator's first failures were in my checks: one selected a proof by the hash in place of the leaf, and one expected expiries while two clocks were an hour behind, which stops the chain's time.
Seeds 10,000,000,000 to 10,000,003,999 then passed, with 694 voided preconfirmations and 2,562 rejections.
