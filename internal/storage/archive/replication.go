package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/base/ctxtime"
	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveapi"
	"github.com/zamora-pay/zanzibar/internal/storage/history"
)

const (
	// defaultInventoryPeriod is also the time that the peers get to store a new block.
	defaultInventoryPeriod = 5 * time.Second
	// maxComparedBlocks bounds the blocks of one CertificateCountsMethod request.
	maxComparedBlocks = 256
)

var errNoComparison = errors.New("the certificates are not compared with the peers")

// GetInventory implements archiveserver.Store.
func (s *Store) GetInventory() *archiveapi.Inventory {
	return &archiveapi.Inventory{RetentionFloor: s.getRetentionFloor(), Blocks: s.blocks.GetCoverage(), RetentionBlocks: s.options.RetentionBlocks}
}

// measureReplication counts the blocks with too few copies, once a period. A silent peer has no copy.
func (s *Store) measureReplication(ctx context.Context) error {
	height := s.state.Height.Load()
	if err := ctxtime.Sleep(ctx, s.options.inventoryPeriod); err != nil || s.options.Remote == nil {
		return err
	}
	answers, err := s.options.Remote.ListInventories(ctx)
	answers = slices.DeleteFunc(answers, func(answer *archiveapi.Inventory) bool { return answer == nil })
	unavailable := s.unavailable.Load().Merge(history.Coverage{{Last: s.getRetentionFloor() - 1}})
	s.scrubber.RecordInventories(s.options.Genesis.Members(),
		append(answers, s.GetInventory()), unavailable, height, s.countLostBlocks(height))
	if isLonger := slices.ContainsFunc(answers, s.hasLongerRetention); isLonger || err == nil {
		s.isPeerRetentionLonger.Store(isLonger)
	}
	return nil
}

// countLostBlocks counts the unavailable blocks that this producer had stored at its start, or after an older one that it still serves.
// The main index covers those, unlike the blocks that the peers pruned while the producer was down. It may also cover some that an earlier retention deleted.
func (s *Store) countLostBlocks(height uint64) uint64 {
	lost := s.unavailable.Load().Intersect(s.index.GetCoverage())
	return history.Coverage{{Last: height}}.Subtract(lost).CountMissing(min(s.initialDeletedFloor, s.getBackfillFloor()), height)
}

func (s *Store) hasLongerRetention(peer *archiveapi.Inventory) bool {
	own := s.options.RetentionBlocks
	return own != 0 && (peer.RetentionBlocks == 0 || peer.RetentionBlocks > own)
}

// CountCertificates implements archiveserver.Store.
func (s *Store) CountCertificates(first, last uint64) (*[]archiveapi.CertificateCount, error) {
	if first > last || last-first >= maxComparedBlocks {
		return nil, fmt.Errorf("blocks %d to %d: expected 1 to %d blocks", first, last, maxComparedBlocks)
	}
	counts := make([]archiveapi.CertificateCount, last-first+1)
	for offset := range counts {
		// A block that is pruned or unreadable has no certificate to offer.
		held, _, err := s.readCertificates(first + uint64(offset))
		if err != nil {
			held = s.cold.readPendingCertificates(first + uint64(offset))
		}
		counts[offset] = archiveapi.CertificateCount{AttachedPaymentCount: held.GetAttachedCount(), DetachedCount: uint32(len(held.Detached))}
	}
	return &counts, nil
}

// copyBetterCertificates downloads the certificates of each retained block of which a peer in reach has more.
// A certificate that is lost looks like none, so only this comparison finds it.
func (s *Store) copyBetterCertificates(ctx context.Context, pace diskio.Pacer) error {
	if s.options.Remote == nil {
		return nil
	}
	for first, height := min(s.GetCompleteFloor(), s.getBackfillFloor()), s.state.Height.Load(); first <= height; first += maxComparedBlocks {
		if err := s.copyCertificateRange(ctx, history.Range{First: first, Last: min(height, first+maxComparedBlocks-1)}, pace, false); errors.Is(err, errNoComparison) {
			break
		} else if err != nil {
			return err
		}
	}
	return ctx.Err()
}

// copyCertificateRange is copyBetterCertificates for at most maxComparedBlocks blocks. If needsAllPeers is set,
// it fails unless the producer then has all that any peer has. Otherwise the next scrub asks again.
func (s *Store) copyCertificateRange(ctx context.Context, blocks history.Range, pace diskio.Pacer, needsAllPeers bool) error {
	if err := s.checkTailSpace(); err != nil {
		return err
	}
	start := time.Now()
	own, err := s.CountCertificates(blocks.First, blocks.Last)
	if err != nil {
		return err
	}
	answers, err := s.options.Remote.ListCertificateCounts(ctx, blocks, needsAllPeers)
	if len(answers) == 0 || err != nil && needsAllPeers {
		return fmt.Errorf("%w: %w", errNoComparison, err)
	}
	var copied []chain.BlockCertificates
	var failure error
	for offset, held := range *own {
		var best archiveapi.CertificateCount
		for _, answer := range answers {
			if answer != nil && offset < len(*answer) {
				best.AttachedPaymentCount = max(best.AttachedPaymentCount, (*answer)[offset].AttachedPaymentCount)
				best.DetachedCount = max(best.DetachedCount, (*answer)[offset].DetachedCount)
			}
		}
		if best.AttachedPaymentCount <= held.AttachedPaymentCount && best.DetachedCount <= held.DetachedCount {
			continue
		}
		// The request ends with the first answer that certifies the slot. None does for an index past the block.
		slot := chain.Slot{Block: blocks.First + uint64(offset), Index: max(1, best.AttachedPaymentCount) - 1}
		if best.DetachedCount > 0 {
			slot.Index = math.MaxUint32
		}
		certificates, err := s.options.Remote.FetchCertificates(ctx, slot, common.Hash{})
		if needsAllPeers && err != nil && certificates.Select(slot.Index, common.Hash{}).IsEmpty() {
			failure = fmt.Errorf("copy the certificates of block %d: %w", slot.Block, err)
		}
		copied = append(copied, s.omitForeignCertificate(certificates))
	}
	if err := s.writeCertificates(ctx, slices.DeleteFunc(copied, chain.BlockCertificates.IsEmpty)); err != nil {
		return err
	}
	return cmp.Or(failure, pace(ctx, 0, time.Since(start)))
}
