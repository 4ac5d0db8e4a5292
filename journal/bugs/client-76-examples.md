# client-76: the payroll dropped memos, and the tills sold for 0

**Found by** a model using the examples.

**Causes.** `payoutcsv.Read` ignored every column but two. Both tills checked the receiver of a payment, and not its value.

**Fixes.** A `memo` column becomes the payment's memo, and text that is not UTF-8 is refused. Both tills have a price, and keep the goods below it. The Go till still books the money.

**Tests.** `TestMemoColumnBecomesTheMemo`, `TestTillKeepsTheGoodsForAPaymentBelowThePrice` and `TestDocumentedTillReleasesEachSaleOnceAcrossARestart` failed without the fixes.

**Cost.** A journal that was started from a file with a `memo` column has payments without memos, so it gives `ErrJournalMismatch` until the column is renamed. That error now shows the signed memo.

## HTTP status 401 was retried until the timeout

The SDKs took it for a failure of one gateway. A call or a stream now ends once every gateway has refused it, and one has refused a renewed token. One refusal is not enough, because a gateway may only lack a new key. A browser hides the status of a handshake, so there an HTTP request finds it.
The tests are `TestStatus401EndsACall` and the last two of `typescript/test/follow.test.ts`.
