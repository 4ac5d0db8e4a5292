package recovery

import (
	"slices"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
)

// diskVersion is the progress of a recovery toward a version for its disk.
//
// A vote note cannot show that another machine has voted for the same producer since. That machine had no note, so a
// quorum of peers answered its recovery. The disk version turns those answers into evidence that each can give alone:
//
//  1. A recovery whose disk is not known to be current takes a version above every one that the peers know.
//  2. It ends only on the answers of peers that have stored that version.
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

// needsNewVersion takes the greatest epoch in the answers.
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

// selectAnswersWithOwnVersion returns the answers that were given after the peer stored the version of this disk.
// Each later vote of such a peer carries that version, so no collector counts it with a vote of an earlier disk.
func (r *Recovery) selectAnswersWithOwnVersion(answers []Answer) []Answer {
	return slices.DeleteFunc(slices.Clone(answers), func(answer Answer) bool {
		return answer.StoredDiskVersion != r.getOwnVersion()
	})
}

func (r *Recovery) isVersionStoredByAll(answers []Answer) bool {
	return len(r.selectAnswersWithOwnVersion(answers)) == r.options.Members.Size()-1
}

// isVersionOverdue reports whether a peer has not stored the new version in time. It then counts as silent,
// so that an operator is asked.
func (r *Recovery) isVersionOverdue(now monotime.Time, answers []Answer) bool {
	return r.version.isTaken && now-r.version.takenAt >= r.options.Timeout && !r.isVersionStoredByAll(answers)
}
