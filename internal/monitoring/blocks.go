package monitoring

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/zamora-pay/zanzibar/internal/chain"
	"github.com/zamora-pay/zanzibar/internal/chainview"
)

const (
	// MaxGapIntervals is promise 1: the longest gap between sealed blocks, in block intervals.
	MaxGapIntervals = 1.5
	// viewPeriod is the least time between two views that the observer reads, and so the resolution of a gap.
	viewPeriod = 5 * time.Millisecond
	// maxSightingCount and maxVoidCount bound the recent blocks and void marks.
	maxSightingCount = 1024
	maxVoidCount     = 20
)

// sighting is the first view with a sealed height.
type sighting struct {
	height uint64
	seenAt time.Time
	// gap is the time since the previous sighting, or 0 for the first.
	gap time.Duration
}

// blockObserver records when new heights and void marks appear in a node's view.
type blockObserver struct {
	interval time.Duration
	logger   *slog.Logger
	gaps     prometheus.Histogram
	mu       struct {
		sync.Mutex
		sealedHeight, finalHeight uint64
		sealedAt, finalAt         time.Time
		sightings                 []sighting
		voids                     []Void
		voidCount                 uint64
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
	for {
		view, replaced := source.GetView()
		m.blocks.observe(time.Now(), view)
		time.Sleep(viewPeriod)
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
	// A provisional block can be replaced at the same height, so the marks are read again until it is final.
	if sealedHeight := view.Sealed().Block; view.Final.Block != o.mu.finalHeight || sealedHeight != o.mu.sealedHeight {
		o.updateVoids(view)
	}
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
	seen := sighting{height: height, seenAt: now}
	if count := len(o.mu.sightings); count > 0 {
		seen.gap = now.Sub(o.mu.sightings[count-1].seenAt)
		o.gaps.Observe(seen.gap.Seconds())
		if seen.gap.Seconds() > MaxGapIntervals*o.interval.Seconds() {
			o.logger.Warn("block gap over the limit", "gap", seen.gap, "previous_height", previousHeight, "height", height)
		}
	}
	o.mu.sightings = append(o.mu.sightings[max(0, len(o.mu.sightings)+1-maxSightingCount):], seen)
}

// updateVoids replaces the marks above the last observed final height with those of view.
func (o *blockObserver) updateVoids(view *chainview.View) {
	previous := o.mu.voids
	voids := slices.DeleteFunc(slices.Clone(previous), func(void Void) bool { return !void.IsFinal })
	for number := max(o.mu.finalHeight, view.Final.Block-uint64(len(view.Blocks))) + 1; number <= view.Sealed().Block; number++ {
		entries := view.GetEntries(number)
		mark, isMarked := chain.GetVoidMark(entries[len(entries)-1].Seal().Header)
		if !isMarked {
			continue
		}
		void := Void{Block: mark.Block, FirstIndex: mark.Index}
		if !slices.Contains(previous, void) {
			o.mu.voidCount++
			o.logger.Warn("void mark sealed", "block", mark.Block, "first_index", mark.Index)
		}
		void.IsFinal = number <= view.Final.Block
		voids = append(voids, void)
	}
	// Marks that are not final stay, because dropping one would count it again.
	for len(voids) > maxVoidCount && voids[0].IsFinal {
		voids = voids[1:]
	}
	o.mu.voids = voids
}

func (o *blockObserver) buildReport(now time.Time) BlockReport {
	o.mu.Lock()
	defer o.mu.Unlock()
	report := BlockReport{
		SealedHeight: o.mu.sealedHeight, FinalHeight: o.mu.finalHeight,
		SealedAge: now.Sub(o.mu.sealedAt).Seconds(), FinalAge: now.Sub(o.mu.finalAt).Seconds(),
		Voids: o.mu.voids, VoidCount: o.mu.voidCount,
	}
	for index, seen := range o.mu.sightings {
		isRecent := now.Sub(seen.seenAt) <= HistorySeconds*time.Second
		if isRecent {
			report.WorstGap = max(report.WorstGap, seen.gap.Seconds())
		}
		// The sighting before a recent one is the start of its gap.
		if next := min(index+1, len(o.mu.sightings)-1); now.Sub(o.mu.sightings[next].seenAt) <= HistorySeconds*time.Second {
			report.Sightings = append(report.Sightings, Sighting{Height: seen.height, Age: now.Sub(seen.seenAt).Seconds()})
		}
	}
	return report
}
