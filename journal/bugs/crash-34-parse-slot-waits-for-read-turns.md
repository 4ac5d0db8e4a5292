# crash-34: a flood of reads held every parse slot, and longer payments starved

**Found by** a model testing the fix of [crash-32](crash-32-large-messages-and-refused-payments.md), which caused it. No release had it.

**Cause.** A long batch kept its slot while it waited for each of its 16 turns. A payment with a memo of 20 KB then took 12 s.

**Fix.** The slot is released before the first turn. The rest of that message is paced by its turns.

**Test.** `TestParseSlotIsReleasedBeforeATurn` in `internal/api/jsonrpc` failed without the fix. **Cost:** none.
