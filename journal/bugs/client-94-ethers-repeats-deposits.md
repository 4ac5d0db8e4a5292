# client-94: default ethers delivered each deposit up to four times

**Found by** a model testing the libraries that users have. **Fixed.**

**Symptom.** `contract.on("Transfer")` credited 3,000 units for 1,200.

**Cause.** The node refused `eth_newFilter`, so ethers fell back to `eth_getLogs`. That fallback starts one query for each new block, all from the same `fromBlock`, and its default interval of 4 s has four blocks. The tests polled every 100 ms, so they never had two.

**Options.** ethers sends nothing but the filter's ID, so the position must be on the server, and consecutive polls reach different gateways.

| Option | Verdict |
| --- | --- |
| Recognize the overlapping queries of one batch, and answer each with its new logs only | Wrong answers to `eth_getLogs`. |
| Keep the position on one gateway, with sticky balancers | It needs new balancer files, and each restart of a gateway loses or repeats logs. viem, whose fallback is correct, would get worse. |
| Keep the position on the producers | Built. |

**Fix.** The ID holds the filter object. The producers hold a cursor for each filter in memory, which a gateway reads and writes at a quorum. Serving filters moves viem onto them too, so the ways to lose a poll's logs were closed:

- A retry by a balancer or a light gateway has the tag of its first attempt, and gets the same blocks.
- A node that resumes from a pause advances no cursor for a client that has closed its connection.
- Without a retrying balancer, the client's own node confirms the logs to the producers as it writes them, and the next poll repeats unconfirmed ones. The first version lacked this: with 15 ms to the producers and nine kills and pauses, one of 40 listeners, viem at a light gateway, lost 3 of 245 deposits. The second needed the confirmation behind balancers too, where one listener of 80 then got 2 deposits twice.
- The result has its room in the response budget before the cursor advances, and is sent even if that write fails.
- `eth_newFilter` succeeds without a quorum, and `eth_uninstallFilter` reports a failure as `false`, because ethers never repeats the first and crashes on an error of the second.

**Limits.** An answer that is lost after a node has written it loses its logs, as on any Ethereum node, unless a balancer retries. Without one, a node that fails in that moment cannot confirm, so the logs come twice. A filter ends when all producers that hold it restart between two polls.

**Tests.** `TestDefaultListenersGetEachDepositOnce` runs both libraries with their defaults behind nginx, HAProxy and a plain proxy, and fails without the filter methods. `TestFilterDeliversEachLogOnceOnAnyNode`, `TestFilterLosesNoLogToAFailure`, `TestAbandonedPollLosesNoLog` and `TestFilterCursorIsTheNewestOfAQuorumThatHasOne` cover the parts.

**Cost.** Each poll makes two small requests to every producer, or three with logs, and needs a quorum. A producer holds up to about 40 MB of cursors. Until a majority of the producers is upgraded, `eth_newFilter` gives -32601 as before.

**Later.** A tester found five faults in this design, client-120 to client-124. Their files say what has changed: the cursors are on disk, every poll needs the confirmation, and a failed write refuses the poll.
