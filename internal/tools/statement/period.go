package statement

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
)

// Period selects the blocks of a statement. The zero value selects all final blocks.
type Period struct {
	// FirstBlock and LastBlock are inclusive. Block 0 has no payments, so FirstBlock 0 means 1.
	FirstBlock uint64
	LastBlock  *uint64
	// Start, unless it is zero, replaces FirstBlock, and is inclusive. End replaces LastBlock, and is exclusive.
	Start, End time.Time
	// Location is the time zone of the output. The default is UTC.
	Location *time.Location
}

func (p *Period) getLocation() *time.Location { return cmp.Or(p.Location, time.UTC) }

// resolvePeriod returns a summary without balances.
func (a *account) resolvePeriod(ctx context.Context, period Period, anchor *header) (summary Summary, err error) {
	height := uint64(anchor.Number)
	summary = Summary{FirstBlock: max(period.FirstBlock, 1), LastBlock: height}
	switch {
	case !period.End.IsZero():
		next, err := a.findFirstBlockFrom(ctx, period.End, height)
		if err != nil {
			return summary, err
		} else if next == 0 {
			return summary, fmt.Errorf("the range ends at %s, before the chain was created", period.End.Format(time.RFC3339))
		}
		summary.LastBlock, summary.IsRangeOpen = next-1, next > height
	case period.LastBlock != nil:
		if summary.LastBlock = *period.LastBlock; summary.LastBlock > height {
			return summary, fmt.Errorf("block %d is not final yet: the final height is %d", summary.LastBlock, height)
		}
	}
	if !period.Start.IsZero() {
		first, err := a.findFirstBlockFrom(ctx, period.Start, height)
		if err != nil {
			return summary, err
		} else if first > height {
			return summary, fmt.Errorf("the range starts after the newest final block, of %s", anchor.getTime().In(period.getLocation()).Format(time.RFC3339))
		}
		summary.FirstBlock = max(first, 1)
	}
	// Two times may enclose no block, as during an outage.
	isEmptyAllowed := !period.Start.IsZero() && period.Start.Before(period.End) || period.Start.IsZero() && period.FirstBlock == 0
	if summary.FirstBlock > summary.LastBlock && !isEmptyAllowed {
		return summary, fmt.Errorf("the range starts at block %d, after its end at block %d", summary.FirstBlock, summary.LastBlock)
	}
	return summary, nil
}

// findFirstBlockFrom returns the first block whose time is not before instant, or height+1. Timestamps never decrease.
func (a *account) findFirstBlockFrom(ctx context.Context, instant time.Time, height uint64) (uint64, error) {
	first, err := a.searchBlockTimes(ctx, instant, height, probeTimeout, func(error) bool { return ctx.Err() == nil })
	if err != nil && !isPruned(err) {
		return a.searchBlockTimes(ctx, instant, height, callTimeout, isPruned)
	}
	return first, err
}

// searchBlockTimes takes a block whose error isSkipped accepts for one before instant. That decides nothing: a result
// stands only if the block before it was read.
func (a *account) searchBlockTimes(ctx context.Context, instant time.Time, height uint64, timeout time.Duration, isSkipped func(error) bool) (uint64, error) {
	// skippedError is set while the block before low is unread, and so may itself be the answer.
	var skippedError error
	low, high := uint64(0), height+1
	for low < high {
		middle := low + (high-low)/2
		switch block, err := a.readSelectedHeader(ctx, timeout, hexutil.EncodeUint64(middle)); {
		case err != nil && !isSkipped(err):
			return 0, err
		case err != nil || block.getTime().Before(instant):
			low, skippedError = middle+1, err
		default:
			high = middle
		}
	}
	return low, skippedError
}
