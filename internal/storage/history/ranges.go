// Package history stores a producer's final blocks, their proofs and their index, on the local
// disk only. Every read checks a checksum. Data that fails the check leaves the coverage of its store,
// so that the caller sees a gap that it can fill, and never a wrong or falsely absent answer.
package history

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sort"
)

// FormatVersion is the version of block records. Version 1 has the same layout, but only the entries of
// chain.ProtocolVersion1.
const FormatVersion = 2

func isReadableVersion(version uint16) bool { return version >= 1 && version <= FormatVersion }

var (
	// ErrMissing reports that the answer needs data that is not stored, or was corrupt.
	ErrMissing = errors.New("not in the local history")
	errCorrupt = errors.New("corrupt")
)

// Range is the blocks First to Last, inclusive.
type Range struct{ First, Last uint64 }

// Contains reports whether number is in r.
func (r Range) Contains(number uint64) bool { return r.First <= number && number <= r.Last }

func (r Range) formatName(suffix string) string {
	return fmt.Sprintf("%012d-%012d%s", r.First, r.Last, suffix)
}

// ParseRangeName returns the blocks of the file name, if it has suffix.
func ParseRangeName(name, suffix string) (Range, bool) {
	var blocks Range
	_, err := fmt.Sscanf(name, "%d-%d", &blocks.First, &blocks.Last)
	return blocks, err == nil && blocks.First <= blocks.Last && name == blocks.formatName(suffix)
}

// Coverage is an immutable set of blocks: ranges in order that neither overlap nor touch.
type Coverage []Range

// buildCoverage returns the union of ranges, which it reorders.
func buildCoverage(ranges []Range) Coverage {
	slices.SortFunc(ranges, func(a, b Range) int { return cmp.Compare(a.First, b.First) })
	var coverage Coverage
	for _, next := range ranges {
		if last := len(coverage) - 1; last >= 0 && next.First <= coverage[last].Last+1 {
			coverage[last].Last = max(coverage[last].Last, next.Last)
		} else {
			coverage = append(coverage, next)
		}
	}
	return coverage
}

// Merge returns the union of c and other.
func (c Coverage) Merge(other Coverage) Coverage { return buildCoverage(slices.Concat(c, other)) }

// FindGap returns the first run of blocks from first to last that c lacks.
func (c Coverage) FindGap(first, last uint64) (Range, bool) {
	index := sort.Search(len(c), func(index int) bool { return c[index].Last >= first })
	if index < len(c) && c[index].First <= first {
		first = c[index].Last + 1
		index++
	}
	if index < len(c) {
		last = min(last, c[index].First-1)
	}
	return Range{first, last}, first <= last
}

// Intersect returns the blocks that are in both c and other.
func (c Coverage) Intersect(other Coverage) (shared Coverage) {
	for len(c) > 0 && len(other) > 0 {
		if blocks := (Range{max(c[0].First, other[0].First), min(c[0].Last, other[0].Last)}); blocks.First <= blocks.Last {
			shared = append(shared, blocks)
		}
		if c[0].Last < other[0].Last {
			c = c[1:]
		} else {
			other = other[1:]
		}
	}
	return shared
}

// Subtract returns the blocks of c that other lacks.
func (c Coverage) Subtract(other Coverage) (remaining Coverage) {
	for _, blocks := range c {
		for gap, hasGap := other.FindGap(blocks.First, blocks.Last); hasGap; gap, hasGap = other.FindGap(gap.Last+1, blocks.Last) {
			remaining = append(remaining, gap)
		}
	}
	return remaining
}

// CountMissing returns the number of blocks from first to last that c lacks.
func (c Coverage) CountMissing(first, last uint64) (blockCount uint64) {
	for gap, hasGap := c.FindGap(first, last); hasGap; gap, hasGap = c.FindGap(gap.Last+1, last) {
		blockCount += gap.Last - gap.First + 1
	}
	return blockCount
}

// Covers reports whether c has every block from first to last.
func (c Coverage) Covers(first, last uint64) bool {
	_, hasGap := c.FindGap(first, last)
	return !hasGap
}

// GetHeight returns the greatest block of c, or 0.
func (c Coverage) GetHeight() uint64 {
	if len(c) == 0 {
		return 0
	}
	return c[len(c)-1].Last
}
