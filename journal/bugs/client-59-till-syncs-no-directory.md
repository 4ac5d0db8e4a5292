# client-59: the till could forget a released sale after a power loss

**Found by** a model testing clients, from the code. No power loss was staged.

**Cause.** The till marked a sale with a file that it synced and renamed, but did not sync the directory. After a power loss, the same payment could release the goods and be booked again.

**Fix.** The till syncs the directory before it reports a sale, and after it stores key changes. A lost cursor only repeats events. The payout journal already synced its directory.

**Test.** `TestTillBooksOnlyWhatAFinalityProofShows` requires that order, and failed without the sync. **Cost:** two more syncs per sale.
