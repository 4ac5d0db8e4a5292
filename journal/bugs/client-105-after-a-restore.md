# client-105: two wrong answers after a restore

**Found by** a model reading the manual, which admitted both.

## A false ErrChainReplaced

**Cause.** A client remembered evicted final payments only in a Bloom filter, so after a million statuses 1 in 500 other hashes matched.

**Fix.** It keeps a seeded 64-bit fingerprint of at least its last 3 million. Exact memory of all would grow without bound, so older ones still go to a filter. That counts only once a restore has removed the highest of them, and a match then gives `ErrOutcomeUnknown`, which claims no loss.

**Tests.** `TestRestoreAfterAMillionStatusesAffectsNoOtherHash` and `TestMatchOfTheFilterIsOnlyADoubt`.

**Cost.** Memory for up to 6 million fingerprints, and a filter of 8 MiB, in a client that has seen that many.

## One webhook ID for different transfers

**Cause.** The ID named the signed payment. A capture, a release or `moveFrozenFunds` may move other amounts when it executes again, and the receiver dropped that message as a repeat.

**Fix.** The ID of a payment that calls the holds or the authority address ends in a digest of the transfers that the endpoint sees. All other IDs are unchanged. The block that is in progress at the upgrade keeps its old IDs.

**Wrong guess.** The first version read the receiver and the calls from the payment, which a payment of a block does not have. It now decodes the signed bytes.

**Test.** `TestCaptureWithOtherTransfersHasAnotherID`.

**Cost.** Such a payment that the earlier release delivered gets a new ID if a recovery makes it arrive again.
That became [client-116](client-116-webhook-id-changes-with-upgrade.md), so the digest now starts with protocol version 3.
