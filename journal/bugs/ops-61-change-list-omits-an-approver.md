# ops-61: `change list` named two of three approvers

**Found by** a model reading the command. It is fixed.

**Cause.** The text had two placeholders, from the time when every chain had three producers. `--json` was complete.

**Test.** `TestChangeListNamesEveryApprover`.
