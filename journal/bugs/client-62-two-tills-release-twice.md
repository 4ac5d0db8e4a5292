# client-62: two copies of the till released nearly every sale twice

**Found by** a model testing the clients: 18 of 20 sales. d2651fa has it too.

**Cause.** The till checked for a sale's file and then wrote it, with no lock.

**Fix.** It locks its directory of sales, as a payout run locks its journal. A second copy exits.

**Test.** `TestSecondTillWithTheSameSalesIsRefused` in `examples/till` failed without the fix, and the finder's script passes. **Cost:** none.
