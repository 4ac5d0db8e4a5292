# crash-36: a lookup by hash searches every index file

**Open.** Found by a model's stress test. Merging stops at files of about 1.15 GiB, and no file has a filter. It counted 414 files after 30 days at 3,000 payments/s and 4,922 after a year, which leaves about 15 lookups a second.

The fix belongs to the redesign of the history. `TestLookupReadsFewPagesAfterAMonth` applies the real `chooseMerge` to a month of flushes, finds 468 files, and is expected to fail.
