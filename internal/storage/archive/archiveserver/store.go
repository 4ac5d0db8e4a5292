package archiveserver

import (
	"context"
	"io"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveapi"
	"github.com/zamora-pay/zanzibar/internal/storage/history"
)

// Store answers from the local disk alone. It is safe for concurrent use. A nil answer means that the object does not exist.
type Store interface {
	GetGenesis() *chain.Genesis
	// GetGeneration returns the generation of the newest final block.
	GetGeneration() uint64
	GetStatus() archiveapi.Status
	GetInventory() *archiveapi.Inventory
	CompareBlock(block archiveapi.BlockID) *archiveapi.Comparison
	// WaitForStoredHeight waits briefly for the block at height to reach the disk.
	WaitForStoredHeight(ctx context.Context, height uint64)
	// WaitForFinalHeight waits until the block at height is final, or ctx ends.
	WaitForFinalHeight(ctx context.Context, height uint64)
	ReadEncodedBlock(number uint64) ([]byte, error)
	// CopyBlocks writes the answer to RangeMethod, and calls afterBlock after each block.
	CopyBlocks(body io.Writer, first, last uint64, afterBlock func(number uint64) error) error
	// ExportSegment writes the answer to SegmentMethod.
	ExportSegment(body io.Writer, blocks history.Range) error
	// ExportIndex writes the answer to IndexMethod.
	ExportIndex(body io.Writer, blocks history.Range) error
	ReadSeal(number uint64) (*chain.Entry, error)
	ReadPaymentAt(slot chain.Slot) (*archiveapi.PaymentLocation, error)
	FindLocalBlock(hash common.Hash, through uint64) (*archiveapi.BlockNumber, error)
	FindLocalPayment(hash common.Hash, through uint64) (*archiveapi.PaymentLocation, error)
	FindLocalCertificates(slot chain.Slot, hash common.Hash) (*chain.BlockCertificates, error)
	FindLocalPageStart(address common.Address, end chain.Slot, limit int) (*chain.Slot, error)
	ReadPaymentPage(address common.Address, from chain.Slot, through uint64, limit int) (*archiveapi.PaymentPage, error)
	ReadVoids(from, to uint64) ([]chain.VoidMark, error)
	ReadVoidSet(from, to uint64) (*history.VoidSet, error)
	CountCertificates(first, last uint64) (*[]archiveapi.CertificateCount, error)
	ReadFinalityCertificates(blocks history.Range) (held []chain.FinalityCertificate, lastError error)
	// AcceptCertificates reports whether the sender need not upload them again.
	AcceptCertificates(ctx context.Context, uploaded chain.BlockCertificates) bool
}
