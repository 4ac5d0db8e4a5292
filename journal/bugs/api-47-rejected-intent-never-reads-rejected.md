# api-47: the intent ID of a rejected envelope never read `rejected`

**Found by** a model testing voids. **Fixed.**

**Symptom.** After its hash read `rejected`, the intent ID read `accepted` on some nodes and `unknown` on the others.

**Cause.** Batches were indexed by both keys, but notices, voided positions and the producers' unresolved batches only by hash.

**Fix.** `Replica.ResolveKey` turns an intent ID into the hash of its applied, rejected or displaced payment, and the status is that hash's. The ledger keeps the rejected hashes of each intent in place of their count, and the unresolved batches are indexed by intent ID too. All of them obey the scope of [security-37](security-37-status-confirms-a-guessed-intent.md).

**Tests.** `TestHiddenIntentIDHasTheLocalStatusOfAnAbsentHash` and `TestPaymentIsFoundByItsIntentID` fail without those lookups. **Cost:** one more index probe for each status.
