package producer

import (
	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// voidReports is the producer's part in getting a final notice for every voided payment that it holds.
//
// The voided batches stay in the entry store until those notices are final, so a restart derives them again, with the
// marked block from the archive. A follower passes them toward the leader, as it may never get a turn.
type voidReports struct {
	// isReading is set from Environment.RequestArchivedBlock until its answer.
	isReading bool
	// dueAt is the earliest time of the next read or message.
	dueAt monotime.Time
}

func (m *Machine) reportVoids(now monotime.Time) {
	v := &m.voidReports
	if now < v.dueAt || !m.sequencer.HasPendingVoids() {
		return
	}
	v.dueAt = now + m.genesis.Interval()
	m.requestMarkedBlock()
	if leader, nextHop := m.rotation.GetLeader(now); leader != m.index && nextHop != wire.NoProducer {
		if notices := m.sequencer.ListUnwrittenVoids(); len(notices) > 0 {
			m.environment.Send(getPeerAddress(nextHop), &wire.VoidNotices{Notices: notices})
		}
	}
}

func (m *Machine) requestMarkedBlock() {
	if number, isNeeded := m.sequencer.GetNeededFinalBlock(); isNeeded && !m.voidReports.isReading {
		m.voidReports.isReading = true
		m.environment.RequestArchivedBlock(number)
	}
}

// HandleArchivedBlock records the answer to Environment.RequestArchivedBlock for that number. block is nil on failure,
// and isPruned is set if no producer retains it.
func (m *Machine) HandleArchivedBlock(number uint64, block *chain.Block, isPruned bool) {
	if m.voidReports.isReading = false; block != nil || isPruned {
		m.sequencer.HandleFinalBlock(number, block)
		m.requestMarkedBlock()
	}
}

// getResolvedCount returns the greatest n for which the first n abandoned batches are no longer needed.
func (m *Machine) getResolvedCount() uint64 {
	if !m.sequencer.HasPendingVoids() {
		m.storage.resolvedCount = m.environment.GetResubmittedCount()
	}
	return m.storage.resolvedCount
}
