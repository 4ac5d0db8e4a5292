package archive

import (
	"context"
	"fmt"
	"math"
	"sync"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/storage/history"
)

// A producer may hold the only copy of a certificate, and a new disk copies those of the retained blocks only. So each
// producer compares its certificates with the object, also those that arrive after the upload. A new disk is complete
// only once its peers have done that for the expired blocks.

// amendedBlocks holds the blocks that have got a certificate since their last comparison with the storage began. It is
// safe for concurrent use, and its zero value is empty.
type amendedBlocks struct {
	mutex        sync.Mutex
	coverage     history.Coverage
	revisions    map[uint64]uint64
	lastRevision uint64
}

func (a *amendedBlocks) add(number uint64) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.revisions == nil {
		a.revisions = map[uint64]uint64{}
	}
	a.lastRevision++
	a.revisions[number] = a.lastRevision
	a.coverage = a.coverage.Merge(selectBlock(number))
}

func (a *amendedBlocks) getRevision(number uint64) uint64 {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.revisions[number]
}

// remove does nothing if the block has been added again since getRevision returned revision.
func (a *amendedBlocks) remove(number, revision uint64) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.revisions[number] == revision {
		delete(a.revisions, number)
		a.coverage = a.coverage.Subtract(selectBlock(number))
	}
}

func (a *amendedBlocks) list() history.Coverage {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.coverage
}

// recordCertificates follows the addition of a certificate to a block. It does no I/O. c may be nil.
func (c *coldHistory) recordCertificates(number uint64) {
	// The upload of a block that is not stored has not begun. A block enters the coverage before its upload reads the
	// certificates.
	if c != nil && c.blocks.GetCoverage().Covers(number, number) {
		c.amended.add(number)
	}
}

// readPendingCertificates returns the certificates of a stored block, unless the storage is known to have them. c may
// be nil.
func (c *coldHistory) readPendingCertificates(number uint64) chain.BlockCertificates {
	if c == nil || !c.listPendingBlocks().Covers(number, number) {
		return chain.BlockCertificates{}
	}
	own, err := c.planSegment(history.Range{First: number, Last: number}, nil)
	if err != nil {
		return chain.BlockCertificates{}
	}
	return own.Proofs[0].Certificates
}

// checkExpiredProofsAreUploaded fails while a peer has a certificate of an expired block that the storage may lack.
// Call it after the copy of the retained proofs. c may be nil.
func (c *coldHistory) checkExpiredProofsAreUploaded(ctx context.Context) error {
	if c == nil {
		return nil
	}
	// The blocks that expire later have been copied, so a running chain does not prolong the wait.
	if c.copiedProofsFloor == 0 {
		c.copiedProofsFloor = c.getBackfillFloor()
	}
	inventories, err := c.options.Remote.ListInventories(ctx)
	if err != nil {
		return err
	}
	// A peer also reports the certificates of the blocks that it retains, whether or not they are uploaded.
	floor := c.copiedProofsFloor
	for _, peer := range inventories {
		if peer != nil {
			floor = min(floor, max(1, peer.RetentionFloor))
		}
	}
	for _, expired := range mergeStoredBlocks(inventories).Subtract(history.Coverage{{First: floor, Last: math.MaxInt64}}) {
		for first := expired.First; first <= expired.Last; first += maxComparedBlocks {
			blocks := history.Range{First: first, Last: min(expired.Last, first+maxComparedBlocks-1)}
			if err := c.checkPeersCountNoCertificates(ctx, blocks); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *coldHistory) checkPeersCountNoCertificates(ctx context.Context, blocks history.Range) error {
	answers, err := c.options.Remote.ListCertificateCounts(ctx, blocks, true)
	for _, answer := range answers {
		if answer == nil {
			continue
		}
		for offset, count := range *answer {
			if count.AttachedPaymentCount > 0 || count.DetachedCount > 0 {
				return fmt.Errorf("a peer has not uploaded its certificates of block %d yet", blocks.First+uint64(offset))
			}
		}
	}
	return err
}
