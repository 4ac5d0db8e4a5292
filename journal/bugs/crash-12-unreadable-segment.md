# crash-12: a bad sector in an entry segment stopped every start

**Found by** a model checking the code against its libraries' documents.

**Symptom.** EIO from any segment, even an empty spare, ended a starting producer or broker.

**Cause.** Corrupt bytes counted as damage, but a failed read was a fatal error.

**Fix.** After EIO the segment is read page by page, and an unreadable page counts as corrupt. From the newest record on that is always damage, because the page may hold an acknowledged record. The segment is deleted, not recycled.

**Test.** `TestUnreadablePageLosesOnlyItsRecord` in `internal/storage/entrystore`.

**Cost.** A producer with a bad sector in a spare gets the recovery flag, although it may have lost nothing.
