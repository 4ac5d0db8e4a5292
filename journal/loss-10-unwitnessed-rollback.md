# loss-10: a rolled-back disk votes after one answer

**Found by** a model testing producers. One producer was down while the other two finalized a payment. Then one of those stopped and the other started from an older copy of its disk. It and the first finalized another block at that height, and the nonce was spent again.

**Cause.** `stepRecovery` took one peer's answer as enough unless somebody showed a lost vote. A peer that was down has seen none.

**Fix.** One answer now suffices only for a disk that is proven current (`rotation/votenote.go`). A voter stores its promised epoch and tip in `/dev/shm`, before each write and again before the write's votes leave. `zanzibar confirm-disk` is the operator's substitute after a reboot.

Designs that were dropped before any code:

- A note with the entry store's record number, accepted if the disk has at least that many records. A rolled-back producer keeps writing while it waits, and would pass that number. Votes do not change before the recovery ends, so the note holds votes.
- Accepting a disk that is at least as new as the note. A note that a run could not update (another user, an older program, another container) would then prove every later copy. So only equality counts, which needs the second value for a write in progress.
- Setting the recovery flag when the disk is behind the note. Three copies started on one machine would then all wait for an operator, although both answers are enough. That was wrong: see [loss-23](loss-23-known-old-disks.md).

The first note after a recovery must not name the previous disk contents, which may be the old ones. `TestRollbackStaysUnprovenUntilItsRecoveryIsDurable` covers that.

**Tests.** `TestUnwitnessedRollbackDoesNotVote` (with a log that was down during the lost writes), the mutation "one answer suffices for a disk that is not proven current", `TestKilledProducerRejoinsUnattendedWhileAPeerIsDown`, and `TestRestartWhileAProducerIsDown` on real processes. The simulator no longer sets the recovery flag on an unwitnessed rollback (test-2).

**Cost.** While one producer is down, a reboot of another leaves blocks provisional until the first returns or an operator acts. Each write adds two small writes to a memory file. The note is a new format, version 1.

**What remains.** A machine that keeps its memory while its identity votes elsewhere has a note that matches its old disk. No local evidence can show that. The procedure for a replacement requires the old machine to stay off.

`TestReplacedMachineWithItsVoteNoteDoesNotVote` reproduces that in the simulator, and is expected to fail. No fix exists that keeps restarts unattended: the returning machine and its one peer have the same
disks, notes and messages as after a plain restart with the third producer down, because every witness of the replacement's last votes is down. A note that expires would only turn this into a
race with the replacement, and would not stop a replaced process that never exited. Requiring both answers at every start closes the restart case, and stops finality at each crash while a peer is down.
