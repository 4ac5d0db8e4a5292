package gateway

import (
	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// The methods of this file implement upstreamOwner.

func (m *Machine) handleForwardingLoss(producer uint8) {
	m.tracker.resendSubmitted(func(p *payment) bool {
		if p.parkedAt != 0 {
			return p.leader == producer
		}
		return p.nextHop == producer
	})
}

func (m *Machine) handleDelegationStart() {
	m.tracker.resendSubmitted(func(p *payment) bool { return p.leader != wire.NoProducer })
}

// handleLiveAnswer queues again the payments that went to a producer which was unreachable at probedAt, when a
// live leader answered over another link. Without a takeover, only answerTimeout would resend them.
func (m *Machine) handleLiveAnswer(probedAt monotime.Time) {
	for index := range m.genesis.Members().All() {
		if m.tracker.sentCounts[index] > m.tracker.parkedCounts[index] && !m.upstream.isReachable(probedAt, index) {
			m.tracker.suspectLoss(probedAt, func(p *payment) bool { return p.nextHop == index })
		}
	}
}

func (m *Machine) handleTakeover(leader uint8, isRestart bool) {
	m.tracker.resendSubmitted(func(p *payment) bool { return p.leader != leader || isRestart })
}

// handleSoloSeal restarts the fetch, which may be waiting out its timeout for an entry that no running node has.
func (m *Machine) handleSoloSeal(now monotime.Time) { m.stream.restartFetch(now) }

func (m *Machine) handleEcho(now monotime.Time, node wire.NodeID, probedAt monotime.Time) {
	m.stream.fetcher.ObserveEcho(now, getClientAddress(node), 0, probedAt)
}

// isIdle reports whether no payment and no missing entry needs a timer.
func (m *Machine) isIdle() bool {
	return !m.tracker.hasPendingWork() && len(m.upstream.waitingProofs) == 0 && m.stream.gapTarget.IsZero() &&
		m.replica.KnownFinal().Block <= m.replica.View().Final.Block
}

func (m *Machine) hasUnansweredPayments(nextHop uint8) bool { return m.tracker.sentCounts[nextHop] > 0 }
