package archive

import (
	"context"
	"time"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/storage/history"
)

// Writing and indexing a large block at full speed takes two cores and the disk's bandwidth just after each seal, and
// delays the payments of the next block. So that work is spread over the interval. The entry store and the queue have
// the block meanwhile.
const (
	// maxPacedDuration shrinks with the interval, and the flush of the index gets the rest. It does not grow with it,
	// because writerStallTimeout and the timeouts of requests do not.
	maxPacedDuration = 700 * time.Millisecond
	// minPacedBytesPerSecond stores a small block at once.
	minPacedBytesPerSecond = 24 << 20
	// minPause spares the wake-ups for shorter ones.
	minPause = 2 * time.Millisecond
	// paceCheckPeriod bounds the wait of a reader, or of a further block, for the end of a pause.
	paceCheckPeriod = 5 * time.Millisecond
)

// WaitForPacedHeight implements archiveserver.Store. It waits longer only for a block that is queued.
func (s *Store) WaitForPacedHeight(ctx context.Context, height uint64) {
	isStored := func() bool { return s.state.Height.Load() >= height }
	wait := func(timeout time.Duration) {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		_ = s.state.Progress.WaitUntil(ctx, isStored)
	}
	wait(writerWaitTimeout)
	if s.queueSummary.Load().firstBlock == height {
		wait(maxPacedDuration)
	}
}

// newPace returns the pace for the oldest queued block.
func (s *Store) newPace(ctx context.Context, block *chain.Block) history.Pace {
	byteCount := 0
	for _, entry := range block.Entries {
		byteCount += len(entry.Encoded)
	}
	duration := time.Duration(byteCount) * time.Second / minPacedBytesPerSecond
	return newPace(min(duration, maxPacedDuration, s.options.Genesis.Scale(maxPacedDuration)), func() bool {
		s.mu.Lock()
		defer s.mu.Unlock()
		isOnlyBlock := len(s.mu.blocks) == 1 && s.mu.blocks[0] == block
		return !isOnlyBlock || s.waitingReaderCount.Load() > 0 || ctx.Err() != nil
	})
}

// newPace returns a pace that spreads a task over duration from now, and does not pause while isUrgent.
func newPace(duration time.Duration, isUrgent func() bool) history.Pace {
	startedAt := time.Now()
	return func(doneShare float64) {
		dueAt := startedAt.Add(time.Duration(doneShare * float64(duration)))
		for time.Until(dueAt) >= minPause && !isUrgent() {
			time.Sleep(min(time.Until(dueAt), paceCheckPeriod))
		}
	}
}
