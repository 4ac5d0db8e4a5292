package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/ctxtime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveapi"
	"github.com/zamora-pay/zanzibar/internal/storage/history"
)

// After all producers were lost, two final chains share one genesis: the one that restarted from a backup, and the one that it
// replaced, which lives on in later backups and old disks. A block's hash covers the chain before it, so two archives are
// on one chain if they agree at the lower of their heights. No producer joins its peers or takes their snapshot without that.

const (
	comparisonRetryInterval = 100 * time.Millisecond
	// snapshotArchiveTimeout bounds the wait for a peer to archive the block of a downloaded snapshot.
	snapshotArchiveTimeout = 3 * time.Second
	peerAnswerTimeout      = 3 * time.Second
)

// ErrOtherChain reports that the final blocks of a data directory contradict those of the running producers.
var ErrOtherChain = errors.New("the data directory holds another chain than the running producers")

// recordFinal raises newestFinal to seal. One goroutine calls it at a time.
func (s *Store) recordFinal(seal *chain.Entry) {
	if seal.Block > s.newestFinal.Load().Number {
		s.newestFinal.Store(new(archiveapi.IdentifyBlock(seal)))
	}
}

// findNewestStored returns the newest final block of the block files and the snapshots that is readable.
func (s *Store) findNewestStored() archiveapi.BlockID {
	newest := archiveapi.IdentifyBlock(s.genesisSeal)
	if seal, err := s.state.ReadSnapshotSeal(); err == nil {
		newest = archiveapi.IdentifyBlock(seal)
	}
	// A failed read removes a corrupt block from the coverage.
	for number := s.blocks.GetCoverage().GetHeight(); number > newest.Number; number = min(number-1, s.blocks.GetCoverage().GetHeight()) {
		if seal, err := s.blocks.ReadSeal(number); err == nil {
			return archiveapi.IdentifyBlock(seal)
		}
	}
	return newest
}

// judgeBlock reports whether block is on this producer's final chain. The indexes answer for blocks that are pruned.
func (s *Store) judgeBlock(block archiveapi.BlockID) archiveapi.Verdict {
	own := *s.newestFinal.Load()
	if block.Number > own.Number {
		return archiveapi.VerdictUnknown
	} else if block.Number < own.Number {
		if seal, err := s.readFinalSeal(block.Number); err == nil {
			own = archiveapi.IdentifyBlock(seal)
		} else if own.Hash, err = s.blocks.ReadBlockHash(block.Number); err != nil {
			return s.judgeAbsentBlock(block)
		}
	}
	if own.Hash == block.Hash {
		return archiveapi.VerdictSame
	}
	return archiveapi.VerdictDifferent
}

func (s *Store) judgeAbsentBlock(block archiveapi.BlockID) archiveapi.Verdict {
	child, err := s.blocks.ReadSeal(block.Number + 1)
	switch {
	case err != nil:
		return s.judgeIndexedBlock(block)
	case child.Seal().Header.ParentHash == block.Hash:
		return archiveapi.VerdictSame
	}
	return archiveapi.VerdictDifferent
}

func (s *Store) judgeIndexedBlock(block archiveapi.BlockID) archiveapi.Verdict {
	key := history.GetBlockKey(block.Hash)
	slots, _, coverage, err := s.lookUpIndexes(key)
	if s.cold != nil && err == nil && !coverage.Covers(block.Number, block.Number) {
		var answer indexAnswer
		answer, err = coldReader{s.cold}.lookUp(key, chain.Slot{Block: block.Number}, block.Number, 1)
		slots, coverage = answer.slots, coldReader{s.cold}.omitUnverifiable(answer.coverage)
	}
	switch {
	case err != nil || !coverage.Covers(block.Number, block.Number):
		return archiveapi.VerdictUnknown
	case slices.Contains(slots, chain.Slot{Block: block.Number}):
		return archiveapi.VerdictSame
	default:
		return archiveapi.VerdictDifferent
	}
}

// GetGeneration implements archiveserver.Store.
func (s *Store) GetGeneration() uint64 { return s.newestFinal.Load().Generation }

// SetTip takes the producer's best quorum entry, which must be its final seal or a descendant. A generation
// that the producer has only heard of or promised does not count, because a disk of a replaced chain learns those too.
func (s *Store) SetTip(tip chain.Position) { s.tipGeneration.Store(chain.GetGeneration(tip.Epoch)) }

