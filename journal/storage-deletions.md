# What is deleted, overwritten or given up because of the object storage

loss-60 and loss-63 to loss-66 were one mistake: an absent object was taken for pruned, and an upload that was checked once for stored for ever. This lists each such decision after those fixes, and what the producer knows when it takes it.

| Decision | Where | What is known |
| --- | --- | --- |
| Delete a local block file | `pruneFiles`, `limitToVerified` | Since this start, each of its blocks was read back whole with every proof of this producer. No later certificate has arrived, and no listing has missed the object. For a block that is locally unreadable, its object is intact. |
| Delete a local index file | `TakeRuns` | Its blocks are verified, and the copy and its signed digests were read back. |
| Create a block's object | `compareAndUpload`, `RestoreBlock` | The key has no object, by the server's condition. |
| Overwrite a block's object | the same | That version was read, and is corrupt, or lacks a proof and is merged into the new one. |
| Overwrite a block of another chain | `keepReplacedBlock` | Its generation is earlier, and a copy is under `replaced/`. With the same or a later generation nothing is overwritten, and nothing local is deleted. |
| Overwrite a snapshot | `PutSnapshot` | It has the same generation and block, and the request has a checksum. |
| Delete a snapshot | `PutSnapshot`, `deleteOldSnapshots` | It was just uploaded and read back corrupt; or a newer one was read back, and one older one stays. The opening balances stay. |
| Delete a stored index file | `IndexStorage.RemoveFiles`, `deleteIfCovered` | Other files cover its blocks; or its own upload has just failed; or it lacks the hash that a verified block of this chain has. One that is unsigned, short, forged or absent is only taken out of use, and comes back if it was in use and reads whole. |
| Delete an unfinished upload | `DeleteAbandonedUploads` | It is a day old. |
| Answer "pruned" | `readStoredBlock`, `checkCovered` | The storage has answered without the object, and this disk has never seen one at any URL. Otherwise the answer is -32005. |
| Copy the condensed index from a peer | `indexStoredBlocks` | The storage has answered, and neither an earlier URL that answers nor a peer has the block. All peers have answered, or enough with a complete history to meet every quorum. The block is indexed again if its object returns. |
| Stop fetching a retained block | `markUnavailable` | Every peer has pruned it, and a listing has succeeded without it. |
| Call a new disk complete | `copyProofs` | Each expired block is indexed or given up as above, and the peers have compared their certificates of those. |
| Skip a snapshot, or end a restore | `ExtractNewest` | The storage has answered, and the object is absent or fails its checks. A failed request ends the command. |
| Forget an earlier URL | `loadRecord` | Four later ones were used, or the record is unreadable. Nothing there is ever deleted. |

## Two chains in one bucket

Chains with different genesis files have different key prefixes, and share nothing. Two clusters with one genesis and the same keys are one chain to the storage. The later generation moves the other's blocks to `replaced/`, and the other then raises `ZanzibarStorageCorrupted` and deletes nothing. Snapshots of a later generation, or far ahead, no longer stop a producer's own uploads.

## Five producers

A replacement on a chain that was pruned before it had a storage needed all four peers, against the manual's three, because only a full set of inventories allowed the copy of the pruned index. `TestReplacementNeedsOnlyThreeOfFourPeersForBlocksPrunedBeforeTheStorage` covers the fix.
