package coldstore

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/zamora-pay/zanzibar/internal/storage/history"
)

const (
	// maxCheckedBlockCount and maxCheckedBytes bound the reads of FindUnreadableBlocks. They exceed a broker's default
	// retention.
	maxCheckedBlockCount = 1 << 16
	maxCheckedBytes      = 1 << 30
	maxConcurrentChecks  = 16
	// maxFailedReadCount is the number of failed requests above which the storage counts as unreachable.
	maxFailedReadCount = 64
)

// FindUnreadableBlocks returns those of blocks whose object is corrupt, absent or cannot be read. It reads only the
// newest ones, up to maxCheckedBlockCount and maxCheckedBytes, and checks no signature.
func (s *Store) FindUnreadableBlocks(ctx context.Context, blocks history.Coverage) (history.Coverage, error) {
	var mutex sync.Mutex
	var unreadable history.Coverage
	var byteCount, failedReadCount atomic.Int64
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentChecks)
	checkBlock := func(number uint64) error {
		block, err := s.ReadBlock(groupContext, number, nil)
		if err == nil {
			byteCount.Add(int64(len(block.Contents)))
			return nil
		}
		if !errors.Is(err, ErrCorrupt) && !errors.Is(err, ErrAbsent) && failedReadCount.Add(1) > maxFailedReadCount {
			return err
		}
		mutex.Lock()
		defer mutex.Unlock()
		unreadable = append(unreadable, history.Range{First: number, Last: number})
		return nil
	}
	blockCount := 0
	canContinue := func() bool {
		return blockCount < maxCheckedBlockCount && byteCount.Load() < maxCheckedBytes && groupContext.Err() == nil
	}
	for _, listed := range slices.Backward(blocks) {
		for number := listed.Last; number >= max(listed.First, 1) && canContinue(); number-- {
			blockCount++
			group.Go(func() error { return checkBlock(number) })
		}
	}
	if err := errors.Join(group.Wait(), ctx.Err()); err != nil {
		return nil, err
	}
	return unreadable.Merge(nil), nil
}
