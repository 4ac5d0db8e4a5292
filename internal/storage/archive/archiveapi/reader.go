package archiveapi

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/storage/history"
)

// PaymentLocation is a payment in a final block.
type PaymentLocation = history.PaymentLocation

// Reader reads final history. It is safe for concurrent use, and callers must not modify the results.
//
// A negative answer is complete for the retained blocks up to the height through, or to. If no source
// can give one, the error wraps chainview.ErrUnavailable. For a block below the retention, it wraps
// chainview.ErrPruned, and so it does for a result that would omit a pruned payment.
type Reader interface {
	GetBlock(ctx context.Context, number uint64) (*chain.Block, error)
	GetSeal(ctx context.Context, number uint64) (*chain.Entry, error)
	// GetPaymentAt returns the payment at slot, which must exist, without reading its whole block.
	GetPaymentAt(ctx context.Context, slot chain.Slot) (*PaymentLocation, error)
	// GetPaymentPaths returns the Merkle paths of the payment at slot among the first leafCounts payments of its block.
	// The error wraps chainview.ErrUnknownArchiveMethod if only GetBlock can supply them.
	GetPaymentPaths(ctx context.Context, slot chain.Slot, leafCounts []uint32) (*chain.PaymentPaths, error)
	// FindBlock returns the number of the block with hash, which may be above through.
	FindBlock(ctx context.Context, hash common.Hash, through uint64) (number uint64, found bool, err error)
	// FindPayment returns the payment with hash or that intent ID, which may be above through, or nil. It fails with
	// chainview.ErrPaymentPruned or chainview.ErrPaymentMaybePruned rather than return nil for a pruned one.
	FindPayment(ctx context.Context, hash common.Hash, through uint64) (*PaymentLocation, error)
	// FindCertificate returns one certificate that proves the final payment with hash at slot, or none.
	FindCertificate(ctx context.Context, slot chain.Slot, hash common.Hash) (chain.BlockCertificates, error)
	// GetFinalityCertificate returns a complete certificate of a final block.
	GetFinalityCertificate(ctx context.Context, block chain.BlockSummary) (chain.FinalityCertificate, error)
	// GetVoids returns the void marks of the blocks from to to, in order.
	GetVoids(ctx context.Context, from, to uint64) ([]chain.VoidMark, error)
	// ListPayments returns up to limit payments from or to address, at or after from and in blocks up to
	// through, in chain order.
	ListPayments(ctx context.Context, address common.Address, from chain.Slot, through uint64, limit int) ([]PaymentLocation, error)
	// FindPageStart returns the slot from which ListPayments gives the last limit retained payments of address before
	// end, which is at most the first slot after a final block. It returns end if there is none.
	FindPageStart(ctx context.Context, address common.Address, end chain.Slot, limit int) (*chain.Slot, error)
}

// SnapshotSource is a node's live state. Calls may be concurrent, and writer may block for seconds.
type SnapshotSource interface {
	// WriteSnapshot writes the ledger snapshot at the newest final block, and returns that block's seal.
	WriteSnapshot(writer io.Writer) (seal *chain.Entry, err error)
}

// PaymentPage is one bounded part of the result of ListPayments.
type PaymentPage struct {
	Locations []PaymentLocation
	// Next is where the next page starts, unless IsLast is set.
	Next   chain.Slot
	IsLast bool
}

// CollectPages joins pages until there are limit payments or no more pages.
func CollectPages(from chain.Slot, limit int, getPage func(from chain.Slot, limit int) (*PaymentPage, error)) ([]PaymentLocation, error) {
	var locations []PaymentLocation
	for len(locations) < limit {
		page, err := getPage(from, limit-len(locations))
		if err != nil {
			return nil, err
		}
		locations, from = append(locations, page.Locations...), page.Next
		if page.IsLast {
			break
		}
	}
	return locations, nil
}

// MarkUnavailable makes err, unless it is nil, wrap one of the two errors of Reader.
func MarkUnavailable(err error) error {
	if err == nil || errors.Is(err, chainview.ErrUnavailable) || errors.Is(err, chainview.ErrPruned) {
		return err
	}
	return fmt.Errorf("%w: %w", chainview.ErrUnavailable, err)
}
