package archive

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/base/ctxtime"
	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveapi"
)

const (
	// defaultInventoryPeriod is also the time that the peers get to store a new block.
	defaultInventoryPeriod = 5 * time.Second
	// maxComparedBlocks bounds the blocks of one CertificateCountsMethod request.
	maxComparedBlocks = 256
)

// GetInventory implements archiveserver.Store.
func (s *Store) GetInventory() *archiveapi.Inventory {
	return &archiveapi.Inventory{RetentionFloor: s.getRetentionFloor(), Blocks: s.blocks.GetCoverage()}
}

// measureReplication counts the blocks with too few copies, once a period. A silent peer has no copy.
func (s *Store) measureReplication(ctx context.Context) error {
	height := s.state.Height.Load()
	if err := ctxtime.Sleep(ctx, s.options.inventoryPeriod); err != nil || s.options.Remote == nil {
		return err
	}
	answers, _ := s.options.Remote.ListInventories(ctx)
	answers = slices.DeleteFunc(answers, func(answer *archiveapi.Inventory) bool { return answer == nil })
	s.scrubber.RecordInventories(append(answers, s.GetInventory()), s.GetCompleteFloor(), height)
	return nil
}

// CountCertificates implements archiveserver.Store.
func (s *Store) CountCertificates(first, last uint64) (*[]archiveapi.CertificateCount, error) {
	if first > last || last-first >= maxComparedBlocks {
		return nil, fmt.Errorf("blocks %d to %d: expected 1 to %d blocks", first, last, maxComparedBlocks)
	}
	counts := make([]archiveapi.CertificateCount, last-first+1)
	for offset := range counts {
		// A block that is pruned or unreadable has no certificate to offer.
		held, _, _ := s.readCertificates(first + uint64(offset))
		counts[offset] = archiveapi.CertificateCount{AttachedPaymentCount: held.GetAttachedCount(), DetachedCount: uint32(len(held.Detached))}
	}
	return &counts, nil
}

// copyBetterCertificates downloads the certificates of each retained block of which a peer in reach has more.
// A slot that is lost or zeroed looks like that of a block without a certificate, so only this comparison finds it.
func (s *Store) copyBetterCertificates(ctx context.Context, pace diskio.Pacer) error {
	if s.options.Remote == nil {
		return nil
	}
	for first, height := s.GetCompleteFloor(), s.state.Height.Load(); first <= height; first += maxComparedBlocks {
		start, last := time.Now(), min(height, first+maxComparedBlocks-1)
		own, err := s.CountCertificates(first, last)
		if err != nil {
			return err
		}
		answers, _ := s.options.Remote.ListCertificateCounts(ctx, first, last)
		if len(answers) == 0 {
			break
		}
		var copied []chain.BlockCertificates
		for offset, held := range *own {
			var best archiveapi.CertificateCount
			for _, answer := range answers {
				if answer != nil && offset < len(*answer) {
					best.AttachedPaymentCount = max(best.AttachedPaymentCount, (*answer)[offset].AttachedPaymentCount)
					best.DetachedCount = max(best.DetachedCount, (*answer)[offset].DetachedCount)
				}
			}
			if best.AttachedPaymentCount > held.AttachedPaymentCount || best.DetachedCount > held.DetachedCount {
				slot := chain.Slot{Block: first + uint64(offset), Index: max(1, best.AttachedPaymentCount) - 1}
				// The next scrub asks again for what a peer fails to send.
				certificates, _ := s.options.Remote.FetchCertificates(ctx, slot, common.Hash{})
				copied = append(copied, certificates)
			}
		}
		if err := s.writeCertificates(ctx, slices.DeleteFunc(copied, chain.BlockCertificates.IsEmpty)); err != nil {
			return err
		}
		if err := pace(ctx, 0, time.Since(start)); err != nil {
			return err
		}
	}
	return ctx.Err()
}
