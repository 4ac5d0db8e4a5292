# client-84: one user's `verify` broke the proof verifiers of the others

**Found by** a model testing the fix of [security-22](security-22-retired-keys-and-chain-id.md). No release has it.

**Cause.** Online `verify` and `change submit` wrote `changes.json` with mode 0600. Every other user of that genesis then got `permission denied`, also for a genuine proof.

**Fix.** The file gets mode 0644. Ignoring an unreadable list would accept retired keys.

**Test.** `TestVerifyTakesTheChangesBesideTheGenesisAndRemembersThoseOfTheNodes` failed before.
