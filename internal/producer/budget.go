package producer

import (
	"slices"
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/state/execution"
)

// A backlog is divided into steps of stepPaymentCount payments or maxStepEntryCount entries. The removal of an
// abandoned chain cannot be divided, and is scheduled so that it ends before the seal deadline.
// See journal/bugs/promise-67-long-steps.md.
const (
	maxStepEntryCount = execution.MaxStepEntryCount
	// abandonEntryDuration exceeds the time that a finalization needs for each entry that it abandons.
	abandonEntryDuration = 2 * time.Microsecond
)

// insertEntry is Tree.Insert within the step's orphanBudget.
func (m *Machine) insertEntry(entry *chain.Entry) []*chain.Entry {
	connected := m.tree.InsertUpTo(entry, m.orphanBudget)
	m.orphanBudget -= max(0, len(connected)-1)
	return connected
}

// connectOrphans spends the rest of the step's orphanBudget, and grants that of the next step.
func (m *Machine) connectOrphans(now monotime.Time) {
	if !m.IsSealOverdue(now) {
		m.storeReceived(now, wire.Address{}, m.tree.ConnectOrphans(m.orphanBudget))
	}
	m.orphanBudget = maxStepEntryCount
}

// canSkipRevert reports whether a follower seals on parent without moving its ledger there. That is so for its newest
// applied seal, if the revert of the block after it would exceed the budget and change no setting.
func (m *Machine) canSkipRevert(parent *chain.Entry) bool {
	head := m.chain.Head()
	if parent != m.tree.GetLastSeal(head) || m.chain.FindEntryStop(m.tree, parent, m.stepPaymentCount) == parent {
		return false
	}
	isChange := func(entry *chain.Entry) bool { return entry.ConfigChange() != nil }
	return !slices.ContainsFunc(m.tree.GetBlockEntries(head), isChange)
}

// isFinalizationPostponed reports whether the removal of a long abandoned chain could end after the seal deadline.
// It then waits for the next seal or proof, after which over an interval is left.
func (m *Machine) isFinalizationPostponed(now monotime.Time, seal *chain.Entry) bool {
	timeLeft := max(0, m.rotation.SealTimer.GetDeadline()-now)
	affordableCount := maxStepEntryCount + int(timeLeft/abandonEntryDuration)
	if timeLeft >= m.genesis.Interval() || m.tree.CountEntries() <= affordableCount {
		return false
	}
	kept := seal
	if m.tree.Contains(m.rotation.Head(), seal.Position()) {
		kept = m.rotation.Head()
	}
	return m.tree.CountForkEntries(kept) > affordableCount
}

// canFinalize reports whether finalize has work for the next step.
func (m *Machine) canFinalize(now monotime.Time) bool {
	seal := m.rotation.Finality.FindNewFinal()
	return seal != nil && (!m.chain.Contains(seal.Position()) || !m.isFinalizationPostponed(now, seal))
}

// limitFinalization returns the first seal in the chain of seal that is at least maxStepEntryCount entries after the
// final one, or else seal.
func (m *Machine) limitFinalization(seal *chain.Entry) *chain.Entry {
	for entry := range m.tree.IteratePath(m.tree.Final().Sequence+maxStepEntryCount, seal) {
		if entry.Kind == chain.KindSeal {
			return entry
		}
	}
	return seal
}
