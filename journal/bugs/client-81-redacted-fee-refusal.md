# client-81: a redacted refusal lost the base fee

**Found by** a model that read the code of access control. No release had it.

**Symptom.** A send without the sender's token got the leader's refusal for its fee cap only up to the first colon. The Go SDK then did not learn the raised base fee, and the TypeScript package did not see `permanently rejected`.

**Fix.** That refusal stays whole, because it names no account. All others are still cut.

**Test.** `TestRedactedRefusalKeepsWhatTheSDKsRead`.
