package rotation

import (
	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// HasLeaderlessSeal reports whether this follower holds a provisional seal that no leader shows. That is so
// when a handover fails, or while every disk is too slow to open an epoch. A producer that still listens for
// its peers cannot tell, and its seal may be of any age.
func (m *Machine) HasLeaderlessSeal(now monotime.Time) bool {
	_, source := m.election.FindStreamSource(now)
	return source == nil && !m.startup.IsListening(now) && !m.GetProvisionalSeal(now).IsZero()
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
	return shown.Block < min(height, m.head.LastSeal().Block)
}

// GetSealedHeight returns the height of the newest seal in the head's chain.
func (m *Machine) GetSealedHeight() uint64 { return m.head.LastSeal().Block }

func (m *Machine) getShownSeal(now monotime.Time) (seal *chain.Entry, unstoredCount uint64) {
	return m.head.GetShownSeal(m.acceptor.Durable().Head, m.SealTimer.IsFinalityOverdue(now))
}
