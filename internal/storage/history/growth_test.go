package history

import (
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

const (
	secondsPerDay = 24 * 3600
	// maxLookupPages includes the two pages that check a pruned match.
	maxLookupPages       = 20
	prunedMatchPageCount = 2
)

// growthModel applies the real choice of merges to runs without contents. There is one block a second.
type growthModel struct {
	itemsPerBlock   int64
	retentionBlocks uint64
	producerIndex   int
	load            *Load
	// runs holds the main index and the pruned one.
	runs   [2][]*run
	merges map[MergeLane]modelMerge
	// The counts are of items.
	flushedCount, mergedCount int64
	worstPageCount            int
}

type modelMerge struct {
	indexNumber int
	inputs      []*run
	output      *run
	endSecond   float64
}

func (m *growthModel) countPages() int {
	return countSearchedPages(m.runs[0]) + countSearchedPages(m.runs[1])
}

// runLane finishes the merges of lane that end by now, and starts the next.
func (m *growthModel) runLane(lane MergeLane, now float64, floor uint64) {
	// The lanes share one limiter, and more than two are rarely busy.
	bytesPerSecond := float64(m.load.mergeLimiter.Limit()) / 2
	for startSecond := now; ; {
		if merge, isRunning := m.merges[lane]; isRunning {
			if merge.endSecond > now {
				return
			}
			runs := m.runs[merge.indexNumber]
			first := slices.Index(runs, merge.inputs[0])
			m.runs[merge.indexNumber] = slices.Replace(runs, first, first+len(merge.inputs), merge.output)
			startSecond = merge.endSecond
			delete(m.merges, lane)
		}
		if m.countPages() <= lane.getMaxPageCount(m.load) {
			return
		}
		merge := modelMerge{}
		plan := chooseMerge(m.runs[0], floor, math.MaxInt64)
		if prunedPlan := chooseMerge(m.runs[1], 0, math.MaxInt64); prunedPlan.growth > plan.growth {
			merge.indexNumber, plan = 1, prunedPlan
		}
		if plan.inputs == nil {
			return
		}
		merge.inputs = slices.Clone(plan.inputs)
		blocks := Range{plan.inputs[0].blocks.First, plan.inputs[len(plan.inputs)-1].blocks.Last}
		merge.output = &run{blocks: blocks, file: os.Stdin}
		for _, input := range merge.inputs {
			input.isClaimed.Store(true)
			merge.output.itemCount += input.itemCount
		}
		m.mergedCount += merge.output.itemCount
		merge.endSecond = startSecond + float64(merge.output.itemCount*itemBytes)/bytesPerSecond
		m.merges[lane] = merge
	}
}

func (m *growthModel) runThrough(lastBlock uint64) {
	m.merges = map[MergeLane]modelMerge{}
	m.load = NewLoad()
	for second := range int64(60) {
		m.load.recordBlock(time.Unix(second, 0), 0, int(m.itemsPerBlock*itemBytes))
	}
	lanes := ListStaggeredMergeLanes(m.producerIndex)
	random := rand.New(rand.NewPCG(1, 0))
	blocksPerFlush := uint64(min(maxMemoryRuns, (maxMemoryItems+m.itemsPerBlock-1)/m.itemsPerBlock))
	for first := uint64(1); first < lastBlock; first += blocksPerFlush {
		height, floor := first+blocksPerFlush-1, uint64(1)
		if m.retentionBlocks > 0 && height > m.retentionBlocks {
			floor = height - m.retentionBlocks + 1
		}
		runLanes := func() {
			for _, lane := range lanes {
				m.runLane(lane, float64(height), floor)
			}
		}
		runLanes()
		itemCount := int64(float64(int64(blocksPerFlush)*m.itemsPerBlock) * (0.5 + random.Float64()))
		m.flushedCount += itemCount
		m.runs[0] = append(m.runs[0], &run{blocks: Range{first, height}, itemCount: itemCount, file: os.Stdin})
		for m.runs[0][0].blocks.Last < floor && !m.runs[0][0].isClaimed.Load() {
			// A condensed file keeps both items of each hash, and about a quarter of those of the addresses.
			taken := m.runs[0][0]
			m.runs[1] = append(
				m.runs[1],
				&run{blocks: taken.blocks, itemCount: taken.itemCount * 5 / 8, file: os.Stdin},
			)
			m.runs[0] = m.runs[0][1:]
		}
		m.worstPageCount = max(m.worstPageCount, m.countPages())
		runLanes()
	}
}

func TestLookupReadsFewPagesAtEveryMomentOfYears(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		paymentRate               int64
		dayCount, retentionBlocks uint64
	}{
		"a year":                      {3000, 365, 0},
		"a year, a week retained":     {3000, 365, 7 * secondsPerDay},
		"a year, 200 blocks retained": {3000, 365, 200},
		"five idle years":             {1, 5 * 365, 0},
		"a month at 50,000/s":         {50_000, 30, 0},
		"a day at 500,000/s":          {500_000, 1, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			model := growthModel{
				itemsPerBlock:   itemsPerTransfer * test.paymentRate,
				retentionBlocks: test.retentionBlocks,
			}
			model.runThrough(test.dayCount * secondsPerDay)
			t.Logf("at worst %d pages, and %d at the end; merges rewrite an item %.1f times",
				model.worstPageCount, model.countPages(), float64(model.mergedCount)/float64(model.flushedCount))
			maxPageCount := maxLookupPages - prunedMatchPageCount
			if test.paymentRate > 3000 {
				// The merges keep up.
				maxPageCount = 4 * maxLookupPages
			}
			require.LessOrEqual(t, model.worstPageCount, maxPageCount)
		})
	}
}

