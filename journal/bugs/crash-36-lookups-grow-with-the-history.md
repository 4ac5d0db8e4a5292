# crash-36: a lookup by hash searches every index file

**Fixed.** Found by a model's stress test. Merging stopped at files of about 1.15 GiB, and a search of one file read about seven pages. It counted 4,922 files after a year at 3,000 payments/s, which left about 15 lookups a second.

A file is now a B-tree of which a search reads one or two pages, and merges keep the pages of one lookup under a budget. See [the history index](../history-index.md#lookups-that-do-not-grow).
`TestLookupReadsFewPagesAtEveryMomentOfYears` replaces the expected failure, which found 468 files after a month.
