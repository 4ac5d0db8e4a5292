# api-5: newHeads on a loading gateway sends old headers

**Found by** a model checking a record against the promises.

**Cause.** A subscription started after whatever view the node held, which is the genesis during a load and an old snapshot after it.

**Fix.** A subscription that begins without a fresh view starts at the head of the first fresh one.

**Test.** `TestNewHeadsOfALoadingNodeStartsAtTheHead`. **Cost:** none.
