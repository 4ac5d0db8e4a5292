package sequencer

import (
	"maps"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// maxCheckedVoidCount bounds the notices that one call looks up in the ledger, at nearly 1 µs each.
const maxCheckedVoidCount = 8192

// appendVoids adds a notice for each payment of voided that kept, a run of consecutive entries, lacks at its slot or
// holds there with another outcome.
func appendVoids(notices []chain.Notice, voided, kept []*chain.Entry) []chain.Notice {
	paymentCount := 0
	for _, entry := range voided {
		paymentCount += entry.Records().Len()
	}
	notices = slices.Grow(notices, paymentCount)
	for _, entry := range voided {
		for row, hash := range entry.Records().Hashes() {
			slot := chain.Slot{Block: entry.Block, Index: entry.FirstIndex + uint32(row)}
			current := chain.FindPayment(kept, slot)
			if current == nil || !current.HasSameOutcome(chain.FindPayment([]*chain.Entry{entry}, slot)) {
				notices = append(notices, chain.Notice{Hash: hash, Voided: slot})
			}
		}
	}
	return notices
}

// HandleFinalized records blocks that became final, and the entries that they abandoned, parents first.
// The leader that adopts a void mark writes its notices, but may stop before they commit. So every
// producer that held a voided batch keeps its notices until they are final, and writes them if it leads.
// The entries may be of later blocks than blocks, or after a restart of earlier ones.
func (s *Sequencer) HandleFinalized(blocks []*chain.Block, abandoned []*chain.Entry) {
	abandonedByBlock := map[uint64][]*chain.Entry{}
	for _, entry := range abandoned {
		abandonedByBlock[entry.Block] = append(abandonedByBlock[entry.Block], entry)
	}
	for number, entries := range abandonedByBlock {
		candidates := listVoided(entries, chain.VoidMark{})
		if slices.ContainsFunc(candidates, func(entry *chain.Entry) bool { return entry.Kind == chain.KindBatch }) {
			s.voidCandidates[number] = append(s.voidCandidates[number], candidates...)
		}
	}
	for _, block := range blocks {
		s.HandleFinalBlock(block.Number(), block)
	}
	finalCount := 0
	for finalCount < min(len(s.finalVoids), maxCheckedVoidCount) && s.hasNotice(s.finalVoids[finalCount], s.chain.Final()) {
		finalCount++
	}
	s.finalVoids, s.queuedVoidCount = s.finalVoids[finalCount:], max(s.queuedVoidCount-finalCount, 0)
	if len(s.finalVoids) == 0 {
		s.finalVoids = nil
	}
}

// HandleFinalBlock derives the notices of the final block with that number. block is nil if it is pruned.
func (s *Sequencer) HandleFinalBlock(number uint64, block *chain.Block) {
	if block != nil {
		if mark, isMarked := chain.GetVoidMark(block.SealEntry().Seal().Header); isMarked {
			s.finalVoids = appendVoids(s.finalVoids, listVoided(s.voidCandidates[number], mark), block.Entries)
		}
	}
	delete(s.voidCandidates, number)
}

// GetNeededFinalBlock returns the oldest block that HandleFinalBlock must get from the archive, or false.
func (s *Sequencer) GetNeededFinalBlock() (uint64, bool) {
	if len(s.voidCandidates) == 0 {
		return 0, false
	}
	number := slices.Min(slices.Collect(maps.Keys(s.voidCandidates)))
	return number, number <= s.chain.Final().Block
}

// HasPendingVoids reports whether an abandoned entry may still need a notice that is not final.
func (s *Sequencer) HasPendingVoids() bool { return len(s.voidCandidates) > 0 || len(s.finalVoids) > 0 }

// ListUnwrittenVoids returns those of the next notices of final voids that the chain lacks.
func (s *Sequencer) ListUnwrittenVoids() []chain.Notice {
	next := slices.Clone(s.finalVoids[:min(len(s.finalVoids), maxCheckedVoidCount)])
	return slices.DeleteFunc(next, func(notice chain.Notice) bool { return s.hasNotice(notice, s.chain.Head()) })
}

// AdoptVoids takes a peer's ListUnwrittenVoids, unless this producer has notices of its own to write. The peer repeats them.
func (s *Sequencer) AdoptVoids(notices []chain.Notice) {
	if len(s.finalVoids) == 0 {
		s.finalVoids, s.queuedVoidCount = slices.Clone(notices), 0
	}
}

// listVoided returns the abandoned entries of the block of mark that it covers and that can have been
// preconfirmed: those of a quorum epoch, and their ancestors.
func listVoided(abandoned []*chain.Entry, mark chain.VoidMark) (voided []*chain.Entry) {
	hasQuorumChild := map[common.Hash]bool{}
	for _, entry := range slices.Backward(abandoned) {
		if entry.FirstIndex >= mark.Index && (!entry.Solo || hasQuorumChild[entry.Hash]) {
			voided, hasQuorumChild[entry.Parent] = append(voided, entry), true
		}
	}
	slices.Reverse(voided)
	return voided
}

func (s *Sequencer) hasNotice(notice chain.Notice, after *chain.Entry) bool {
	version, _ := s.chain.GetVersion(after.Position())
	return slices.Contains(s.chain.Ledger().GetNotices(notice.Hash, version), notice)
}

// queueFinalVoids queues the next notices of final voids that the leader's chain lacks.
func (s *Sequencer) queueFinalVoids() {
	for end := min(len(s.finalVoids), s.queuedVoidCount+maxCheckedVoidCount); s.queuedVoidCount < end; s.queuedVoidCount++ {
		if notice := s.finalVoids[s.queuedVoidCount]; !s.hasNotice(notice, s.chain.Head()) {
			s.voids = append(s.voids, notice)
		}
	}
}
