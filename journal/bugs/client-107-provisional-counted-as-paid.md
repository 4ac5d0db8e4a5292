# client-107: a provisional receipt counted as paid

**Found by** a model testing the Go SDK at `/provisional`.

**Symptom.** `SendEnvelope` set `IsPaid` for a payment that was later rejected.

**Cause.** The SDKs did not check a receipt's `confirmation`.

**Fix, tests and cost:** see [client-91](client-91-declined-payment-executes.md).
