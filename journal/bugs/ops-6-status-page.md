# ops-6: the status page says false things

**Found by** a model using the page in a browser.

| Shown | Cause | Fix | Test |
| --- | --- | --- | --- |
| A restarted gateway that is cut off only "loads its state" | Links of starting nodes were ignored | A gateway dials before it loads, so its links count | `TestLoadingGatewayNamesItsFailedLinks` |
| `unknown` for a payment that a solo producer holds | Any answer with a quorum ended the lookup | `unknown` asks the other nodes too | `TestLookupFindsAPaymentThatOnlyASoloProducerHolds` |
| A green headline while every payment misses 100 ms | The headline ignored latency | It warns above a p99 of 100 ms | `TestSlowConfirmationsAreInTheHeadline` |
| A p99 of 481 ms with a maximum of 272 | Interpolation in a bucket from 250 to 500 ms | Nodes report each second's maximum, which caps the estimate | The same |
| A headline that contradicts the tiles after a kill | Gateways stay fresh for 250 ms | The headline checks that a quorum of each role reports | `TestHeadlineClaimsNoServiceThatTheTilesContradict` |
| An undated old result, and "TypeError: Failed to fetch" | The page kept no time, and printed the browser's error | It shows the time of the answer, and the host that does not answer | `TestStatusPageThroughFaults` |

**Cost.** A lookup of an unknown hash asks every producer and up to 16 gateways.
