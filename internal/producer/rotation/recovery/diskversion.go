package recovery

import (
	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/membership"
)

// diskVersion is the progress of a recovery toward a version for its disk.
//
// A vote note cannot show that another machine has voted for the same producer since. That machine had no note, so all
// peers answered its recovery. The disk version turns those answers into evidence that any peer can give alone:
//
//  1. A recovery whose disk is not known to be current takes a version above every one that the peers know.
//  2. It ends only after all peers have stored that version.
//  3. A producer that is shown a version above its own has been replaced. It stops voting, and recovers as an old disk.
type diskVersion struct {
	// isTaken is set once this recovery has raised the version, at takenAt.
	isTaken bool
	takenAt monotime.Time
	// greatestOther is the greatest version that a peer has shown of another disk of this producer.
	greatestOther uint64
}

func (r *Recovery) getOwnVersion() uint64 {
	return r.options.Acceptor.Current().DiskVersions[r.options.Index]
}

// ObserveOwnVersion takes the version of this producer in any status, and must precede every other use of that status.
// It reports whether the producer has stopped voting because another disk has replaced its own.
func (r *Recovery) ObserveOwnVersion(version uint64) (hasStoppedVoting bool) {
	if version <= max(r.getOwnVersion(), r.version.greatestOther) {
		return false
	}
	r.options.Logger.Warn("a peer knows a newer disk of this producer",
		"disk_version", r.getOwnVersion(), "newer_disk_version", version)
	r.version = diskVersion{greatestOther: version}
	r.recordLostVote()
	if !r.options.Acceptor.IsVoter() {
		return false
	}
	r.options.Acceptor.StopVoting()
	r.isDiskCurrent = false
	r.target = nil
	return true
}

// needsNewVersion takes the greatest epoch in the answers of all peers.
func (r *Recovery) needsNewVersion(promised uint64) bool {
	current := r.options.Acceptor.Current()
	isKnownCurrent := r.isDiskCurrent && !r.hasLostVote
	// No earlier disk of a new chain has voted.
	isNewChain := promised == 0 && !current.NeedsRecovery && !current.IsAtGenerationStart()
	return !isKnownCurrent && !isNewChain
}

// takeNewVersion raises the version once per recovery. promised is the greatest epoch in the answers.
func (r *Recovery) takeNewVersion(now monotime.Time, promised uint64) {
	if r.version.isTaken {
		return
	}
	// Epochs keep rising when all disks are lost with their versions.
	greatest := max(r.getOwnVersion(), r.version.greatestOther, promised, r.options.Acceptor.Promised())
	r.options.Acceptor.RaiseDiskVersion(r.options.Index, greatest+1)
	r.version.isTaken = true
	r.version.takenAt = now
}

func (r *Recovery) isVersionStoredByAll(answers []Answer) bool {
	holders := membership.NewSet(r.options.Index)
	for _, answer := range answers {
		if answer.StoredDiskVersion == r.getOwnVersion() {
			holders = holders.With(answer.Peer)
		}
	}
	return r.options.Members.HasAll(holders)
}

// isVersionOverdue reports whether a peer has not stored the new version in time. It then counts as silent,
// so that an operator is asked.
func (r *Recovery) isVersionOverdue(now monotime.Time, answers []Answer) bool {
	return r.version.isTaken && now-r.version.takenAt >= r.options.Timeout && !r.isVersionStoredByAll(answers)
}