func (s *Store) getTipGeneration() uint64 { return max(s.tipGeneration.Load(), s.GetGeneration()) }

// CompareBlock implements archiveserver.Store.
func (s *Store) CompareBlock(block archiveapi.BlockID) *archiveapi.Comparison {
	return &archiveapi.Comparison{
		Verdict: s.judgeBlock(block), NewestFinal: *s.newestFinal.Load(),
		ArchivedHeight: s.limitToWritten(s.state.Height.Load()), IsRunning: s.isRestored.Load(), TipGeneration: s.getTipGeneration(),
	}
}

// peerComparison is a peer's answer for own, with the verdict at the lower of the two heights. Its Comparison is nil without an answer.
type peerComparison struct {
	*archiveapi.Comparison
	// height is the block that the verdict is about.
	height uint64
}

func (s *Store) compareWithPeer(ctx context.Context, peerIndex int, own archiveapi.BlockID) peerComparison {
	answer, err := s.options.Remote.CompareBlock(ctx, peerIndex, own)
	if err != nil {
		return peerComparison{}
	} else if answer.NewestFinal.Number >= own.Number {
		return peerComparison{answer, own.Number}
	}
	answer.Verdict = s.judgeBlock(answer.NewestFinal)
	return peerComparison{answer, answer.NewestFinal.Number}
}

func (s *Store) compareWithPeers(ctx context.Context, own archiveapi.BlockID) []peerComparison {
	comparisons := make([]peerComparison, s.options.Remote.CountProducers())
	var group sync.WaitGroup
	for index := range comparisons {
		group.Go(func() { comparisons[index] = s.compareWithPeer(ctx, index, own) })
	}
	group.Wait()
	return comparisons
}

func (c peerComparison) hasVerdict(verdict archiveapi.Verdict) bool {
	return c.Comparison != nil && c.Verdict == verdict
}

// checkAgreement returns ErrOtherChain if the peer is running, and on another chain.
func (c peerComparison) checkAgreement() error {
	if c.hasVerdict(archiveapi.VerdictDifferent) && c.IsRunning {
		return fmt.Errorf("%w: they differ at block %d; move the directory away, and start with an empty one or with a backup of the current chain", ErrOtherChain, c.height)
	}
	return nil
}

// CountRunningPeers returns the number of peers that have restored their state, and answer within peerAnswerTimeout.
func (s *Store) CountRunningPeers(ctx context.Context) (peerCount int) {
	ctx, cancel := context.WithTimeout(ctx, peerAnswerTimeout)
	defer cancel()
	for _, peer := range s.compareWithPeers(ctx, archiveapi.IdentifyBlock(s.genesisSeal)) {
		if peer.Comparison != nil && peer.IsRunning {
			peerCount++
		}
	}
	return peerCount
}

// IsEmpty reports whether the archive has no block after the genesis.
func (s *Store) IsEmpty() bool { return s.newestFinal.Load().Number == 0 }

// ConfirmChain precedes Restore on a disk that came from a backup. It waits until a running peer has the newest stored
// block, or every peer has answered and none contradicts it, as when all were restored. It fails if a running peer does.
//
// A peer may have neither that block nor its index. The final blocks of one generation form one chain, so such an
// answer counts unless a recovery has intervened.
func (s *Store) ConfirmChain(ctx context.Context) error {
	own := *s.newestFinal.Load()
	for attempt, isExplained := 0, false; ; attempt++ {
		isConfirmed, isUnanimous, isUndecided := false, true, false
		for _, peer := range s.compareWithPeers(ctx, own) {
			if err := peer.checkAgreement(); err != nil {
				return err
			}
			isSame, isUnknown := peer.hasVerdict(archiveapi.VerdictSame), peer.hasVerdict(archiveapi.VerdictUnknown)
			isConfirmed = isConfirmed || isSame && peer.IsRunning && peer.height == own.Number
			isUnanimous = isUnanimous && (isSame || isUnknown)
			isUndecided = isUndecided || isUnknown && peer.TipGeneration != own.Generation
		}
		if isConfirmed || isUnanimous && (!isUndecided || s.isGenerationContinued(ctx, own)) {
			return nil
		}
		if isUnanimous && !isExplained {
			isExplained = true
			s.options.Logger.Error("a recovery may have replaced the restored chain, and no peer can compare its "+
				"block; use an empty disk or a newer backup", "block", own.Number)
		} else if attempt == 0 {
			s.options.Logger.Warn(
				"waiting for a running producer, or all peers, to confirm the restored chain",
				"block",
				own.Number,
			)
		}
		if err := ctxtime.Sleep(ctx, comparisonRetryInterval); err != nil {
			return err
		}
	}
}

