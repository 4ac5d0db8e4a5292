# api-49: a redacted refusal of a sponsor's signature read as permanent

**Found by** a model testing stock clients. **Fixed.**

**Symptom.** On a private chain the message was just `invalid envelope`, which tells the payer to sign again. The same intent then executed with a valid sponsor.

**Cause.** The redaction cuts at the first colon, and the part that marks this refusal as temporary follows it.

**Fix.** That message stays whole. It names no account.

**Test.** `TestRedactedRefusalStaysTemporary` takes the list from docs/outcomes.md, and fails without the fix. **Cost:** none.
