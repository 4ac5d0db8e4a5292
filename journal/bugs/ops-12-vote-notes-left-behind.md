# ops-12: devnets and tests left vote notes in /dev/shm

**Found by** a model reviewing the fix of [loss-10](loss-10-unwitnessed-rollback.md). Each devnet and each test with real producers left three files, of one page each, until the next reboot.

**Cause.** A note must outlive its process, and nothing runs when a user deletes a devnet's directory.

**Fix.** A devnet writes the path of its directory beside its notes. Each `devnet up` removes the notes of the stopped devnets whose directory is gone. Tests remove their own at their end.

**Wrong guess.** A producer cannot do this for a deployment. A data directory that is missing may only be unmounted, and the note is what exposes an old copy of it.

**Test.** `TestVoteNotesLastAsLongAsTheDirectoryOfTheirDevnet`.

**Cost.** The notes of a deleted devnet stay until the next devnet starts.
