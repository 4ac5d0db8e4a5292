# api-51: the payer of a hold read its capture as a payment to itself

**Found by** a model testing stock clients. **Fixed.**

**Symptom.** On a private chain, the redacted transaction of a capture had the payee as `from`, the payer as `to`, and the whole hold as `value`.

**Cause.** It showed the first native transfer that the reader may see, here the refund from the holds address, under the signer's name.

**Fix.** It shows a value only for a transfer from the signer to the reader, in a payment that does not debit the reader. Otherwise `to` is the address of a log, and `value` is 0.

**Test.** `TestRedactedTransactionShowsOnlyWhatItsSenderPaidTheReader` failed first. **Cost:** none.
