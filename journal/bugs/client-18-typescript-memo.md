# client-18: TypeScript events lacked `memo` and `blockTimestamp`

**Found by:** A model testing the clients.

**Cause.** The decoder listed neither field.

**Fix.** It decodes both.

**Test.** "a payment event has its memo, and a final one the time of its block".

**Cost.** None.