// isGenerationContinued reports whether a quorum of the generation of own has sealed the peers' oldest block after it.
// The void blocks of a recovery are solo blocks of the replaced generation, and so prove nothing.
func (s *Store) isGenerationContinued(ctx context.Context, own archiveapi.BlockID) bool {
	ctx, cancel := context.WithTimeout(ctx, peerAnswerTimeout)
	defer cancel()
	// Any one answer will do.
	inventories, _ := s.options.Remote.ListInventories(ctx)
	later := mergeOfferedBlocks(inventories).Intersect(history.Coverage{{First: own.Number + 1, Last: math.MaxInt64}})
	if len(later) == 0 {
		return false
	}
	seal, err := s.options.Remote.GetSeal(ctx, later[0].First)
	return err == nil && !seal.Solo && chain.GetGeneration(seal.Epoch) == own.Generation
}

// CheckChain fails with ErrOtherChain if the peers show that the final chain of this producer has been replaced.
func (s *Store) CheckChain(ctx context.Context) error {
	return s.checkNotReplaced(ctx, *s.newestFinal.Load())
}

// checkNotReplaced fails if every peer is running on another chain, or one is on a chain of a later generation.
// A peer that is not may itself be the one with an old disk, and one of an earlier generation is.
func (s *Store) checkNotReplaced(ctx context.Context, own archiveapi.BlockID) (err error) {
	isUnanimous, comparisons := true, make(chan peerComparison, s.options.Remote.CountProducers())
	for index := range cap(comparisons) {
		go func() { comparisons <- s.compareWithPeer(ctx, index, own) }()
	}
	for range cap(comparisons) {
		peer := <-comparisons
		if err = peer.checkAgreement(); err == nil {
			isUnanimous = false
			continue
		}
		order := cmp.Or(cmp.Compare(peer.TipGeneration, s.getTipGeneration()), cmp.Compare(peer.NewestFinal.Generation, own.Generation))
		if order > 0 {
			return err
		}
		isUnanimous = isUnanimous && order == 0
	}
	if !isUnanimous {
		return nil
	}
	return err
}

// checkSnapshot returns nil once one peer has shown that the downloaded snapshot at seal may replace the local state:
// it contradicts no local final block, and that peer's archive is written up to it. The producer then drops entries up to seal.
func (s *Store) checkSnapshot(ctx context.Context, seal *chain.Entry) error {
	snapshot, own := archiveapi.IdentifyBlock(seal), *s.newestFinal.Load()
	if s.judgeBlock(snapshot) == archiveapi.VerdictDifferent {
		return fmt.Errorf("the snapshot of block %d contradicts the stored final block", seal.Block)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan error, s.options.Remote.CountProducers())
	for index := range cap(results) {
		go func() { results <- s.waitForPeerArchive(ctx, index, snapshot, own) }()
	}
	var failures error
	for range cap(results) {
		err := <-results
		if err == nil {
			return nil
		}
		failures = errors.Join(failures, err)
	}
	return fmt.Errorf("the snapshot of block %d is not used: %w", seal.Block, failures)
}

func (s *Store) waitForPeerArchive(ctx context.Context, peerIndex int, snapshot, own archiveapi.BlockID) error {
	if peer := s.compareWithPeer(ctx, peerIndex, own); peer.Comparison == nil {
		return errors.New("a peer does not answer")
	} else if peer.Verdict == archiveapi.VerdictDifferent {
		return fmt.Errorf("a peer contradicts the stored final block %d", peer.height)
	}
	for deadline := time.Now().Add(snapshotArchiveTimeout); ; {
		peer, err := s.options.Remote.CompareBlock(ctx, peerIndex, snapshot)
		switch {
		case err != nil:
			return err
		case peer.Verdict == archiveapi.VerdictDifferent:
			return errors.New("a peer has another block at that height")
		case peer.Verdict == archiveapi.VerdictSame && peer.ArchivedHeight >= snapshot.Number:
			return nil
		case time.Now().After(deadline):
			err = fmt.Errorf("a peer has archived only the blocks up to %d", peer.ArchivedHeight)
		}
		if err = cmp.Or(err, ctxtime.Sleep(ctx, comparisonRetryInterval)); err != nil {
			return err
		}
	}
}
