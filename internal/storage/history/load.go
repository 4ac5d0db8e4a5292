package history

import (
	"context"
	"io"
	"math"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

const (
	// loadTimeConstant is the age at which a block counts for 1/e of a new one.
	loadTimeConstant = 4 * time.Second
	// minWriteBytesPerSecond and minScrubBytesPerSecond are the rates of an idle chain.
	minWriteBytesPerSecond = 128 << 20
	minScrubBytesPerSecond = 32 << 20
	// The rates of flushes and of merges are these multiples of the rate of new index items.
	flushRateFactor = 4
	mergeRateFactor = 12
	// copyRateFactor is the same for the rate of all new bytes, so that a backfill catches up with the chain.
	copyRateFactor = 2
	// scrubRateFactor lets a scrub catch up with the writer.
	scrubRateFactor = 2
	// A busy chain has more index files, which saves most of the merging. Each indexRatePerExtraPage bytes per second,
	// or about 4,000 payments, allow a lookup one more page.
	indexRatePerExtraPage = 256 << 10
	maxExtraPageCount     = 48
)

// Load paces background work by the rate at which blocks arrive. It is safe for concurrent use.
type Load struct {
	flushLimiter, mergeLimiter, copyLimiter *rate.Limiter
	mu                                      struct {
		sync.Mutex
		// The rates are in bytes per second, as of recordedAt.
		indexRate, totalRate float64
		recordedAt           time.Time
	}
}

// NewLoad returns the Load of an idle chain.
func NewLoad() *Load {
	newLimiter := func() *rate.Limiter { return rate.NewLimiter(minWriteBytesPerSecond, diskio.BulkChunkBytes) }
	return &Load{flushLimiter: newLimiter(), mergeLimiter: newLimiter(), copyLimiter: newLimiter()}
}

// RecordBlock counts a new block of the chain. A copied one does not count, or a backfill would raise its own pace.
func (l *Load) RecordBlock(block *chain.Block) {
	blockBytes := 0
	for _, entry := range block.Entries {
		blockBytes += len(entry.Encoded)
	}
	l.recordBlock(time.Now(), blockBytes, int(block.SealEntry().Count)*itemsPerTransfer*itemBytes)
}

func (l *Load) recordBlock(now time.Time, blockBytes, indexBytes int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	seconds := loadTimeConstant.Seconds()
	decay := math.Exp(-max(0, now.Sub(l.mu.recordedAt).Seconds()) / seconds)
	l.mu.indexRate = l.mu.indexRate*decay + float64(indexBytes)/seconds
	l.mu.totalRate = l.mu.totalRate*decay + float64(blockBytes+indexBytes)/seconds
	l.mu.recordedAt = now
	l.flushLimiter.SetLimit(rate.Limit(max(minWriteBytesPerSecond, flushRateFactor*l.mu.indexRate)))
	l.mergeLimiter.SetLimit(rate.Limit(max(minWriteBytesPerSecond, mergeRateFactor*l.mu.indexRate)))
	l.copyLimiter.SetLimit(rate.Limit(max(minWriteBytesPerSecond, copyRateFactor*l.mu.totalRate)))
}

func (l *Load) countExtraPages() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return min(maxExtraPageCount, int(l.mu.indexRate/indexRatePerExtraPage))
}

func (l *Load) getScrubBytesPerSecond() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return int(max(minScrubBytesPerSecond, scrubRateFactor*l.mu.totalRate))
}

// NewScrubPacer returns a pacer that keeps the disk busy for at most the fraction dutyCycle of the time.
func (l *Load) NewScrubPacer(dutyCycle float64) diskio.Pacer {
	return diskio.NewVariablePacer(l.getScrubBytesPerSecond, dutyCycle)
}

// LimitCopy paces the copy of a segment to output.
func (l *Load) LimitCopy(ctx context.Context, output io.Writer) io.Writer {
	return diskio.LimitWriter(ctx, output, l.copyLimiter)
}
