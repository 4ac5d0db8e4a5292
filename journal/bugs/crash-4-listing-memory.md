# crash-4: a listing loads 1,001 whole payments for a page of 4 MiB

**Found by** a model stress-testing the API: 48 first pages of a merchant with 120 KiB memos took a producer past 4 GiB.

**Cause.** The byte bound applied only after all payments were loaded, and nothing bounded the listings in progress.

**Fix.** A listing reads and encodes 128 payments at a time, in both orders, and stops when the page is full. 16 listings run at once.

**Tests.** `TestListingLoadsLittleMoreThanItsPage`, `TestPagesOfSeveralRounds`. On real processes the 48 pages took the producer from 202 to 1,039 MiB.

**Cost.** A descending page takes one more lookup for each 128 payments after the first. A listing that has no turn after 5 s gets -32005.
