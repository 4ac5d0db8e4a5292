# security-43: a restore accepted altered accounts under a real seal

**Found by** a model testing the operator's tools.

**Symptom.** An account was added to the storage's snapshot. The restored producer served its balance and sequenced its payment, and both peers crashed on that block.

**Cause.** The peers confirm only a block's hash, and later state roots follow from the changes alone. Nothing compared the loaded accounts with the root.

**Fix.** A restore, from the storage or from a file, loads the snapshot, computes its root, and verifies its configuration changes from the genesis.

**Tests.** `TestRestoreTakesNoForgedStateFromTheStorage`, `TestRestoreRefusesABackupWithAlteredAccounts`.

**Cost.** A restore needs the memory of a ledger, and hashes every account.

**What remains.** The state root covers neither the rejection notices of a snapshot nor the length of its list of changes. That needs a new block format. `verify --history-url` does not read the later snapshots.
