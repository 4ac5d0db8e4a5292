# api-28: options beside `requireFinalBlock` are dropped

**Found by** a model testing limits. `eth_getBalance` with `{"requireFinalBlock": ..., "blockNumber": ...}` gave the latest balance, and a subscription ignored `fromBlock`.

**Cause.** `cutCondition` removed the whole last parameter if its first key matched. A condition with a misspelled `timestamp` also passed on every node that had pruned the block.

**Fix.** An object with the condition and any other member gives -32602, in either order. Leaving that object to the handler was not enough, because some handlers ignore their parameters. The condition needs all three keys, once each and in their exact case. Other keys stay permitted in it, so a whole header is still a condition.

**Tests.** `TestMalformedConditionIsRefused`, `FuzzCutCondition`.

**Cost.** None.
