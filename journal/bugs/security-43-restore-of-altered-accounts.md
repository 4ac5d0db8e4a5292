# security-43: a restore accepted altered accounts under a real seal

**Found by** a model testing the operator's tools.

**Symptom.** An account was added to the storage's snapshot. The restored producer served its balance and sequenced its payment, and both peers crashed on that block.

**Cause.** The peers confirm only a block's hash, and later state roots follow from the changes alone. Nothing compared the loaded accounts with the root.

**Fix.** A restore, from the storage or from a file, loads the snapshot, computes its root, and verifies its configuration changes from the genesis.

**Tests.** `TestRestoreTakesNoForgedStateFromTheStorage`, `TestRestoreRefusesABackupWithAlteredAccounts`.

**Cost.** A restore needs the memory of a ledger, and hashes every account.

**Second fix.** The state root covers neither the rejection notices of a snapshot nor the length of its list of changes. The first guess was that this needs a new block format. But the uploader can sign the SHA-256 of the whole snapshot, and a seal names its protocol version. So an unsigned snapshot is refused if its block has version 3, which no release without that signature can run. The scrub replaces an unsigned one. `verify --history-url` now also compares the stored snapshots' accounts, seals and changes with its replay. See `TestRestoreTakesNoForgedNoticeFromTheStorage`, `TestUnsignedSnapshotIsReplacedByASignedOne` and `TestSnapshotMustHaveTheSealAndAllChangesOfTheChain`.

**What remains.** Before version 3 is active, an unsigned snapshot may be df36867a's, and has to be accepted: `TestKnownIssueForgedNoticeIsRestoredBeforeProtocolVersion3`. The same holds later for a state from before the activation, if the signed ones are deleted ([loss-76](loss-76-activation-discards-unsigned-snapshots.md)), and for the notices of a backup file and of the opening balances, which have no signature.
