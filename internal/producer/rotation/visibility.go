package rotation

import (
	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// getShownSeal returns the newest seal to show to clients, and how many seals up to it this producer's disk lacks.
// A solo seal is shown at once. A quorum seal is usually final within milliseconds, so it is shown as provisional only
// ProvisionalDelay after it was due, or at the deadline that it had to meet.
func (m *Machine) getShownSeal(now monotime.Time) (seal *chain.Entry, unstoredCount uint64) {
	final := m.tree.Final()
	seal, stored := m.tree.GetLastSeal(m.head), final
	if seal == final {
		return final, 0
	}
	durableHead := m.tree.Get(m.acceptor.Durable().Head.Hash)
	if durableHead != nil && durableHead.Sequence >= final.Sequence {
		stored = m.tree.GetLastSeal(m.tree.FindCommonAncestor(m.head, durableHead))
	}
	isOverdue := m.lastSealDeadline != 0 && now >= m.lastSealDeadline
	if !seal.Solo && !isOverdue && now-m.pacer.GetExpectedTime() < m.timeouts.ProvisionalDelay {
		seal = m.tree.Get(m.tree.GetBlockEntries(seal)[0].Parent)
	}
	return seal, seal.Block - min(stored.Block, seal.Block)
}

// HasLeaderlessSeal reports whether this follower holds a provisional seal that no leader shows. That is so
// when a handover fails, or while every disk is too slow to open an epoch. A producer that still listens for
// its peers cannot tell, and its seal may be of any age.
func (m *Machine) HasLeaderlessSeal(now monotime.Time) bool {
	_, source := m.election.FindStreamSource(now)
	return source == nil && !m.startup.isListening(now) && !m.GetProvisionalSeal(now).IsZero()
}

// GetProvisionalSeal returns the newest seal to show to clients if it is not final, or else the zero position.
func (m *Machine) GetProvisionalSeal(now monotime.Time) chain.Position {
	if seal, _ := m.getShownSeal(now); seal.Block > m.finality.Final().Block {
		return seal.Position()
	}
	return chain.Position{}
}

// HasUnshownSeal reports whether a seal of the head's chain up to height is neither final nor shown as provisional yet.
func (m *Machine) HasUnshownSeal(now monotime.Time, height uint64) bool {
	shown, _ := m.getShownSeal(now)
	return shown.Block < min(height, m.lastSeal.Block)
}

// GetSealedHeight returns the height of the newest seal in the head's chain.
func (m *Machine) GetSealedHeight() uint64 { return m.lastSeal.Block }
