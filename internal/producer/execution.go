package producer

import (
	"slices"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/state/entrytree"
	"github.com/zamora-pay/zanzibar/internal/state/execution"
)

// preparation implements rotation.Ledger.
type preparation Machine

func (p *preparation) IsPrepared(parent *chain.Entry) bool {
	hasPendingWork := p.rotation.Finality.FindNewFinal() != nil || p.tree.HasConnectableOrphans()
	return !hasPendingWork && p.chain.FindEntryStop(p.tree, parent, p.stepPaymentCount) == parent &&
		p.sequencer.IsNearlyHashed(p.tree, parent, p.stepPaymentCount)
}

func (p *preparation) GetAppliedSeal() *chain.Entry { return p.tree.GetLastSeal(p.chain.Head()) }

func (p *preparation) HasPendingChange() bool {
	return slices.ContainsFunc(p.chain.Ledger().GetSchedule().Changes, func(change chain.ConfigChange) bool { return uint64(change.Height) > p.tree.Final().Block })
}

// moveToward moves the ledger by at most about stepPaymentCount payments.
func (m *Machine) moveToward(target *chain.Entry) {
	m.sequencer.DropDrafts()
	m.chain.MoveTo(m.tree, m.chain.FindEntryStop(m.tree, target, m.stepPaymentCount))
}

// follow keeps a follower's ledger at the head, so that a takeover has nothing to replay, and passes on its requests.
// It returns when it can do more.
func (m *Machine) follow(now monotime.Time) monotime.Time {
	if m.isSequencing {
		m.isSequencing = false
		m.sequencer.StepDown(now)
	}
	m.forwardRequests(now)
	if m.rotation.Finality.FindNewFinal() != nil {
		// finalize moves the ledger to that seal.
		return now + hashingPollPeriod
	}
	head := m.rotation.Head()
	wasPrepared := (*preparation)(m).IsPrepared(head)
	if m.moveToward(head); m.chain.Head() != head {
		return now
	}
	if isPartial := m.sequencer.Follow(m.stepPaymentCount); isPartial || !wasPrepared {
		// An open may be waiting for this work.
		return now + hashingPollPeriod
	}
	return now + m.genesis.Interval()
}

// finalize moves the root of the tree toward the newest seal that is known to be final.
func (m *Machine) finalize(now monotime.Time) {
	seal := m.rotation.Finality.FindNewFinal()
	if seal == nil {
		return
	}
	if !m.chain.Contains(seal.Position()) {
		m.rotation.FollowFinal(now, seal)
		m.moveToward(seal)
		if seal = m.tree.GetLastSeal(m.tree.FindCommonAncestor(m.chain.Head(), seal)); seal == m.tree.Final() {
			return
		}
	}
	if m.isFinalizationPostponed(now, seal) {
		return
	}
	seal = m.limitFinalization(seal)
	m.rotation.Finality.CheckFinalizable(seal)
	blocks, abandoned := m.chain.Finalize(seal), m.tree.Finalize(seal)
	m.markArchivedCertificates(blocks[0].Number())
	m.environment.ArchiveBlocks(blocks)
	m.chain.Release(seal.Sequence)
	m.recentBlocks.currentCount += uint64(len(blocks))
	m.sequencer.HandleFinalized(blocks, abandoned)
	m.resubmit(abandoned, blocks[0].Number())
	m.dropResolvedBatches()
	m.rotation.HandleFinalized(now)
	if m.publishedSeal != nil && m.tree.Get(m.publishedSeal.Hash) == nil {
		m.publishedSeal = nil
		m.environment.PublishBlock(nil)
	}
}

// pruneArchived drops the final blocks that the archive has on disk. Other nodes fetch the others from the
// tree, which may be their only source, so none is dropped earlier. isArchiveFull bounds their memory.
// Recent blocks stay too, so that a node with a gap fetches all of them in one round trip.
func (m *Machine) pruneArchived() {
	nextBlock, retainedCount := m.tree.Final().Block+1, uint64(entrytree.RetainedFinalBlockCount)
	if m.tree.ByteCount() < maxRecentBlockBytes {
		retainedCount = max(retainedCount, m.recentBlocks.getCount())
	}
	below := min(nextBlock-min(nextBlock, retainedCount), m.environment.GetArchivedHeight()+1)
	if below > m.storage.prunedBelow {
		m.storage.prunedBelow = below
		m.tree.Prune(below)
	}
}

// GetTip returns the quorum entry of highest rank after the final seal, or else that seal.
func (m *Machine) GetTip() chain.Position { return m.tree.Best().Position() }

// GetKnownFinalHeight returns the greatest height that is known to be final. The producer may lack that block.
func (m *Machine) GetKnownFinalHeight() uint64 { return m.rotation.Finality.Final().Block }

// Share returns the reader of the producer's only ledger, for the embedded gateway and for snapshots. Call it before
// the first Step.
func (m *Machine) Share() *execution.Reader { return m.chain.Share() }
