# api-7: a valid `/provisional` cursor gets `chain replaced`

**Found by** a model checking a record against the promises. A stream began at the newest solo block, and resumed after two producers returned with a shorter chain.

**Cause.** Every cursor counted as a claim that the block before its own is final. A stream from `fromBlock` makes no such claim until it has an anchor, so the check of the height saw a restore where there was none.

**Fix.** A current cursor without an anchor resumes like `fromBlock`. One of version 1, which never has an anchor, is still checked by its height.

**Test.** `TestCursorWithoutAFinalBlockResumesOnAShorterChain`.

**Cost.** None.
