package history

import (
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/zamora-pay/zanzibar/internal/testing/knownbug"
)

// A lookup by hash reads at least one page of every index file.
func TestLookupReadsFewPagesAfterAMonth(t *testing.T) {
	t.Parallel()
	const (
		itemsPerBlock   = 4 * 3000
		blocksPerFlush  = maxMemoryItems/itemsPerBlock + 1
		monthBlockCount = 30 * 24 * 3600
		maxPageCount    = 20
		// A run that this many later runs follow is not merged again. Leaving it out shortens the test.
		maxMergeableCount = 40
	)
	var runs []*run
	settledCount := 0
	for first := uint64(1); first < monthBlockCount; first += blocksPerFlush {
		runs = append(runs, &run{blocks: Range{first, first + blocksPerFlush - 1}, itemCount: blocksPerFlush * itemsPerBlock, file: os.Stdin})
		for inputs := chooseMerge(runs); inputs != nil; inputs = chooseMerge(runs) {
			merged := &run{blocks: Range{inputs[0].blocks.First, inputs[len(inputs)-1].blocks.Last}, file: os.Stdin}
			for _, input := range inputs {
				merged.itemCount += input.itemCount
			}
			start := slices.Index(runs, inputs[0])
			runs = slices.Replace(runs, start, start+len(inputs), merged)
		}
		if len(runs) > maxMergeableCount {
			runs = runs[1:]
			settledCount++
		}
	}
	knownbug.ExpectFailure(t, "crash-36", func() error {
		if fileCount := settledCount + len(runs); fileCount > maxPageCount {
			return fmt.Errorf("a lookup searches %d files, expected at most %d", fileCount, maxPageCount)
		}
		return nil
	})
}
