package history

import (
	"math/bits"
	"slices"
)

const (
	// maxBucketBits keeps the counts and the write positions of one pass in the CPU's cache.
	maxBucketBits = 12
	// More than maxSinglePassCount items are first split into buckets of at most about secondPassCount.
	maxSinglePassCount = 8192
	secondPassCount    = 1024
	// maxInsertionCount is the largest bucket that is left to an insertion sort.
	maxInsertionCount = 24
)

// itemSorter is a radix sort from the most significant bits. Keys are hashes, so two passes leave about one item in
// each bucket. Each pass removes at least four bits from the range of the keys, which bounds the cost of chosen keys.
type itemSorter struct {
	// offsets is a stack with the bucket offsets of each pass in progress.
	offsets []uint32
}

// sortInto writes the items of source to destination in order, and overwrites source. Both have the same length.
// It is fastest if the items of each key come in slot order.
func (s *itemSorter) sortInto(destination, source []item) {
	if len(source) <= maxInsertionCount {
		copy(destination, source)
		sortByInsertion(destination)
		return
	}
	least, greatest := source[0].key, source[0].key
	for index := range source {
		least = min(least, source[index].key)
		greatest = max(greatest, source[index].key)
	}
	if least == greatest {
		copy(destination, source)
		sortEqualKeys(destination)
		return
	}
	bucketBits := min(maxBucketBits, bits.Len(uint(len(source)))+1)
	if len(source) > maxSinglePassCount {
		// Fewer write positions are faster, and the second pass is needed anyway.
		bucketBits = min(maxBucketBits, bits.Len(uint(len(source)/secondPassCount)))
	}
	shift := uint(max(0, bits.Len64(uint64(greatest-least))-bucketBits)) % 64
	stackLength := len(s.offsets)
	s.offsets = append(s.offsets, make([]uint32, (greatest-least)>>shift+1)...)
	offsets := s.offsets[stackLength:]
	hasLargeBucket := distributeItems(destination, source, offsets, least, shift)

	// The items before sortedEnd are in order.
	var start, sortedEnd uint32
	for index := 0; hasLargeBucket && index < len(offsets); index++ {
		end := offsets[index]
		if end-start > maxInsertionCount {
			sortByInsertion(destination[sortedEnd:start])
			s.sortBucket(destination[start:end], source)
			sortedEnd = end
		}
		start = end
	}
	sortByInsertion(destination[sortedEnd:])
	s.offsets = s.offsets[:stackLength]
}

// sortBucket sorts bucket in place, and overwrites scratch, which is at least as long. If one key fills much of the
// bucket, as a busy address does, its items are set aside in one pass instead of several.
func (s *itemSorter) sortBucket(bucket, scratch []item) {
	busyKey := bucket[len(bucket)/2].key
	if bucket[len(bucket)/4].key != busyKey && bucket[3*len(bucket)/4].key != busyKey {
		s.sortInto(bucket, scratch[:copy(scratch, bucket)])
		return
	}
	var busyCount, otherCount int
	for _, next := range bucket {
		if next.key == busyKey {
			bucket[busyCount] = next
			busyCount++
		} else {
			scratch[otherCount] = next
			otherCount++
		}
	}
	sortEqualKeys(bucket[:busyCount])
	// A direct call of sortInto makes progress even if the samples were chosen to mislead.
	s.sortInto(bucket[busyCount:], scratch[:otherCount])
	lesser := bucket[busyCount:][:searchItems(bucket[busyCount:], item{key: busyKey})]
	copy(scratch, lesser)
	copy(bucket[len(lesser):], bucket[:busyCount])
	copy(bucket, scratch[:len(lesser)])
}

func sortEqualKeys(items []item) {
	for index := 1; index < len(items); index++ {
		if items[index].slot < items[index-1].slot {
			slices.SortFunc(items, compareItems)
			return
		}
	}
}

// distributeItems is one stable pass. offsets starts as zeros, and ends with the end of each bucket.
func distributeItems(destination, source []item, offsets []uint32, least Key, shift uint) (hasLargeBucket bool) {
	for index := range source {
		offsets[(source[index].key-least)>>shift]++
	}
	var total, largest uint32
	for index, count := range offsets {
		offsets[index] = total
		total += count
		largest = max(largest, count)
	}
	for _, next := range source {
		offset := &offsets[(next.key-least)>>shift]
		destination[*offset] = next
		*offset++
	}
	return largest > maxInsertionCount
}

func sortByInsertion(items []item) {
	for end := 1; end < len(items); end++ {
		next := items[end]
		index := end
		for ; index > 0 && next.isBefore(items[index-1]); index-- {
			items[index] = items[index-1]
		}
		items[index] = next
	}
}
