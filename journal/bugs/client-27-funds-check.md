# client-27: payouts were signed without the funds

**Found by:** A model testing the clients. It had been a lead.

**Cause.** The check counted a payout as spent if another payment had taken its nonce, and was skipped if every payout had once been signed.

**Fix.** A run resolves the used nonces first, and checks the funds whenever a payout needs a signature.

**Test.** `TestFundsMustCoverPayoutsWhoseNonceWasTaken`, `TestReplacementsAreNotSignedWithoutFunds`.

**Cost.** Such a run pays nothing until the funds cover all of it.
