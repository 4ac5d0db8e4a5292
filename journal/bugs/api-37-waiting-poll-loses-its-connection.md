# api-37: a full port closed the connection of a delayed poll

**Found by** a review of the priority of polls by a model that had not written it. No release had the bug.

**Cause.** A poll that waited for its turn returned its client's share, so that payments could use it. That also marked its connection as idle, twice per request and for up to 500 ms each.
At `max_connections`, at the limit of open files, or from 16,384 idle connections, each new connection closes an idle one. It could take the poll's, although thousands had no request.
ethers reports a receipt poll without a response as the failure of its payment. After the wait, the poll could also be refused for the share that it had returned.

| Option | Why not, or why |
| --- | --- |
| Never return the share | A load balancer's waiting polls would get its payments refused. |
| Evict a waiting poll only if no connection is idle | In a flood of polls, the only idle connections are new ones whose payment has not been read yet. |
| **Return the share only while all requests in progress exceed half of it** | Waiting polls hold at most that half. By default it is 21,875 requests, or an eighth of the port's open files. |

**Tests.** `TestWaitingPollKeepsItsConnectionAtAFullPort` got an EOF at both limits before. `TestWaitingPollsLeaveHalfOfTheirClientsShareToPayments` replaces a test that required the share to be returned always.

**With real processes,** a gateway at 40% of its CPU time with `max_connections = 2000` got 600 polling connections and a stream of idle ones for 15 s. 723 and 1,674 polls lost their connection before, and 88 and 43 after.
A request can still meet the close of a connection that was idle when it was sent. The 24 stock clients beside them reported no failure in any run.
