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

## A replaced machine that returns with its note

Its note matches its old disk, so one answer sufficed. This was first given up, with the argument that every witness of the replacement's last votes is down. That overlooked that both peers answered the replacement's recovery.

**Fix.** Such a recovery raises the producer's disk version, and ends only when both peers have stored it (`rotation/diskversion.go`). Every status carries all three versions. A producer that is shown a newer version of itself
gets the recovery flag, and if it is running it withdraws its votes first. A version is at least the promised epoch, so it also rises across "All producers lost". A random identity would not say which of two disks is the newer.

**Tests.** `TestReplacedMachineWithItsVoteNoteDoesNotVote`, `TestRunningVoterThatWasReplacedRecoversAgain`, `TestRecoveryWaitsUntilBothPeersHaveStoredTheDiskVersion`.

**Cost.** A start without a matching note takes two more writes and a round trip. A peer whose disk is full or hung now holds up such a start like a peer that is down.

## What remains

A virtual machine that is rolled back with its memory has the same version, disk and note as after a plain restart. If the only peer that saw its later votes is down, nobody can tell.
Requiring both answers at every start would stop finality at each crash while a peer is down, and would still miss a process that resumes inside the snapshot. `TestMachineThatIsRolledBackWithItsVoteNoteDoesNotVote` is expected to fail.
