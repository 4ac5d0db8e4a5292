# security-38: one client took gigabytes of a node's memory

**Found by** a model testing gateways. **Fixed.**

**Cause.** Only the results of reads passed the response budget. Every other path had to charge it by hand, and five did not.

| Path | Before | After | Fix |
| --- | --- | --- | --- |
| Unread `logs` subscriptions | +4,596 MiB | +172 MiB | `Subscription.send` charges every notification. The subscriptions of a connection take turns, and wait for its backlog first. |
| Unread subscriptions on a light gateway | 2,284 MiB | 497 MiB | A relay reads a message only in that turn, and charges its buffer as that grows. |
| Filters of subscriptions | +2,532 MiB | +529 MiB | `Call.Subscribe` charges the parameters to a budget of its own. |
| `eth_getLogs` over large payments | +3,526 MiB | +328 MiB | It encodes each page at once, and reserves its result as that grows. |
| Unread receipts of resends | not measured | not measured | `Call.finish` charges the result of a payment too. A refusal gives -32002, never "not taken". |

The figures are from one run of each reproduction, on three cores.

**Design.** A notification is charged unless its handler calls a method that says it is shared, as headers and `sequence` events are. Past the budget it closes its connection. Each connection always gets 64 KiB, so a reader that keeps up, or a plain receipt, is never lost to the backlog of others. The reader API's copies of an envelope's event, live and in a catch-up, now count too, and no copy is made for a reader that is about to leave the feed.

A live `payments` reader with a backlog continues as a catch-up once a quarter of the budget is in use, so that a burst closes no connection (`TestLiveReaderContinuesAsACatchUpBeforeTheResponseBudgetEnds`). On the link of a light gateway, large requests now get half of the replica's budget, and one client 7/8 (`TestLargeCallsAndOneClientLeaveRoomOnALink`).

**Rejected.** Charging shared payloads for each reader would count one block of a thousand `sequence` readers as gigabytes. Counting a large filter as many subscriptions would have changed that limit and its metric.

**Tests.** `TestNoMethodKeepsUnreadResultsOutsideTheBudgets` fails for a method that it does not list, and measures the heap for each. `TestUnreadLogsSubscriptionsStayWithinTheBudgets`, `TestFiltersOfSubscriptionsStayWithinABudget`, `TestQueryOfLogsKeepsNoPayment`, `TestLightGatewayRelaysOneMessageOfAConnectionAtATime`, `TestCopiesOfAnEventCountAgainstTheResponseBudget` and `TestReceiptPastTheBudgetDoesNotReadAsARefusal` cover the other paths. All failed first.

**Cost.** Six atomic additions for each notification, and for each receipt above the free size.
