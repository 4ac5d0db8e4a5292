# client-64: the till of the TypeScript page released its last sales again at each resume

**Found by** a model testing the clients.

**Cause.** It kept its sales in memory, and printed the cursor of the preconfirmation, which the final event follows.

**Fix.** It stores each hash and each cursor in files.

**Test.** `TestDocumentedTillReleasesEachSaleOnceAcrossARestart` in `test/typescript` runs the page's code, as the finder's script did. It failed when the hashes were not stored. **Cost:** none.
