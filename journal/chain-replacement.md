# Replacing a chain, and a survivor that is behind

Two findings of the [audit](independent-check.md) at 50,000 payments/s, C1 and C2. A later one, D6, is in [view-lag.md](view-lag.md).

## C1: one step replaced the whole chain

No client saw a block for 2.84 s. The logs showed single steps of 0.66 and 1.52 s in embedded gateways, and of 0.83 s in a sealer that had just started.
Reading the code gave three causes. They were not timed one by one.

| Cause | Options | Chosen |
| --- | --- | --- |
| `MoveTo` applied any number of blocks in one step. | Stop after a number of payments anywhere; stop after each block; stop at the first seal after a number of payments. | The last. A view must end at a seal or a committed entry. One block per step needs no constant, but is quadratic for a day of empty solo blocks. |
| A revert deleted each payment from every generation of the index, added it to a second map, and every later seal scanned that map for 64 blocks. | Spread that over steps; stamp each slot with a revert counter; cut generations. | A revert lowers each generation's end and closes it, which costs nothing per payment. |
| Stored entries were decoded on the event loop, at their first use. | | They are decoded on all cores before the loop starts, and so are fetched entries and downloaded blocks. |

The first design of the cut generations was wrong. A payment that is sequenced again lies in a newer generation, which expires after 4 blocks, while the reverted
one stays for 64. The payment would then have shown as `accepted` although it was final. Keeping all generations for 64 blocks costs about 160 MB at that rate.
Instead, such an answer now counts as incomplete, and the history is asked.

An `open` still applies all that its parent needs in one step, because a leader cannot sequence without that state. A leader could seal empty blocks without it,
but the open block that it inherits is rarely empty. The simulator draws a step of 1 or 100 payments, so most of its seeds take partial steps.

After the change, a devnet at 50,000/s replaced 12 solo blocks with steps of at most 290 ms on that producer, and had a worst gap of 1.45 s. The host's load average was near 80,
so those are upper bounds. That run also showed that two returning producers needed 15 s to copy a growing solo chain, at one MiB per round trip with the
decoding in series. That is why decoding became parallel. Larger results were not tried: they would hold up the statuses on the same link.

## C2: the mark was in the wrong block

A survivor lacked two seals. Its mark was in the block where it went solo, and the newest preconfirmations were two blocks later. It then sealed those heights
with other payments and no mark.

| Option | Verdict |
| --- | --- |
| Read one mark as covering all later blocks | The contract permits it, but a wallet that asks for the marks of its own block gets none, and one old mark would excuse everything. |
| Report marks for solo blocks in the API only | Not signed, and not in the header. |
| **Mark every block that is begun and sealed solo, from index 0** | No format change. One mark per second while a producer is alone. |
| Also lower the first mark to the last committed index | It would cover a cut-off leader whose uncommitted entries the other two replaced. But that chain always loses, so the preconfirmation is honored, and the mark would also cover honored payments after every takeover by a survivor. Not done. |

The block in which a quorum resumes gets no mark, so no new preconfirmation lies under one. `zanzibar check` now requires the mark in the preconfirmation's own block.
