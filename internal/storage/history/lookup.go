package history

import (
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// Lookup returns the first slots of key, up to limit, from the slot from through the block last, in
// order. It also returns the coverage that it searched: the result says nothing about other blocks.
func (x *Index) Lookup(key Key, from chain.Slot, last uint64, limit int) ([]chain.Slot, Coverage, error) {
	start := item{key, packSlot(from)}
	slots, coverage, err := x.searchRuns(Range{start.getSlot().Block, last}, false, limit,
		func(current *run, limit int) (slots []chain.Slot, _ error) {
			return slots, current.scan(start, func(next item) bool {
				if next.key != key || next.getSlot().Block > last {
					return false
				}
				slots = append(slots, next.getSlot())
				return len(slots) < limit
			})
		})
	return slots, coverage, x.handleLookupError(err)
}

// LookupBackward is Lookup for the last slots of key before the slot end, from the block first on, newest first.
func (x *Index) LookupBackward(key Key, first uint64, end chain.Slot, limit int) ([]chain.Slot, Coverage, error) {
	bound := item{key, packSlot(end)}
	slots, coverage, err := x.searchRuns(Range{first, bound.getSlot().Block}, true, limit,
		func(current *run, limit int) (slots []chain.Slot, _ error) {
			return slots, current.scanBackward(bound, func(next item) bool {
				if next.key != key || next.getSlot().Block < first {
					return false
				}
				slots = append(slots, next.getSlot())
				return len(slots) < limit
			})
		})
	return slots, coverage, x.handleLookupError(err)
}

// handleLookupError drops the run that err reports as corrupt, and then wraps ErrMissing.
func (x *Index) handleLookupError(err error) error {
	if corrupt, isCorrupt := errors.AsType[*runError](err); isCorrupt {
		if err := x.dropCorruptRun(corrupt); err != nil {
			return err
		}
		return fmt.Errorf("%w: %w", ErrMissing, err)
	}
	return err
}

type searchFunc func(current *run, limit int) ([]chain.Slot, error)

// searchRuns joins the results of search for the runs that overlap blocks, up to limit slots.
func (x *Index) searchRuns(
	blocks Range, isBackward bool, limit int, search searchFunc,
) (slots []chain.Slot, _ Coverage, _ error) {
	x.mu.RLock()
	defer x.mu.RUnlock()
	runs := make([]*run, 0, len(x.mu.runs))
	for _, current := range x.mu.runs {
		if blocks.overlapsRun(current) {
			runs = append(runs, current)
		}
	}
	if isBackward {
		slices.Reverse(runs)
	}
	if x.isRemote {
		slots, err := searchConcurrently(runs, limit, search)
		return slots, x.GetCoverage(), err
	}
	for _, current := range runs {
		if len(slots) >= limit {
			break
		}
		found, err := search(current, limit-len(slots))
		if err != nil {
			return nil, nil, err
		}
		slots = append(slots, found...)
	}
	return slots, x.GetCoverage(), nil
}

// searchConcurrently takes two round trips, however many files there are.
func searchConcurrently(runs []*run, limit int, search searchFunc) ([]chain.Slot, error) {
	const maxConcurrentFiles = 32
	results := make([][]chain.Slot, len(runs))
	var group errgroup.Group
	group.SetLimit(maxConcurrentFiles)
	for index, current := range runs {
		group.Go(func() (err error) {
			results[index], err = search(current, limit)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	slots := slices.Concat(results...)
	return slots[:min(limit, len(slots))], nil
}
