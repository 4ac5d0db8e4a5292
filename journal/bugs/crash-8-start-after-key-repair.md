# crash-8: a producer could not start after a second change had repaired its key

**Found by** a model testing key changes. Every start failed for the key of the first change, which the producer never got.

**Cause.** The start checked the keys of the blocks after its own ledger, although the chain had long passed them.

**Fix.** A producer that lacks such a key restarts once within its process, downloads its peers' blocks, and checks again. So does a running one that catches up into those blocks.
Letting it follow without signing was refused: its watchdog must be able to seal at any time.

**Test.** `TestNodesThatLackAKey`.

**Cost.** A start that really lacks its key fails later, by a second load of the state and up to 5 s of waiting for a peer.
