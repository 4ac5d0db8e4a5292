# promise-52: a low block byte limit starved large envelopes

**Found by** reading, then reproduced. **Fixed.**

**Cause.** A large payment had to end within the first half of a block, unless the block was empty. The leader reserves 192 KiB for any payment with effects, which is more than half of a limit below 384 KiB.
Such a payment was sequenced only as the first of a block, and never while expiries or resumed payments came first.

**Fix.** A large payment may also start in the first quarter of a block, if it fits the whole. Nothing changes from a limit of 768 KiB on. Refusing low limits was no option, because a released genesis may have one.

**Test.** `TestLargePaymentFitsABlockOfTheLeastByteLimit`.