func TestProducersStartMergesApartAndAllKeepUp(t *testing.T) {
	t.Parallel()
	var pageLimits []int
	for producerIndex := range firstLaneShareOffsets {
		model := growthModel{itemsPerBlock: itemsPerTransfer * 500_000, producerIndex: producerIndex}
		model.runThrough(secondsPerDay)
		t.Logf("producer %d: at worst %d pages; merges rewrite an item %.1f times",
			producerIndex, model.worstPageCount, float64(model.mergedCount)/float64(model.flushedCount))
		require.LessOrEqual(t, model.worstPageCount, 4*maxLookupPages)
		pageLimits = append(pageLimits, ListStaggeredMergeLanes(producerIndex)[0].getMaxPageCount(model.load))
	}
	slices.Sort(pageLimits)
	const pagesPerFile = 2
	for index := 1; index < len(pageLimits); index++ {
		require.GreaterOrEqual(t, pageLimits[index]-pageLimits[index-1], 2*pagesPerFile)
	}
}

// countingFile counts the bytes that are read.
type countingFile struct {
	RunFile
	byteCount *atomic.Int64
}

func (f countingFile) ReadAt(data []byte, offset int64) (int, error) {
	f.byteCount.Add(int64(len(data)))
	return f.RunFile.ReadAt(data, offset)
}

// addLargeRun adds a file of three groups and a part of a fourth, in which the key of each item is its index times 2.
func addLargeRun(t *testing.T, index *Index) (itemCount int) {
	items := make([]item, 3*itemsPerGroup+1000)
	for position := range items {
		items[position] = item{Key(2 * position), packSlot(chain.Slot{Block: 1, Index: uint32(position)})}
	}
	index.addRun(1, items)
	require.NoError(t, index.FlushAll(t.Context()))
	return len(items)
}

func TestSearchReadsThePagesThatTheModelCounts(t *testing.T) {
	t.Parallel()
	index := openIndex(t, t.TempDir())
	itemCount := addLargeRun(t, index)
	var byteCount atomic.Int64
	stored := index.listRuns()[0]
	stored.file = countingFile{stored.file, &byteCount}
	countWorstPages := func() (pageCount int64) {
		for position := 0; position < itemCount-1; position += 97 {
			byteCount.Store(0)
			slots, _, err := index.Lookup(Key(2*position+1), chain.Slot{}, 1, 1)
			require.NoError(t, err)
			require.Empty(t, slots)
			pageCount = max(pageCount, byteCount.Load()/4096)
		}
		return pageCount
	}
	require.EqualValues(t, 2, countWorstPages(), "with a cold cache")
	require.EqualValues(t, 1, countWorstPages())
	stored.fencePages = nil
	require.EqualValues(t, 2, countWorstPages(), "as for a file that is too large for the cache")
}

func TestCorruptPageOfALargeFileIsRebuiltInPlace(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	index := openIndex(t, directory)
	addLargeRun(t, index)
	path := listFiles(t, directory)[0]
	expected, err := os.ReadFile(path)
	require.NoError(t, err)
	requireRepaired := func() {
		actual, err := os.ReadFile(path)
		require.NoError(t, err)
		require.True(t, slices.Equal(expected, actual))
		require.Equal(t, Coverage{{1, 1}}, index.GetCoverage())
	}

	flipByte(t, path, 100)
	slots, _, err := index.Lookup(2, chain.Slot{}, 1, 1)
	require.NoError(t, err)
	require.Equal(t, []chain.Slot{{Block: 1, Index: 1}}, slots)
	requireRepaired()

	// A leaf, a fence page and a parity page.
	for _, offset := range []int{5000, 2*groupBytes - 5000, 3*groupBytes - 1} {
		flipByte(t, path, offset)
	}
	_, err = index.Scrub(t.Context(), nil, AcceptEveryFile)
	require.NoError(t, err)
	requireRepaired()
	require.EqualValues(t, 4, index.CountDamagedFiles())

	flipByte(t, path, 100)
	flipByte(t, path, 5000)
	_, _, err = index.Lookup(2, chain.Slot{}, 1, 1)
	require.ErrorIs(t, err, ErrMissing)
	require.Empty(t, index.GetCoverage())
}

func TestPaceFollowsTheLoad(t *testing.T) {
	t.Parallel()
	const blockBytes, indexBytes = 200 * 1_000_000, 64 * 1_000_000
	load, now := NewLoad(), time.Now()
	recordBlocks := func(blockBytes, indexBytes int) {
		for range 60 {
			now = now.Add(time.Second)
			load.recordBlock(now, blockBytes, indexBytes)
		}
	}
	recordBlocks(blockBytes, indexBytes)
	require.GreaterOrEqual(t, float64(load.flushLimiter.Limit()), float64(flushRateFactor*indexBytes))
	require.GreaterOrEqual(t, float64(load.mergeLimiter.Limit()), float64(mergeRateFactor*indexBytes))
	require.Greater(t, load.getScrubBytesPerSecond(), blockBytes+indexBytes)
	recordBlocks(1000, itemBytes)
	require.EqualValues(t, minWriteBytesPerSecond, load.mergeLimiter.Limit())
	require.Equal(t, minScrubBytesPerSecond, load.getScrubBytesPerSecond())
}
