# crash-40: a wrong final position stopped or hung a node

**Found by** `FuzzNoMessageTripsAnAssertion`, which corrupts fields of the producers' statuses. Producers are assumed not to lie, so this needs a bug or faulty memory in one. It would then have spread to the other nodes.

| A peer reports as final | Effect |
| --- | --- |
| An entry that is no seal | A producer dereferenced its missing seal while it built a finality certificate. |
| The same | A gateway finalized half a block, and then indexed outside its view. |
| The block number 2^64 − 1 | A producer's loop over the certificates up to that number never ended. |

**Fix.** The rotation, the finality certificates and the replica take only a seal as final, and the loop counts the previous block. No release had the first and the third.

**Tests.** The fuzzer failed for each before its fix. The lie still does harm: a node that believes in a final block which does not exist waits for it.
