# promise-66: returning producers could not rejoin a solo chain on slow links

**Fixed.** Found by a model testing limited links: after 25 s with two producers down, there were three solo chains for over a minute.

**Cause.** A fetch was repeated at a constant timeout, and every copy was answered with up to 7 MiB. The statuses waited behind those results. Fetches from the log and from every gateway, and the reads of all gateways, filled the returning producers' incoming links as well.

**Fix.** Step B of the [flow control](../flow-control.md). Gateways and brokers use the same fetcher.

**Test.** `TestSoloChainMergesAtTheRateOfItsLink` fails on df36867a with the simulator's new links. `TestFetcherRepeatsARequestOnlyOnceAnEchoProvesItLost` covers the rule. On real processes finality is steady 2.1 s after the return.

**Cost.** A request that is really lost is repeated after the next echo, or after 1 s between brokers.
