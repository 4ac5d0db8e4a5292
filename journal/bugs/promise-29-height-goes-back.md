# promise-29: `eth_blockNumber` went back on one producer

**Found by** a model checking a record against the promises.

**Symptom.** A producer with a full archive volume started from a snapshot that it could not store. All nodes crashed, and it started first. Its height fell from 32 to 5, and a pending nonce at `/provisional` from 156 to 0.
In another run, a producer that was catching up answered 1111 at a final height of 1986.

**Cause.** Without a quorum, `eth_blockNumber` and the reads at `/provisional` take the view that the node holds, even if the node knows that it is old.

**Fix.** Without a quorum, that call on `/`, the tags `finalized` and `pending`, and the absence of a block give -32005 while the view is below the final height in the producer's entry store, or over 4 blocks below a known final one. In the first case so does a payment that is not final or rejected.
Solo blocks and void marks stay visible. A first fix missed `finalized` and the payments, and caused [promise-31](promise-31-lagging-survivor-hides-voids.md).
Refusing at any known gap was rejected: a survivor can hear of the last final block just as its peers stop, and ethers would then throw for earlier payments, which is client-8.

**Test.** `TestSoloNodeThatLacksFinalBlocksServesNoOlderHead` in `internal/node`, which failed without the fix. `TestSoloNodeThatRestartedFromAnOlderStateDeniesNoPayment` fails if `GetPayment` omits its check. The finder's script now gets -32005.

**Cost.** Such a node answers those calls only once it has caught up.
