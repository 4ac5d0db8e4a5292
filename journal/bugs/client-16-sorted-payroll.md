# client-16: a sorted payroll could not resume

**Found by:** A model testing the clients, with two rows for one address.

**Cause.** The IDs `address` and `address#2` follow the order of the rows, and the journal matched by ID.

**Fix.** Payouts whose ID is only their receiver and a counter are matched by receiver, amount and memo.

**What failed.** Putting the amount into the ID was rejected, because stored journals would no longer match.

**Test.** `TestSortedRowsOfOneAddressResume`, on a journal of d2651fa.

**Cost.** None.
