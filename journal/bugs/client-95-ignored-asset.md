# client-95, client-110 and client-111: a missing asset or receiver selected a default

**Found by** models testing payout files, the command line and the TypeScript package with bad input.

**Symptoms.** A payout file's `asset` column was ignored, and so was `--asset ""`: the native asset was paid. An envelope without `to` paid the zero address, a wrong checksum in `calls` was paid, and a transfer beside `calls` was dropped.

**Cause.** The CSV reader skips unknown columns, the flags took an empty value for an absent one, and Tempo's serializer fills in the zero address.

**Fix.** Each is refused with its cause, before anything is signed.

- The reader refuses a row whose column `asset`, `token`, `currency` or the like is not empty, `native` or the zero address. Opening balances had the same mistake, and share that reader.
- `--asset`, `--key-file`, `--sponsor-key-file`, `--genesis` and `--changes` refuse an empty value. `send` prints the asset.
- The TypeScript chain checks each receiver of an envelope. Go's `Wallet`, `SignEnvelope` and `RunPayouts` refuse a zero `To`.

Paying the named asset would be a new feature, with a new journal format.

**Tests.** `TestRowOfAnotherAssetIsRefused`, `TestEmptyVariableSelectsNoDefault`, `TestForgottenReceiverIsNeverPaid`, and "an envelope without a valid receiver is not signed".

**Cost.** A file whose `currency` column names the native asset by its symbol must drop that column.
