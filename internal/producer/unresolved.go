package producer

import (
	"slices"
	"sort"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/state/batchindex"
)

// GetUnresolvedBatches returns every batch on this producer's disk that may hold a payment which is neither
// final nor rejected: the batches of its own chain, of stored forks and of the abandoned queue. The result may be nil.
// A batch leaves the list only after the outcomes of its payments are final.
func (m *Machine) GetUnresolvedBatches() *batchindex.List { return m.storage.unresolvedBatches }

// MayLackBatches reports whether GetUnresolvedBatches may lack a batch that this producer once had on disk.
func (m *Machine) MayLackBatches() bool {
	return m.storage.mayLackBatches || !m.rotation.Disk.IsDiskCurrent() || !m.rotation.IsVoter()
}

// observeRecovery must run before each write, because the first one after a recovery makes the disk count as current.
func (m *Machine) observeRecovery(now monotime.Time) {
	if s := &m.storage; !m.rotation.IsVoter() {
		s.recoveringAt, s.mayLackBatches = now, s.mayLackBatches || m.rotation.State().NeedsRecovery
	} else if !m.rotation.Disk.IsDiskCurrent() {
		s.mayLackBatches = true
	}
}

// observePeersCovered takes wire.Probe.PeersCoveredAt. A recovery copies the best chain of the peers, but not their forks or abandoned
// batches, each of which may be the last copy of an accepted payment. So the loss is over only once both peers have had none since.
func (m *Machine) observePeersCovered(coveredAt monotime.Time) {
	if s := &m.storage; m.rotation.IsVoter() && coveredAt > s.recoveringAt {
		s.mayLackBatches = false
	}
}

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
			m.advanceUnresolvedTip(entry)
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
	fromBlock := s.unresolved.advance(m.getResolvedCount(), finalHeight+1)
	batches := s.unresolvedBatches.Batches
	if !s.hasForkedBatches && m.tree.Get(s.unresolvedTip.Hash) != nil {
		// The batches are one chain that the finalization has kept, so the resolved ones are a prefix.
		resolvedCount := sort.Search(len(batches), func(index int) bool { return batches[index].Block > finalHeight })
		batches = slices.Clone(batches[resolvedCount:])
	} else {
		batches = slices.DeleteFunc(slices.Clone(batches), func(batch *chain.Entry) bool {
			return batch.Block < fromBlock || batch.Block <= finalHeight && m.tree.Get(batch.Hash) != nil
		})
		s.unresolvedTip, s.hasForkedBatches = nil, false
		for _, batch := range batches {
			m.advanceUnresolvedTip(batch)
		}
	}
	s.unresolvedBatches = &batchindex.List{Batches: batches}
	if len(batches) == 0 {
		s.unresolvedBatches, s.unresolvedTip = nil, nil
	}
}

// advanceUnresolvedTip takes the next batch of the list. The list has the batches of one chain in their order.
func (m *Machine) advanceUnresolvedTip(batch *chain.Entry) {
	s := &m.storage
	s.hasForkedBatches = s.hasForkedBatches || m.tree.Get(batch.Hash) == nil ||
		s.unresolvedTip != nil && !m.tree.Contains(batch, s.unresolvedTip.Position())
	s.unresolvedTip = batch
}

// describeStoredBatches summarizes GetUnresolvedBatches. It depends on no timer and on no belief about the leader.
func (m *Machine) describeStoredBatches() wire.StoredBatches {
	// The embedded gateway resolves the abandoned batches, and its view may be ahead of the sealer.
	finalHeight := max(m.rotation.Finality.Final().Block, m.tree.Final().Block)
	stored := wire.StoredBatches{ResolvedHeight: finalHeight, MayLackBatches: m.MayLackBatches()}
	if tip := m.storage.unresolvedTip; tip != nil {
		stored.Tip, stored.IsForked = tip.Position(), m.storage.hasForkedBatches || tip.Solo
	}
	return stored
}
