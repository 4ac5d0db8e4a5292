package producer

import (
	"cmp"
	"math"
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/flow"
	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/producer/rotation"
	"github.com/zamora-pay/zanzibar/internal/producer/sequencer"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/membership"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

const (
	// maxReplicationWait is the wait of a payment for room in the window from which the leader reports an overload. It
	// scales with the interval.
	maxReplicationWait = 250 * time.Millisecond
	// minBatchRoomBytes keeps a full window from cutting a backlog into many small batches.
	minBatchRoomBytes = 32 << 10
)

// replication bounds the entries that a quorum leader has sent and that no quorum has received.
//
// Statuses and seals follow the entries on the peers' links, so a longer queue there would end the leader's epoch. A
// backlog therefore waits in the sequencer, as payments. The window holds back only batches. It counts what the peers
// have received, so neither their disks nor the log have a say.
type replication struct {
	window flow.Window
	// peerHeads holds the head in each peer's newest status, and statusTimes the arrival of that status.
	peerHeads   [membership.IndexLimit]chain.Position
	statusTimes [membership.IndexLimit]monotime.Time
	// soloWindows hold the solo entries that each peer has not echoed, by their send time.
	soloWindows [membership.IndexLimit]flow.Window
}

// replicateEntry sends an entry that this producer has just written to its peers.
//
// A solo leader cannot wait for them. It skips a peer whose link is full, so that its statuses arrive and a quorum can
// form again. That peer fetches the entries.
func (m *Machine) replicateEntry(now monotime.Time, message *wire.Append) {
	r, entry := &m.replication, message.Entry
	if entry.Kind == chain.KindOpen {
		r.window.Clear()
	}
	if !entry.Solo {
		r.window.RecordSent(now, entry.Sequence, len(entry.Encoded))
		m.sendToPeers(message)
		return
	}
	for peer := range m.genesis.Members().Peers(m.index) {
		window := &r.soloWindows[peer]
		if now-r.statusTimes[peer] > m.genesis.Interval() {
			// The link to a stopped peer takes no bandwidth, and a paused one may have no other source when it resumes.
			window.Clear()
		}
		m.observeSendQueue(now, window, peer)
		if window.GetRoom(now) > 0 {
			window.RecordSent(now, uint64(now), len(entry.Encoded))
			m.environment.Send(getPeerAddress(peer), message)
		}
	}
}

// updateReplication removes the entries that a quorum has received from the window.
func (m *Machine) updateReplication(now monotime.Time) {
	if m.rotation.Role() != rotation.RoleLeader {
		return
	}
	head := m.rotation.Head()
	getSequence := func(member uint8) uint64 {
		if member == m.index {
			return head.Sequence
		}
		if peerHead := m.replication.peerHeads[member]; m.tree.Contains(head, peerHead) {
			return peerHead.Sequence
		}
		return 0
	}
	received := membership.GetCommittedPosition(m.genesis.Members(), m.index, getSequence, cmp.Compare[uint64])
	m.replication.window.RecordDelivered(now, max(received, m.rotation.Finality.Committed().Sequence))
	m.replication.window.ObserveSendQueue(now, func() (byteCount int) {
		for peer := range m.genesis.Members().Peers(m.index) {
			if m.rotation.Links.IsPeerConnected(now, peer) {
				byteCount = max(byteCount, m.environment.GetSendQueueBytes(getPeerAddress(peer)))
			}
		}
		return byteCount
	})
}

// observeSendQueue updates the window of some of the messages to peer.
func (m *Machine) observeSendQueue(now monotime.Time, window *flow.Window, peer uint8) {
	window.ObserveSendQueue(now, func() int { return m.environment.GetSendQueueBytes(getPeerAddress(peer)) })
}

// getBatchRoom returns the room for the next batch.
//
// Large payments get half of the window, and wait while the log is full, so that they do not delay the preconfirmations
// of the small ones. But those alone may keep the log full, so it always has room for one large payment at a time.
func (m *Machine) getBatchRoom(now monotime.Time) sequencer.Room {
	room := sequencer.Room{SmallBytes: math.MaxInt, LargeBytes: m.log.GetRoom(now)}
	if !m.sequencer.HasLargeBatchAfter(m.log.GetAckedSequence()) {
		room.LargeBytes = max(room.LargeBytes, 1)
	}
	if m.rotation.Role() != rotation.RoleLeader {
		return room
	}
	window := &m.replication.window
	room.SmallBytes = window.GetRoom(now)
	if room.SmallBytes > 0 {
		room.SmallBytes = max(room.SmallBytes, minBatchRoomBytes)
	}
	room.LargeBytes = min(room.LargeBytes, window.GetLowPriorityRoom(now))
	return room
}

// getReplicationDelay returns for how long a quorum leader's entries wait on its link.
//
// As a delay of the turn, it costs one handover if all links are as slow. As a mere round trip, it would make each
// successor unfit in turn.
func (m *Machine) getReplicationDelay(now monotime.Time) time.Duration {
	if m.rotation.Role() != rotation.RoleLeader {
		return 0
	}
	return m.replication.window.GetQueueingDelay(now)
}

func (m *Machine) isLinkFull(now monotime.Time) bool {
	return m.getReplicationDelay(now) > flow.MaxQueueingDelay/2
}

// isReplicationOverloaded reports whether payments arrive faster than the peers receive them.
func (m *Machine) isReplicationOverloaded(now monotime.Time) bool {
	return m.sequencer.GetQueueAge(now) > m.genesis.Scale(maxReplicationWait) &&
		m.getBatchRoom(now).SmallBytes <= minBatchRoomBytes
}
