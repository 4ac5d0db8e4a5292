# api-17: a listing that starts at a tag skips payments

**Found by** a model testing clients. A merchant repeated `fromBlock: "finalized"` beside its cursor, as the documents say, and got two of six payments.

**Cause.** Each page resolved the tag again, and started at the later of that block and the cursor.

**Fix.** A cursor replaces a tag. In descending order the first page's range is exactly one block, so the cursor's block is also the start of the range.

**Test.** `TestCursorOutranksATagThatHasMoved`. **Cost:** none.
