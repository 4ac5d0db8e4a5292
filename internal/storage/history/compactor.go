package history

import (
	"context"
	"errors"
	"slices"
)

// MergeLane runs one merge at a time, once a lookup reads more pages than the lane allows. A later lane allows more,
// and so merges the files that arrive during the long merges of the earlier ones.
type MergeLane struct {
	// idlePageCount applies up to about 4,000 payments a second. The lane adds loadShare of Load.countExtraPages.
	idlePageCount int
	loadShare     float64
}

// MergeLanes leave room for those files, and for the check of a pruned match, so that a lookup reads at most 20 pages.
var MergeLanes = []MergeLane{{11, 0.4}, {14, 0.7}, {15, 0.9}, {16, 1}}

// firstLaneShareOffsets has, by producer, what it adds to the loadShare of its first lane. At 300,000 payments a second
// a tenth is about 5 s, and a merge takes 3 s.
var firstLaneShareOffsets = []float64{0, 0.1, -0.1, 0.2, -0.2}

// ListStaggeredMergeLanes returns the MergeLanes of one producer. All producers get the same files at the same time, so
// with equal lanes the merges of a busy chain would slow every member of a quorum at once.
func ListStaggeredMergeLanes(producerIndex int) []MergeLane {
	lanes := slices.Clone(MergeLanes)
	lanes[0].loadShare += firstLaneShareOffsets[producerIndex%len(firstLaneShareOffsets)]
	return lanes
}

func (l MergeLane) getMaxPageCount(load *Load) int {
	return l.idlePageCount + int(l.loadShare*float64(load.countExtraPages()))
}

const (
	// maxMergeInputs bounds the read buffers of a merge.
	maxMergeInputs = 64
	// runOverheadItems is added to the size of each file, because even the smallest costs a page and two syncs.
	runOverheadItems = itemsPerPage
)

// Compactor merges the files of the indexes that one lookup searches, and only while that lookup reads too many pages.
// It is safe for concurrent use.
//
// For a fixed number of files, merging late and many at once rewrites the fewest items. So it picks the merge whose
// output is largest in relation to its largest input. journal/history-index.md has the measurements.
type Compactor struct {
	Main *Index
	// Pruned may be the zero value.
	Pruned PrunedIndex
	// Waiting holds the expired blocks whose index cannot leave Main yet. The files that end there are merged with each
	// other.
	Waiting Range
}

// mergePlan is adjacent file runs. growth is the ratio of their size to that of the largest.
type mergePlan struct {
	inputs []*run
	growth float64
}

// chooseMerge returns the best plan among the unclaimed runs that start at floor or later, with at most maxItemCount
// items. Its growth is 0 if there is none.
func chooseMerge(runs []*run, floor uint64, maxItemCount int64) (best mergePlan) {
	for first := range runs {
		var total, largest int64
		for last := first; last < min(len(runs), first+maxMergeInputs); last++ {
			added := runs[last]
			total += added.itemCount + runOverheadItems
			largest = max(largest, added.itemCount+runOverheadItems)
			isAdjacent := last == first || added.blocks.First == runs[last-1].blocks.Last+1
			isEligible := added.file != nil && !added.isClaimed.Load() && added.blocks.First >= floor
			if !isAdjacent || !isEligible || total > maxItemCount {
				break
			}
			if growth := float64(total) / float64(largest); last > first && growth > best.growth {
				best = mergePlan{runs[first : last+1], growth}
			}
		}
	}
	return best
}

func countSearchedPages(runs []*run) (pageCount int) {
	for _, current := range runs {
		pageCount += current.countSearchedPages()
	}
	return pageCount
}

func (c Compactor) listPrunedRuns() []*run {
	if c.Pruned.Index == nil {
		return nil
	}
	return c.Pruned.listRuns()
}

// CountSearchedPages returns the number of pages that a lookup of an absent key reads.
func (c Compactor) CountSearchedPages() int {
	return countSearchedPages(c.Main.listRuns()) + countSearchedPages(c.listPrunedRuns())
}

// Compact does at most one merge, and reports whether more may be due. A file of the main index that starts below
// floor is left alone, because it could never move to the pruned index if it kept growing.
func (c Compactor) Compact(ctx context.Context, lane MergeLane, floor uint64) (isMoreDue bool, _ error) {
	if c.CountSearchedPages() <= lane.getMaxPageCount(c.Main.load) {
		return false, nil
	}
	maxFileBytes, err := c.Main.storage.GetMaxFileBytes()
	if err != nil {
		return false, err
	}
	maxItemCount := maxFileBytes / itemBytes
	index, plan := c.Main, chooseMerge(c.Main.listRuns(), floor, maxItemCount)
	waitingRuns := slices.DeleteFunc(c.Main.listRuns(), func(current *run) bool {
		return !c.Waiting.Contains(current.blocks.Last)
	})
	if waitingPlan := chooseMerge(waitingRuns, 0, maxItemCount); waitingPlan.growth > plan.growth {
		plan = waitingPlan
	}
	if prunedPlan := chooseMerge(c.listPrunedRuns(), 0, maxItemCount); prunedPlan.growth > plan.growth {
		index, plan = c.Pruned.Index, prunedPlan
	}
	if plan.inputs == nil {
		return false, nil
	}
	return index.mergeFiles(ctx, plan.inputs)
}

// mergeFiles gives up a merge that meets a full disk, which frees its space.
func (x *Index) mergeFiles(ctx context.Context, inputs []*run) (isMoreDue bool, _ error) {
	release, isClaimed := x.claimRuns(inputs)
	if !isClaimed {
		return true, nil
	}
	defer release()
	err := x.replaceRuns(ctx, inputs, x.load.mergeLimiter)
	if corrupt, isCorrupt := errors.AsType[*runError](err); isCorrupt {
		return true, x.dropCorruptRun(corrupt)
	}
	return err == nil, err
}

// claimRuns reserves runs for the caller, unless another has claimed or removed one of them.
func (x *Index) claimRuns(runs []*run) (release func(), isClaimed bool) {
	x.mu.Lock()
	defer x.mu.Unlock()
	for _, current := range runs {
		if current.isClaimed.Load() || !slices.Contains(x.mu.runs, current) {
			return nil, false
		}
	}
	setClaimed := func(isClaimed bool) {
		for _, current := range runs {
			current.isClaimed.Store(isClaimed)
		}
	}
	setClaimed(true)
	return func() { setClaimed(false) }, true
}
