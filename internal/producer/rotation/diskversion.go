package rotation

import (
	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/membership"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// A vote note cannot show that another machine has voted for the same producer since. That machine had no note, so both peers answered
// its recovery. The disk version turns those answers into evidence that either peer can give alone:
//
//  1. A recovery without proof of a current disk takes a version above every one that the peers know, and stores it.
//  2. It ends only after both peers have stored that version.
//  3. A producer that is shown a version above its own has been replaced. It stops voting, and recovers like an old disk.

// exportDiskVersions returns wire.PeerStatus.DiskVersions. An own version that a crash can still lose would expose an intact disk.
func (m *Machine) exportDiskVersions() [membership.IndexLimit]uint64 {
	var versions [membership.IndexLimit]uint64
	copy(versions[:], m.acceptor.current.DiskVersions[:])
	versions[m.index] = m.acceptor.durable.DiskVersions[m.index]
	return versions
}

// recordDiskVersions takes a status that echoes the current token.
func (m *Machine) recordDiskVersions(status *wire.PeerStatus) {
	for index, version := range status.DiskVersions[:len(m.acceptor.current.DiskVersions)] {
		if known := &m.acceptor.current.DiskVersions[index]; uint8(index) != m.index {
			*known = max(*known, version)
		}
	}
}

// detectReplacement must precede every other use of status, which may hold a vote for this producer.
func (m *Machine) detectReplacement(status *wire.PeerStatus) {
	r, a := &m.recovery, &m.acceptor
	version := status.DiskVersions[m.index]
	if version <= max(a.current.DiskVersions[m.index], r.otherDiskVersion) {
		return
	}
	m.logger.Warn("a peer knows a newer disk of this producer", "disk_version", a.current.DiskVersions[m.index], "newer_disk_version", version)
	r.otherDiskVersion, r.hasNewDiskVersion = version, false
	m.recordLostVote()
	if !r.isVoter {
		return
	}
	m.setRole(RoleFollower, "the producer was replaced")
	r.isVoter, r.disk, r.target, m.election.proposal = false, diskProof{}, recoveryTarget{}, 0
	// The write of the next version precedes the end of the recovery, so it clears the durable votes in time too.
	a.current.promise, a.current.ack, a.current.ownTip = 0, chain.Position{}, chain.Position{}
	for index := range m.peers {
		m.peers[index].ownEpochAck = chain.Position{}
	}
}

// registerDisk advances steps 1 and 2, and reports whether the recovery may end. promised is the greatest epoch in the answers.
func (m *Machine) registerDisk(now monotime.Time, promised uint64) bool {
	r, own := &m.recovery, &m.acceptor.current.DiskVersions[m.index]
	// No earlier disk of a new chain has voted.
	if r.disk.isCurrent && !r.hasLostVote || promised == 0 && !m.acceptor.current.NeedsRecovery && !m.acceptor.current.isAtGenerationStart() {
		return true
	}
	if !r.hasNewDiskVersion {
		// Epochs keep rising when all three disks are lost with their versions.
		*own, r.hasNewDiskVersion, r.diskVersionAt = max(*own, r.otherDiskVersion, promised, m.acceptor.current.Promised)+1, true, now
	}
	return m.isDiskRegistered()
}

// isDiskRegistered reports whether both peers have stored the version of this disk.
func (m *Machine) isDiskRegistered() bool {
	return m.findPeer(func(p *peer) bool {
		return !p.hasAnswered() || p.status.StoredDiskVersion != m.acceptor.current.DiskVersions[m.index]
	}) == nil
}
