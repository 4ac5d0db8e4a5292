# client-114: a till released the goods twice for one sponsored payment

**Found by** a model testing the till with a void.

**Symptom.** A sponsored envelope was preconfirmed and voided. A second sponsor signed the same intent, which then executed. The till released for both hashes, and was paid once.

**Cause.** The manual's rule was "deliver once per hash", and one envelope can have several.

**Fix.** The rule is now once per order too. The examples have no orders, so they rely on the fact that only one of those hashes becomes final. The Go till holds an envelope back while one with the same transfers is released and not booked. If the second is final first, it takes over that release. The shorter TypeScript till releases an envelope only once it is final.

**Options that lost.** An intent ID in the events would be unproven, and would let the receiver of one transfer test guesses about the others. The first hash's `executedHash` can lag behind the second's event.

**Test.** `TestEnvelopesWithEqualTransfersAreReleasedOnceForEachFinalOne`. The TypeScript change has none of its own.

**Cost.** Up to a block interval for the second of two equal purchases, and in the TypeScript example for every envelope.
