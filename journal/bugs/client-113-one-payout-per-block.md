# client-113: rejected payouts were paid one in each block

**Found by** a model testing payrolls with a void.

**Symptom.** After a mass rejection, `RunPayouts` paid 28 of 200 rows in 30 s.

**Cause.** Each round signed only one rejected payout again, and waited for a final block.

**Fix, tests and cost:** see [client-98](client-98-refused-receiver-blocks-payouts.md).
