# Object storage

## Problem

At 3,000 payments/s the history takes 19 TB a year on each producer. Without a retention the disks fill together. With one, old records are gone, and its pruned index still grows by 8 GB a day.

## Options

| Question | Options | Choice |
| --- | --- | --- |
| The unit of upload | The local segments; groups of blocks; one block | **One block.** A local segment can take 17 minutes to fill, and producers cut theirs at different blocks, so readers would need a catalog. With one block the key follows from the number, any producer can write it, and a read verifies one whole object. It costs 31 million objects a year. |
| Who uploads | The leader; all; turns | **Turns,** with a stand-in after 5 s. The leader is the busiest node, and three uploads triple the traffic. |
| When to read back | After the upload; before the deletion | **Before the deletion, by every producer,** and after 30 s by the one whose turn it was. Only the first protects a copy that has decayed since its upload, and only the second finds a bad storage early. |
| The index | One shared; one per producer | **One per producer.** A shared one needs a lease for merges, or file boundaries that ignore sizes. Three take about as much space as the blocks. |
| The library | `gocloud.dev/blob`; the AWS SDK; `minio-go` | **`minio-go`,** and a directory on the project's own durable writes. It is one module, and needs no metadata service. |

Local lookups did not change. They answer "pruned", and the request is then repeated under a budget of its own, so a slow storage holds no slot of the local lookups.

## What a signature does not show

After a recovery that lost blocks, the storage holds validly signed blocks and index files of the replaced chain. So an object of an earlier generation is served only if the index has its hash,
indexing follows the hash links backward from a stored block, and a start drops each index file whose last block is not the chain's. [loss-54](bugs/loss-54-objects-of-a-replaced-chain.md) and [security-31](bugs/security-31-storage-block-that-is-not-final.md) closed the gaps in that.

## Wrong guesses

- A replaced producer without a retention first counted as ready while the storage was down: no peer offered the expired blocks, so they looked lost everywhere. A test found it. Blocks now count as obtainable until the storage has said that it lacks them.
- The local lookup answered "not indexed yet" for good if a block was still on disk while its index had moved.
- `minio-go` ends a canceled listing without an error, and takes `io.ErrUnexpectedEOF` from a source for its end. The bucket guards against both.

## Left open

A bounded disk cannot hold a filter of all payments, so [crash-49](bugs.md) added filters for as many as fit. [A later entry](storage-deletions.md) has the scrub, and what each deletion rests on.
