package archive

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/ctxtime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
)

const (
	// coldBlockBytesPerSecond bounds the blocks that lookups download and verify, and so their CPU time and garbage.
	// One receipt costs a whole block. See journal/soak.md.
	coldBlockBytesPerSecond = 128 << 20
	// maxColdBlockDelay is short, because a waiting lookup holds a slot that those of the index need too.
	maxColdBlockDelay = 250 * time.Millisecond
	// maxColdBlocksPerAnswer bounds the blocks that one page, or one request for signatures, reads.
	maxColdBlocksPerAnswer = 16
	// While the uploads or their verification are maxUploadLag behind, the lookups of a producer may make only
	// yieldingRequestsPerSecond for its index. A saturated storage would otherwise fill its disk.
	maxUploadLag              = 20 * time.Second
	yieldingRequestsPerSecond = 100
)

// admitIndexSearch fails with chainview.ErrUnavailable if a search of fileCount files must yield to the uploads.
func (c *coldHistory) admitIndexSearch(fileCount int) error {
	if fileCount == 0 {
		return nil
	}
	since := c.verifyingSince.Load()
	isBehind := since != nil && time.Since(*since) > maxUploadLag || c.GetStorageStatus().Backlog > maxUploadLag
	if isBehind && !c.yieldingLookups.AllowN(time.Now(), min(fileCount, yieldingRequestsPerSecond)) {
		return fmt.Errorf("%w: the lookups in the object storage yield to its uploads", chainview.ErrUnavailable)
	}
	return nil
}

// blockReadPacer spaces the reads of blocks from the storage by their size. A size is known only after the read, so
// each read reserves the time of the previous block, and corrects that afterwards. The zero value is ready for use.
type blockReadPacer struct {
	mu struct {
		sync.Mutex
		// nextReadAt is the end of all reservations.
		nextReadAt time.Time
		// blockDuration is the time that the last block took of coldBlockBytesPerSecond.
		blockDuration time.Duration
	}
}

// waitForTurn fails at once with chainview.ErrUnavailable if the wait would be too long. Otherwise the caller reads a
// block, and passes its size to recordSize if that succeeds.
func (p *blockReadPacer) waitForTurn(ctx context.Context) (recordSize func(byteCount int), _ error) {
	delay, reserved, err := p.reserveTurn()
	if err != nil {
		return nil, err
	}
	return func(byteCount int) {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.mu.blockDuration = time.Duration(byteCount) * time.Second / coldBlockBytesPerSecond
		p.mu.nextReadAt = p.mu.nextReadAt.Add(p.mu.blockDuration - reserved)
	}, ctxtime.Sleep(ctx, delay)
}

func (p *blockReadPacer) reserveTurn() (delay, reserved time.Duration, _ error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	delay = max(0, p.mu.nextReadAt.Sub(now))
	// A single reader may always wait for its own previous block, however large.
	if delay > max(maxColdBlockDelay, p.mu.blockDuration) {
		return 0, 0, fmt.Errorf("%w: the reads of expired blocks exceed %d MiB/s",
			chainview.ErrUnavailable, coldBlockBytesPerSecond>>20)
	}
	p.mu.nextReadAt = now.Add(delay + p.mu.blockDuration)
	return delay, p.mu.blockDuration, nil
}

// countBlocksPerAnswer returns the number of concurrent reads that an idle pacer admits, up to maxColdBlocksPerAnswer.
func (p *blockReadPacer) countBlocksPerAnswer() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	count := maxColdBlockDelay / max(1, p.mu.blockDuration)
	return int(max(1, min(count, maxColdBlocksPerAnswer)))
}
