package archiveserver

import (
	"context"
	"io"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveapi"
	"github.com/zamora-pay/zanzibar/internal/storage/history"
)

// Store answers without its peers. It is safe for concurrent use.
type Store interface {
	archiveapi.TieredLookups
	GetGenesis() *chain.Genesis
	// GetGeneration returns the generation of the newest final block.
	GetGeneration() uint64
	GetStatus() archiveapi.Status
	GetInventory() *archiveapi.Inventory
	CompareBlock(block archiveapi.BlockID) *archiveapi.Comparison
	// WaitForStoredHeight waits briefly for the block at height to reach the disk.
	WaitForStoredHeight(ctx context.Context, height uint64)
	// WaitForPacedHeight is WaitForStoredHeight for background work. It waits longer, and does not hurry the writer.
	WaitForPacedHeight(ctx context.Context, height uint64)
	// WaitForFinalHeight waits until the block at height is final, or ctx ends.
	WaitForFinalHeight(ctx context.Context, height uint64)
	// CopyBlocks writes the answer to RangeMethod, and calls afterBlock after each block.
	CopyBlocks(body io.Writer, first, last uint64, afterBlock func(number uint64) error) error
	// ExportSegment writes the answer to SegmentMethod.
	ExportSegment(body io.Writer, blocks history.Range) error
	// ExportIndex writes the answer to IndexMethod.
	ExportIndex(body io.Writer, blocks history.Range) error
	ReadVoidSet(from, to uint64) (*history.VoidSet, error)
	CountCertificates(first, last uint64) (*[]archiveapi.CertificateCount, error)
	// AcceptCertificates reports whether the sender need not upload them again.
	AcceptCertificates(ctx context.Context, uploaded chain.BlockCertificates) bool
}
