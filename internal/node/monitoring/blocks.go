package monitoring

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
)

const (
	// MaxGapIntervals is promise 1: the longest gap between sealed blocks, in block intervals.
	MaxGapIntervals = 1.5
	// viewPeriod is the least time between two views that the observer reads, and so the resolution of a gap.
	viewPeriod = 5 * time.Millisecond
	// maxSightingCount bounds the recent blocks.
	maxSightingCount = 1024
)

// sighting is the first view with a sealed height.
type sighting struct {
	height       uint64
	paymentCount uint32
	seenAt       time.Time
	// gap is the time since the previous sighting, or 0 for the first.
	gap time.Duration
}

// blockObserver records when new heights appear in a node's view.
type blockObserver struct {
	interval time.Duration
	logger   *slog.Logger
	gaps     prometheus.Histogram
	mu       struct {
		sync.Mutex
		sealedHeight, finalHeight uint64
		sealedAt, finalAt         time.Time
		sightings                 []sighting
	}
}

func newBlockObserver(interval time.Duration, logger *slog.Logger) *blockObserver {
	buckets := []float64{0.5, 0.9, 0.98, 1.02, 1.05, 1.1, 1.2, 1.3, 1.4, MaxGapIntervals, 2, 5, 30}
	for index := range buckets {
		buckets[index] *= interval.Seconds()
	}
	observer := &blockObserver{interval: interval, logger: logger, gaps: prometheus.NewHistogram(prometheus.HistogramOpts{
		Name: "zanzibar_block_gap_seconds", Help: "Time between two new sealed heights in this node's view.", Buckets: buckets,
	})}
	observer.mu.sealedAt, observer.mu.finalAt = time.Now(), time.Now()
	return observer
}

// WatchChain observes the views of a producer or gateway until ctx ends.
func (m *Monitor) WatchChain(ctx context.Context, source Chain) {
	m.chain.Store(&source)
	// Reading void marks may wait for the history, which must not delay a sighting.
	var group sync.WaitGroup
	group.Go(func() {
		watchViews(ctx, source, voidPeriod, func(view *chainview.View) { m.voids.observe(ctx, source, view) })
	})
	watchViews(ctx, source, viewPeriod, func(view *chainview.View) { m.blocks.observe(time.Now(), view) })
	group.Wait()
}

// watchViews calls observe with the newest view, at most once in period, until ctx ends.
func watchViews(ctx context.Context, source Chain, period time.Duration, observe func(*chainview.View)) {
	for {
		view, replaced := source.GetView()
		observe(view)
		time.Sleep(period)
		select {
		case <-replaced:
		case <-ctx.Done():
			return
		}
	}
}

func (o *blockObserver) observe(now time.Time, view *chainview.View) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if view.Final.Block > o.mu.finalHeight {
		o.mu.finalHeight, o.mu.finalAt = view.Final.Block, now
	}
	height, previousHeight := view.Sealed().Block, o.mu.sealedHeight
	o.mu.sealedHeight = height
	if height <= previousHeight {
		return
	}
	o.mu.sealedAt = now
	// The first height comes from the disk or a snapshot, and was sealed at an unknown time.
	if previousHeight == 0 {
		return
	}
	seen := sighting{height: height, paymentCount: view.Sealed().Count, seenAt: now}
	if count := len(o.mu.sightings); count > 0 {
		seen.gap = now.Sub(o.mu.sightings[count-1].seenAt)
		o.gaps.Observe(seen.gap.Seconds())
		if seen.gap.Seconds() > MaxGapIntervals*o.interval.Seconds() {
			o.logger.Warn("block gap over the limit", "gap", seen.gap, "previous_height", previousHeight, "height", height)
		}
	}
	o.mu.sightings = append(o.mu.sightings[max(0, len(o.mu.sightings)+1-maxSightingCount):], seen)
}

func (o *blockObserver) buildReport(now time.Time) BlockReport {
	o.mu.Lock()
	defer o.mu.Unlock()
	report := BlockReport{
		SealedHeight: o.mu.sealedHeight, FinalHeight: o.mu.finalHeight,
		SealedAge: now.Sub(o.mu.sealedAt).Seconds(), FinalAge: now.Sub(o.mu.finalAt).Seconds(),
	}
	for index, seen := range o.mu.sightings {
		isRecent := now.Sub(seen.seenAt) <= HistorySeconds*time.Second
		if isRecent {
			report.WorstGap = max(report.WorstGap, seen.gap.Seconds())
		}
		// The sighting before a recent one is the start of its gap.
		if next := min(index+1, len(o.mu.sightings)-1); now.Sub(o.mu.sightings[next].seenAt) <= HistorySeconds*time.Second {
			report.Sightings = append(report.Sightings, Sighting{Height: seen.height, PaymentCount: seen.paymentCount, Age: now.Sub(seen.seenAt).Seconds()})
		}
	}
	return report
}
