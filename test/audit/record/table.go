package record

import (
	"iter"
	"maps"
	"slices"
)

const tablePageSize = 1 << 12

// Table maps payment IDs to values. IDs are dense, so it stores pages, with no overhead for each payment.
// The zero value is an empty table.
type Table[T any] struct {
	pages map[PaymentID]*[tablePageSize]T
}

// Get returns the value for id, which is zero at first.
func (t *Table[T]) Get(id PaymentID) *T {
	page := t.pages[id/tablePageSize]
	if page == nil {
		if t.pages == nil {
			t.pages = map[PaymentID]*[tablePageSize]T{}
		}
		page = new([tablePageSize]T)
		t.pages[id/tablePageSize] = page
	}
	return &page[id%tablePageSize]
}

// All yields the values in the order of their IDs, including zero values that share a page with others.
func (t *Table[T]) All() iter.Seq2[PaymentID, *T] {
	return func(yield func(PaymentID, *T) bool) {
		for _, pageNumber := range slices.Sorted(maps.Keys(t.pages)) {
			page := t.pages[pageNumber]
			for offset := range PaymentID(tablePageSize) {
				if !yield(pageNumber*tablePageSize+offset, &page[offset]) {
					return
				}
			}
		}
	}
}
