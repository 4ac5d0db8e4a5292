# client-109: concurrent payments with a long validity got expiring nonces

**Found by** a model testing the TypeScript package.

**Symptom.** Concurrent payments with a `validBefore` over 300 s ahead all ended in `OutcomeUnknownError`.

**Cause.** Tempo's hook gives concurrent envelopes an expiring nonce, whatever their validity.

**Fix, tests and cost:** see [client-97](client-97-nonce-manager-gap.md).
