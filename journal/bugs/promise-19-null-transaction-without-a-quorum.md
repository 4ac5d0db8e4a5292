# promise-19: a null transaction from a producer without a quorum

**Found by** a model testing the core.

**Symptom.** Around a cut of the leader, `eth_getTransactionByHash` there was null for a payment that another node had preconfirmed or shown as final.

**Cause.** Only `unknown` needed a quorum. A record that was `accepted` or `void` and had no bytes became null unchecked.

**Fix.** With [promise-3](promise-3-null-transaction.md), a holder returns the bytes, also the node's own producer. A null transaction now needs the evidence of `unknown` whatever the status is, unless the payment is rejected. The first version still gave null for a void payment without bytes.

**Tests.** `TestResolveStatus`. The simulator judges every null transaction as it does `unknown`.

**Cost.** A void payment whose bytes are out of reach gives -32005.
