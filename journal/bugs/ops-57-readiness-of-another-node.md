# ops-57: on a shared host, a dead node was reported ready

**Found by** a model deploying brokers on the producers' machines. It is fixed.

**Cause.** `deploy/functions.sh` asked port 7601 of every host, and did not check who answered.

**Fix.** It takes the ports from the node's `node.toml`, also for `list_urls`, and refuses an answer from a node with another name.
The functions also assumed the defaults of `service`, and would have restarted another path's old program with success. They now refuse such a unit.

**Test.** `TestNodesOfOneHostAreAskedOnTheirOwnPorts`.
