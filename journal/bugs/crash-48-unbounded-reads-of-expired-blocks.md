# crash-48: reads of expired blocks had no bound on their CPU time

**Fixed.** In [the long run](../soak.md), 200 old receipts a second gave the sealer steps of 522 ms, which threatens I1.

**Cause.** Each such read downloads and verifies a whole block. Only the number of reads in progress had a bound.

**Fix.** The pacer of a15df2f8 is back, now that [a listing ends early](api-39-listing-outlasts-the-timeout.md). A producer reads 128 MiB/s of expired blocks for lookups, and refuses a read that would wait over 250 ms.
On an idle chain it cut a producer from 1.5 to 0.6 cores, and its served reads from 120 to 65 a second. The collapsed run was not repeated with it.

**What remains.** The rate does not depend on the number of cores. A block's size is known only after its read, so a burst after small blocks can exceed the rate once.

**Tests.** `TestPacerBoundsTheBytesOfManyReaders`, `TestPacerRefusesNoPageOfASingleReader`, `TestLookupsOfExpiredBlocksArePaced`.
