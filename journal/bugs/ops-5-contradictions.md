# ops-5: the documents contradict each other

**Found by** a model listing the promises. The upgrade procedure has its own entry.

| Contradiction | Settled |
| --- | --- |
| Two versions of the messages in the changelog | One version. |
| Upgrade together, or one at a time | A procedure for each case. |
| The fee is fixed, or can change | It can change. |
| `eth_estimateGas` is never refused, or gives -32000 | It is never refused as unavailable. A value above the balance is a verdict, as in go-ethereum, and stock clients rely on it. |
| Every final payment has a proof, or not after two stops | See loss-15. |
| No stock client reports a failure, or error 4 and -32002 | Those two say that the outcome is open. Nothing stronger is possible for a call with a timeout. |
| What a cut-off or solo producer answers to a send (two items) | See loss-9: it accepts nothing. |
| A voided payment is sequenced again, or rejected | Either. A conflicting payment may have taken its nonce or funds. |
| Three events for each payment, or only `final` | Only `final` is certain. Promise 5 forbids a `preconfirmed` event without a fresh log. |
| `pending` has only accepted payments | See promise-16. |
| `accepted` is on one disk or two | Two. See loss-9. |
| A stopping node closes with 1001 or 1013 | 1001 on SIGTERM, 1013 after an error. The reader API's page was wrong. |
| An old disk is allowed, or loses a final block | It is allowed. See loss-10. |
| A failed write ends the node, or is retried | The entry store ends it, unless the disk is full. The archive retries. The runbook now says both. |
| A gateway stores nothing unique, or the only certificate | It stores nothing that the chain needs. |
| A grant can be spent once accepted, or once confirmed | Once confirmed: a void can reorder an accepted grant. |
| A nonce gap waits 2 s, or until the timeout | Until its sender is idle for 2 s, or the timeout. The SDK's comment was wrong. |
| The bench allows 300 ms and 3 s where the guarantees say 250 ms and the end of loading | The guarantees hold. The bench sees a node only from outside, so it adds 50 ms for a fault to take effect, and a fixed time for loading. The simulator checks the exact bounds. |
