# promise-6: a survivor that is n blocks behind voids n seconds late

**Found by** a model reading the documents, which stated it as a limit.

**Cause.** Marks existed only in headers, and the survivor seals one height a second.

**Fix.** A solo producer marks every later block from index 0, so that much is known now. While a view's head is solo, `zanzibar_getVoids` answers a range that starts past the head with one provisional mark at its start. A range that includes the head already has the head's mark, which covers all later positions.

Sealing quickly up to the promised height was the alternative. With the log down the survivor does not know that height, and after a long absence it would write thousands of blocks that can never become final.

**Test.** `TestSoloChainVoidsABlockPastItsHead`. `TestOneProducerLeft` expected no mark past the head, and now expects this one. **Cost:** none.
