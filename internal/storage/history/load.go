package history

import (
	"context"
	"math"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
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
	// scrubRateFactor is the same for the rate of all new bytes, so that a scrub catches up with the writer.
	scrubRateFactor = 2
	// A busy chain has more index files, which saves most of the merging. Each indexRatePerExtraPage bytes per second,
	// or about 4,000 payments, allow a lookup one more page.
	indexRatePerExtraPage = 256 << 10
	maxExtraPageCount     = 48
)

// Load paces background work by the rate at which blocks arrive. It is safe for concurrent use.
type Load struct {
	flushLimiter, mergeLimiter *rate.Limiter
	mu                         struct {
		sync.Mutex
		// The rates are in bytes per second, as of recordedAt.
		indexRate, totalRate float64
		recordedAt           time.Time
	}
}

// NewLoad returns the Load of an idle chain.
func NewLoad() *Load {
	newLimiter := func() *rate.Limiter { return rate.NewLimiter(minWriteBytesPerSecond, diskio.BulkChunkBytes) }
	return &Load{flushLimiter: newLimiter(), mergeLimiter: newLimiter()}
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
	return func(ctx context.Context, byteCount int, duration time.Duration) error {
		return diskio.NewPacer(l.getScrubBytesPerSecond(), dutyCycle)(ctx, byteCount, duration)
	}
}
