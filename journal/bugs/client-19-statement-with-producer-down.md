# client-19: a statement failed with a retention and one producer down

**Found by** a model testing public bug reports.

**Symptom.** `zanzibar statement` of retained blocks failed after 30 s.

**Cause.** It probes older blocks, to rule out fee income and to find a date, and expected "pruned". With a producer down the gateways answer -32005, since that producer may retain them.

**Fix.** Those probes time out after 1 s, and the statement goes on without them. A date search still stands only if it has read the blocks on both sides of its result, and is repeated with the full timeout otherwise.

**Test.** `TestRetainedRangeNeedsNoAnswerAboutPrunedBlocks` in `internal/tools/statement`.

**Cost.** One second for each probe of a pruned block, while a producer is down.
