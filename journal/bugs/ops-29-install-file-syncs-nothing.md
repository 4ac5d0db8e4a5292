# ops-29: `install_file` synced nothing

**Found by** a model testing the procedures, from the code. No power loss was staged.

**Cause.** It renamed a file that was not on the disk yet. A power loss could bring back the old `ca.crt`, without its revocations, or leave an empty signing key.

**Fix.** It syncs the file, and after the rename its directory. `install_node` and the program's copy stay as they are: a node that loses those does not start, and can be installed again.

**Test.** `TestInstalledFileIsSyncedBeforeAndAfterItsRename` in `test/operations` failed without the fix. **Cost:** none.
