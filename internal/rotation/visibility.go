package rotation

import (
	"github.com/zamora-pay/zanzibar/internal/chain"
	"github.com/zamora-pay/zanzibar/internal/monotime"
)

// getShownSeal returns the newest seal to show to clients, and how many seals up to it this producer's disk lacks.
// A stored seal is shown if it is solo or has stayed uncommitted for ProvisionalDelay. A slow disk delays no seal past its deadline.
func (m *Machine) getShownSeal(now monotime.Time) (seal *chain.Entry, unstoredCount uint64) {
	final := m.tree.Final()
	seal, stored := m.tree.GetLastSeal(m.head), final
	if seal == final {
		return final, 0
	}
	if durableHead := m.tree.Get(m.durable.head.Hash); durableHead != nil && durableHead.Sequence >= final.Sequence {
		stored = m.tree.GetLastSeal(m.tree.FindCommonAncestor(m.head, durableHead))
	}
	if isReady := stored == seal && (seal.Solo || m.GetSealAge(now) >= m.timing.ProvisionalDelay); !isReady && !m.isShowingOverdue(now) {
		seal = m.tree.Get(m.tree.GetBlockEntries(seal)[0].Parent)
	}
	return seal, seal.Block - min(stored.Block, seal.Block)
}

// HasLeaderlessSeal reports whether this follower holds a provisional seal that no leader shows. That is so
// when a handover fails, or while every disk is too slow to open an epoch. A producer that still listens for
// its peers cannot tell, and its seal may be of any age.
func (m *Machine) HasLeaderlessSeal(now monotime.Time) bool {
	_, source := m.findStreamSource(now)
	return source == nil && now >= m.recovery.listenUntil && !m.GetProvisionalSeal(now).IsZero()
}

// GetProvisionalSeal returns the newest seal to show to clients if it is not final, or else the zero position.
func (m *Machine) GetProvisionalSeal(now monotime.Time) chain.Position {
	if seal, _ := m.getShownSeal(now); seal.Block > m.knownFinal.Block {
		return seal.Position()
	}
	return chain.Position{}
}

// ObserveShownSeal records the newest seal that the embedded gateway shows to its clients.
func (m *Machine) ObserveShownSeal(seal chain.Position) {
	if s := &m.schedule; seal.Hash == s.own.seal.Hash {
		s.own.isShown = true
	}
}

// isOwnSealUnseen reports whether the schedule's seal is this producer's, and may not have reached any client yet.
// It waits for the disk, or for gateways that still follow another producer, and then up to SoloTimeout for a probe.
// The first seal after a start may be below the gateways' final block, so no wait proves that it was shown.
func (m *Machine) isOwnSealUnseen(now monotime.Time) bool {
	s, probedAt := &m.schedule, now-m.timing.SoloTimeout
	return s.seal.Hash == s.own.seal.Hash && s.isTimed && !s.own.isShown && (s.own.previous == nil || probedAt < s.sealedAt || !m.isShowingOverdue(probedAt))
}

// hasPeerShownSeal reports whether clients can have seen the newest seal in the peer's status.
func (m *Machine) hasPeerShownSeal(p *peer) bool {
	seal, age := p.status.HeadSeal, monotime.FromMicroseconds(p.status.SealAge)
	// The seal may have waited for an earlier write.
	isStoredSolo := p.status.Solo.Sequence >= seal.Sequence && age >= 2*monotime.FromMicroseconds(p.status.DiskLatency)+m.timing.SoloTimeout
	return p.status.Final.Block >= seal.Block || isStoredSolo || age >= m.timing.ProvisionalDelay+m.timing.SoloTimeout
}

// isShowingOverdue reports whether the schedule's seal must be shown, on disk or not.
func (m *Machine) isShowingOverdue(now monotime.Time) bool {
	return now-min(m.schedule.dueAt, m.schedule.sealedAt) >= m.timing.SealDeadline
}

// isAnnouncingLateSeal reports whether this producer has just sealed at its deadline. It must go on leading until
// the gateways have probed it, because a slow link may still deliver the claims of a leader that has stopped.
func (m *Machine) isAnnouncingLateSeal(now monotime.Time) bool {
	s := &m.schedule
	return s.seal.Producer == m.index && s.isTimed && s.sealedAt-s.dueAt >= m.timing.SealDeadline && m.GetSealAge(now) < m.timing.SoloTimeout
}
