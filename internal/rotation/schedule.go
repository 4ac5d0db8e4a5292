package rotation

import (
	"time"

	"github.com/zamora-pay/zanzibar/internal/chain"
	"github.com/zamora-pay/zanzibar/internal/monotime"
)

// schedule times the next seal from the newest seal in the chain of the head.
type schedule struct {
	seal *chain.Entry
	// sealedAt is when seal was due, if it was on time, and otherwise when it was written or received.
	sealedAt monotime.Time
}

func (s *schedule) recordOwnSeal(now monotime.Time, seal *chain.Entry, timing *Timing) {
	s.seal, s.sealedAt = seal, s.sealedAt+timing.Interval
	if now-s.sealedAt > timing.MaxScheduleSlip {
		s.sealedAt = now
	}
}

// GetSealAge returns the time since the newest seal in the chain of Head.
func (m *Machine) GetSealAge(now monotime.Time) time.Duration { return now - m.schedule.sealedAt }

// GetSealTime returns when the next seal is due.
func (m *Machine) GetSealTime() monotime.Time { return m.schedule.sealedAt + m.timing.Interval }

// ObserveSealTime corrects the schedule of a follower that received seal late.
func (m *Machine) ObserveSealTime(seal chain.Position, sealedAt monotime.Time) {
	if m.role == RoleFollower && seal.Hash == m.schedule.seal.Hash {
		m.schedule.sealedAt = min(m.schedule.sealedAt, sealedAt)
	}
}

// followHead moves the head of a follower to the chain that the parent rules would keep.
func (m *Machine) followHead(now monotime.Time, hasLiveLeader bool) {
	if best := m.tree.Best(); hasLiveLeader {
		m.head = best
		if committed := m.tree.Get(m.committed.Hash); committed != nil && committed.Epoch == best.Epoch && committed.Count > 0 {
			// A working quorum has issued preconfirmations, which an older solo chain must not void.
			m.soloTips = nil
		}
	} else {
		m.head = SelectParent(m.tree, best, m.soloTips)
	}
	if seal := m.tree.GetLastSeal(m.head); seal != m.schedule.seal {
		m.schedule.seal = seal
		if !m.election.mustReopenSolo {
			m.schedule.sealedAt = now
		}
	}
	for index := range m.peers {
		if p := &m.peers[index]; m.isHeard(now, p) {
			m.ObserveSealTime(p.status.HeadSeal, p.heardAt-monotime.FromMicroseconds(p.status.SealAge))
		}
	}
}

// isOnSchedule reports whether a leader whose newest seal has that age is not yet late.
func (m *Machine) isOnSchedule(sealAge time.Duration) bool {
	return sealAge < m.timing.Interval+m.timing.MaxSealLateness
}

func (m *Machine) isPastDeadline(now monotime.Time) bool {
	return now-m.GetSealTime() >= m.timing.SealDeadline+time.Duration(m.getOrder())*m.timing.DeadlineStagger
}

// getOrder returns the number of producers that have the right to replace the leader before this one.
// The order starts at the owner of the open block's turn, and the last leader comes last.
func (m *Machine) getOrder() int {
	if m.election.lastLeader == m.index {
		return chain.ProducerCount - 1
	}
	order := 0
	for producer := m.genesis.GetTurnOwner(m.schedule.seal.Block + 1); producer != m.index; producer = (producer + 1) % chain.ProducerCount {
		if producer != m.election.lastLeader {
			order++
		}
	}
	return order
}

// GetSealed returns the newest seal to show to clients: the final seal, or a later seal on this
// leader's disk that is solo or has stayed uncommitted for ProvisionalDelay.
func (m *Machine) GetSealed(now monotime.Time) *chain.Entry {
	final := m.tree.Final()
	durableHead := m.tree.Get(m.durable.head.Hash)
	if m.schedule.seal == final || durableHead == nil || durableHead.Sequence < final.Sequence {
		return final
	}
	seal := m.tree.GetLastSeal(m.tree.FindCommonAncestor(m.head, durableHead))
	if seal != final && seal == m.schedule.seal && !seal.Solo && m.GetSealAge(now) < m.timing.ProvisionalDelay {
		return m.tree.Get(m.tree.GetBlockEntries(seal)[0].Parent)
	}
	return seal
}
