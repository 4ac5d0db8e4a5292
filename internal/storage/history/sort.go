package history

import "slices"

const (
	radixBits      = 11
	radixPassCount = 3
	// unsortedKeyBits is the number of low bits of a key that the radix passes ignore.
	unsortedKeyBits = 64 - radixPassCount*radixBits
)

func getDigit(key Key, pass int) int {
	return int(key>>(unsortedKeyBits+pass*radixBits)) & (1<<radixBits - 1)
}

// sortItems returns items in order. It overwrites its argument.
//
// A stable radix sort orders the high bits of the keys, and a comparison sort each group that shares them. Keys are hashes,
// and a block's items come in slot order, so nearly every group is sorted already. Chosen keys cost at most O(n log n).
func sortItems(items []item) []item {
	var offsets [radixPassCount][1 << radixBits]uint32
	for _, next := range items {
		for pass := range offsets {
			offsets[pass][getDigit(next.key, pass)]++
		}
	}
	moved := make([]item, len(items))
	for pass := range offsets {
		passOffsets, total := &offsets[pass], uint32(0)
		for digit, count := range passOffsets {
			passOffsets[digit], total = total, total+count
		}
		for _, next := range items {
			offset := &passOffsets[getDigit(next.key, pass)]
			moved[*offset] = next
			*offset++
		}
		items, moved = moved, items
	}
	for index := 1; index < len(items); index++ {
		if !items[index].isBefore(items[index-1]) {
			continue
		}
		start, highBits := index, items[index].key>>unsortedKeyBits
		for start > 0 && items[start-1].key>>unsortedKeyBits == highBits {
			start--
		}
		for index < len(items) && items[index].key>>unsortedKeyBits == highBits {
			index++
		}
		slices.SortFunc(items[start:index], compareItems)
	}
	return items
}
