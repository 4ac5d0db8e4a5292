package history

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestFindGapMatchesASet(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var ranges []Range
		isCovered := map[uint64]bool{}
		for _, first := range rapid.SliceOfN(rapid.Uint64Range(1, 30), 0, 8).Draw(t, "firsts") {
			ranges = append(ranges, Range{first, first + rapid.Uint64Range(0, 5).Draw(t, "length")})
			for number := first; number <= ranges[len(ranges)-1].Last; number++ {
				isCovered[number] = true
			}
		}
		first, last := rapid.Uint64Range(1, 40).Draw(t, "first"), rapid.Uint64Range(0, 40).Draw(t, "last")
		gap, hasGap := buildCoverage(ranges).FindGap(first, last)

		for isCovered[first] {
			first++
		}
		require.Equal(t, first <= last, hasGap)
		if hasGap {
			end := first
			for end < last && !isCovered[end+1] {
				end++
			}
			require.Equal(t, Range{first, end}, gap)
		}
	})
}
