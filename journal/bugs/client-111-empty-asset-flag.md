# client-111: an empty --asset paid the native asset

**Found by** a model testing the command line with bad input.

**Symptom.** `zanzibar send --asset ""` paid the native asset, and exited with 0.

**Cause.** The flag took an empty value for an absent one.

**Fix, tests and cost:** see [client-95](client-95-ignored-asset.md).
