# client-36: the SDK of d2651fa added untagged payments to a tagged journal

**Found by** a model testing the SDK's fixes, as a lead. The model that fixed it reproduced it with both payroll programs on a devnet.

**Symptom.** This SDK pays a list, and the journal is backed up. The SDK of d2651fa pays an added row with that journal. This SDK then runs the backup, and pays that row again.

**Cause.** A tagged journal kept version 1, so the earlier SDK ran it. Its payments have no tag, and an older copy takes them for another program's.

**Fix.** Every journal is written with version 2, which the earlier SDK refuses before it sends anything. Version 1 is still read.

**Test.** `TestJournalWithATagDoesNotHaveVersion1` in `client`.

**Cost.** A program cannot go back to the earlier SDK with a journal that this one has written.
