package archive

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

func TestLargeBlockIsPacedUnlessSomethingWaitsForIt(t *testing.T) {
	large := &chain.Block{Entries: []*chain.Entry{{Encoded: make([]byte, minPacedBytesPerSecond)}}}
	small := &chain.Block{Entries: []*chain.Entry{{Encoded: make([]byte, minPacedBytesPerSecond/1024)}}}
	const interruptDelay = 10*paceCheckPeriod - 1
	for name, test := range map[string]struct {
		block     *chain.Block
		interrupt func(s *Store, cancel func())
		expected  time.Duration
	}{
		"large":  {large, func(*Store, func()) {}, maxPacedDuration},
		"small":  {small, func(*Store, func()) {}, 0},
		"reader": {large, func(s *Store, _ func()) { s.waitingReaderCount.Add(1) }, interruptDelay + 1},
		"block":  {large, func(s *Store, _ func()) { s.mu.blocks = append(s.mu.blocks, small) }, interruptDelay + 1},
		"stop":   {large, func(_ *Store, cancel func()) { cancel() }, interruptDelay + 1},
	} {
		synctest.Test(t, func(t *testing.T) {
			s := &Store{options: Options{Genesis: chain.NewDefaultGenesis()}}
			s.mu.blocks = []*chain.Block{test.block}
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			timer := time.AfterFunc(interruptDelay, func() {
				s.mu.Lock()
				defer s.mu.Unlock()
				test.interrupt(s, cancel)
			})
			defer timer.Stop()
			startedAt := time.Now()
			s.newPace(ctx, test.block)(1)
			require.Equal(t, test.expected, time.Since(startedAt), name)
		})
	}
}

// A full queue makes every producer refuse payments and entries.
func TestPacedBlockOfALongIntervalIsNoStall(t *testing.T) {
	const entryBytes = 1 << 20
	entries := slices.Repeat([]*chain.Entry{{Encoded: make([]byte, entryBytes)}}, chain.MaxBlockByteLimit/entryBytes)
	block := &chain.Block{Entries: entries}
	synctest.Test(t, func(t *testing.T) {
		s := &Store{options: Options{Genesis: chain.NewDefaultGenesis()}}
		s.options.Genesis.BlockIntervalMilliseconds = 10_000
		s.mu.blocks = []*chain.Block{block}
		queue := queueSummary{firstBlock: 1, byteCount: chain.MaxBlockByteLimit, progressAt: time.Now()}
		s.newPace(t.Context(), block)(1)
		require.False(t, queue.isFull(time.Now()), "paced for %s", time.Since(queue.progressAt))
	})
}
