# crash-28: a large filter silences other merchants

**Found by** a model testing limits. One connection with 1,000,000 addresses left and joined the live feed repeatedly, and another merchant got no heartbeat for up to 2.3 s.

**Cause.** Leaving and joining rewrote the index for every address, under the feed's mutex.

**Fix.** A subscriber that leaves stays in the index. A lookup that finds it there removes that one address, and joining restores only those. A flag alone would have made each lookup pass all subscribers that have left. The first insertion and the last removal release the mutex after each 1,024 addresses.

**Tests.** `TestLeavingAndJoiningTouchOnlyTheAddressesThatWerePaid`, `TestLargeFilterIsIndexedWholeAndRemovedWhole`.

**Cost.** A subscription that is catching up keeps its entries in the index. `max_addresses` bounds them.
