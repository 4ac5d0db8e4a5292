# client-5: a refusal overrode an attempt that later executed

**Found by:** A model testing the clients, in a partition: the second gateway answered with a nonce gap.

**Cause.** `SendAndWait` forgot its earlier attempts. `Wallet` had the same mistake in two places: it believed `nonce too low`, and its own cancellation, before either was final.

**Fix.** After an attempt that may have been forwarded, both report a refusal only if a [view](client-1-payouts-frozen-gateway.md) shows the payment as rejected, or its nonce as finally used by another. A failed dial, -32005 and an oversized request are not such attempts.

**Test.** `TestRefusalDoesNotOverrideAnOpenAttempt`, `TestRefusalAfterAnOpenAttemptIsReportedOnceTheNonceIsFinallyLost`, and the two `TestWalletReports...` tests.

**Cost.** Such a refusal takes a block or two. If nothing cancels the bytes, `SendAndWait` gives `ErrOutcomeUnknown` after 35 s.
