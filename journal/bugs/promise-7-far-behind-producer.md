# promise-7: a producer that was far behind accepted a double spend

**Found by** a model testing producers.

**Symptom.** Behind links with a round trip of 1.4 s, a producer sealed alone on a chain that was 30 blocks old, and returned the hash of a payment whose nonce was long used.

**Cause.** Its own seal counted as acceptance. It cannot tell slow peers from dead ones, so it must seal.

**Fix, tests and cost.** Those of [loss-9](loss-9-accepted-on-two-disks.md). It now refuses on the default path. At `/provisional` the payment can still get a provisional receipt, which promises nothing.
