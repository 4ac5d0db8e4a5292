package producer

import (
	"slices"
	"time"

	"github.com/zamora-pay/zanzibar/internal/batchindex"
	"github.com/zamora-pay/zanzibar/internal/chain"
	"github.com/zamora-pay/zanzibar/internal/monotime"
)

// lateSealAge is below the time after a seal at which a producer that has lost the leader can accept its payments.
// It scales with the interval.
const lateSealAge = 100 * time.Millisecond

// GetUnresolvedBatches returns every batch on this producer's disk that may hold a payment which is neither
// final nor rejected: the batches of its own chain, of stored forks and of the abandoned queue. The result may be nil.
// A batch leaves the list only after the outcomes of its payments are final.
func (m *Machine) GetUnresolvedBatches() *batchindex.List { return m.storage.unresolvedBatches }

// addUnresolvedBatches takes entries that are on disk.
func (m *Machine) addUnresolvedBatches(entries []*chain.Entry) {
	var batches []*chain.Entry
	if list := m.storage.unresolvedBatches; list != nil {
		batches = list.Batches
	}
	previousCount := len(batches)
	for _, entry := range entries {
		if entry.Kind == chain.KindBatch {
			// Readers of an earlier list do not see the elements past its length.
			batches = append(batches, entry)
		}
	}
	if len(batches) > previousCount {
		m.storage.unresolvedBatches = &batchindex.List{Batches: batches}
	}
}

// dropResolvedBatches must run between Tree.Finalize and Tree.Prune, when the tree lacks only the abandoned batches.
func (m *Machine) dropResolvedBatches() {
	s, finalHeight := &m.storage, m.tree.Final().Block
	if s.unresolvedBatches == nil {
		return
	}
	fromBlock := s.unresolved.advance(m.environment.GetResubmittedCount(), finalHeight+1)
	batches := slices.DeleteFunc(slices.Clone(s.unresolvedBatches.Batches), func(batch *chain.Entry) bool {
		return batch.Block < fromBlock || batch.Block <= finalHeight && m.tree.Get(batch.Hash) != nil
	})
	if s.unresolvedBatches = nil; len(batches) > 0 {
		s.unresolvedBatches = &batchindex.List{Batches: batches}
	}
}

// mayHoldForkedPayments is false only if a barrier of the live quorum leader covers all accepted payments that this producer knows of.
func (m *Machine) mayHoldForkedPayments(now monotime.Time) bool {
	head := m.rotation.Head()
	return head.Solo || m.hasLateSeal(now) ||
		m.storage.unresolvedBatches != nil && (len(m.storage.unresolved) > 0 || m.rotation.NeedsLog(now) || m.tree.HasForks(head))
}

// hasLateSeal reports whether the newest seal is slow to become final. A producer that has lost the leader may
// then show it, and accept its payments, before the leader does.
func (m *Machine) hasLateSeal(now monotime.Time) bool {
	isFinal := m.tree.GetLastSeal(m.rotation.Head()).Block <= m.rotation.KnownFinal().Block
	return !isFinal && (m.rotation.GetSealAge(now) >= m.genesis.Scale(lateSealAge) || !m.rotation.GetProvisionalSeal(now).IsZero())
}
