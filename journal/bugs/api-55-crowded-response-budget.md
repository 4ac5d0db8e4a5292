# api-55: a crowded response budget was exceeded, and closed a client that read

**Found by** a model running the tests with the race detector. No release has either part.

**The excess.** Each connection may add one response to a budget that is used up. An unsent response kept its calls, which had grown to 168 bytes each, more than a short result takes. `TestUnreadSmallResponsesAreBounded` then failed in 6 of 6 runs. Near the limit, such a response is now copied, and its calls are dropped. The test passed 10 of 10.

**The closed client.** A `logs` subscription queued all logs of a block at once. Beside stalled connections, that exceeded the share of one that was reading. `TestUnreadLogsSubscriptionsStayWithinTheBudgets` failed in 3 of 18 runs. The subscription now pauses for its client while the budget is crowded, for up to 2 s a block.

**Cost.** One copy of a short batch response while three quarters of the budget are in use. A subscription that reads its block from the history still does not pause.
