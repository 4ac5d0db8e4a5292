package archive

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/chain"
	"github.com/zamora-pay/zanzibar/internal/diskio"
	"github.com/zamora-pay/zanzibar/internal/history"
)

// The methods with which producers compare their archives, with the type of their answer.
const (
	inventoryMethod         = "inventory"          // inventory
	certificateCountsMethod = "certificate-counts" // []certificateCount, for the blocks From.Block to Height
)

const (
	// minCopyCount is the number of producers that should hold each block.
	minCopyCount = 2
	// defaultInventoryPeriod is also the time that the peers get to store a new block.
	defaultInventoryPeriod = 5 * time.Second
	// maxComparedBlocks bounds the blocks of one certificateCountsMethod request.
	maxComparedBlocks = 256
)

// inventory lists the blocks that a producer holds and does not know to be corrupt.
type inventory struct {
	RetentionFloor uint64
	Blocks         history.Coverage
}

func (s *Store) getInventory() *inventory {
	return &inventory{s.getRetentionFloor(), s.blocks.GetCoverage()}
}

// measureReplication counts the blocks with too few copies, once a period. A silent peer has no copy.
func (s *Store) measureReplication(ctx context.Context) error {
	height := s.height.Load()
	if err := diskio.Sleep(ctx, s.options.inventoryPeriod); err != nil || s.options.Remote == nil {
		return err
	}
	answers, _ := askAll(ctx, s.options.Remote, inventoryMethod, &query{}, func(*inventory) bool { return false })
	answers = slices.DeleteFunc(answers, func(answer *inventory) bool { return answer == nil })
	s.scrubs.underReplicatedCount.Store(countUnderReplicated(append(answers, s.getInventory()), s.GetCompleteFloor(), height))
	return nil
}

// countUnderReplicated returns the number of blocks from first to last that fewer than minCopyCount of
// inventories hold. It leaves out the blocks that only one of them is configured to retain.
func countUnderReplicated(inventories []*inventory, first, last uint64) uint64 {
	var floors []uint64
	var once, twice history.Coverage
	for _, held := range inventories {
		floors = append(floors, held.RetentionFloor)
		once, twice = once.Merge(held.Blocks), twice.Merge(once.Intersect(held.Blocks))
	}
	slices.Sort(floors)
	return twice.CountMissing(max(first, floors[min(minCopyCount, len(floors))-1]), last)
}

// certificateCount summarizes the certificates of one block.
type certificateCount struct{ AttachedPaymentCount, DetachedCount uint32 }

func (s *Store) countCertificates(first, last uint64) (*[]certificateCount, error) {
	if first > last || last-first >= maxComparedBlocks {
		return nil, fmt.Errorf("blocks %d to %d: expected 1 to %d blocks", first, last, maxComparedBlocks)
	}
	counts := make([]certificateCount, last-first+1)
	for offset := range counts {
		// A block that is pruned or unreadable has no certificate to offer.
		held, _, _ := s.readCertificates(first + uint64(offset))
		counts[offset] = certificateCount{held.GetAttachedCount(), uint32(len(held.Detached))}
	}
	return &counts, nil
}

// copyBetterCertificates downloads the certificates of each retained block of which a peer in reach has more.
// A slot that is lost or zeroed looks like that of a block without a certificate, so only this comparison finds it.
func (s *Store) copyBetterCertificates(ctx context.Context, pace diskio.Pacer) error {
	if s.options.Remote == nil {
		return nil
	}
	for first, height := s.GetCompleteFloor(), s.height.Load(); first <= height; first += maxComparedBlocks {
		start, last := time.Now(), min(height, first+maxComparedBlocks-1)
		own, err := s.countCertificates(first, last)
		if err != nil {
			return err
		}
		answers, _ := askAll(ctx, s.options.Remote, certificateCountsMethod, &query{From: chain.Slot{Block: first}, Height: last},
			func(*[]certificateCount) bool { return true })
		if len(answers) == 0 {
			break
		}
		var copied []chain.BlockCertificates
		for offset, held := range *own {
			var best certificateCount
			for _, answer := range answers {
				if answer != nil && offset < len(*answer) {
					best.AttachedPaymentCount = max(best.AttachedPaymentCount, (*answer)[offset].AttachedPaymentCount)
					best.DetachedCount = max(best.DetachedCount, (*answer)[offset].DetachedCount)
				}
			}
			if best.AttachedPaymentCount > held.AttachedPaymentCount || best.DetachedCount > held.DetachedCount {
				slot := chain.Slot{Block: first + uint64(offset), Index: max(1, best.AttachedPaymentCount) - 1}
				// The next scrub asks again for what a peer fails to send.
				certificates, _ := s.options.Remote.fetchCertificates(ctx, slot, common.Hash{})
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
