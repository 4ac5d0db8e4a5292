// Package batchindex finds payments in a changing list of batches. It indexes the list only when it is
// searched, so a list that nobody searches costs nothing per payment.
package batchindex

import (
	"sync"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// List is immutable. Its owner replaces the pointer to it at each change.
type List struct{ Batches []*chain.Entry }

// Index is safe for concurrent use. The zero value is an index of no list.
type Index struct {
	mu struct {
		sync.Mutex
		list *List
		// batches holds the batches of list, and batchCounts the number of them that contain each payment.
		batches     map[*chain.Entry]bool
		batchCounts map[common.Hash]uint32
	}
}

// Contains reports whether a batch of list, which may be nil, holds the payment with hash.
func (i *Index) Contains(list *List, hash common.Hash) bool {
	i.mu.Lock()
	defer i.mu.Unlock()
	i.update(list)
	return i.mu.batchCounts[hash] > 0
}

// ReleaseIfOutdated frees the index and its batches unless it was built for list.
func (i *Index) ReleaseIfOutdated(list *List) {
	i.mu.Lock()
	defer i.mu.Unlock()
	if list != i.mu.list {
		i.update(nil)
	}
}

// update reads the payments of only those batches that were added or removed since the last call.
func (i *Index) update(list *List) {
	if list == i.mu.list {
		return
	}
	previous := i.mu.batches
	if i.mu.list = list; list == nil {
		i.mu.batches, i.mu.batchCounts = nil, nil
		return
	}
	if i.mu.batchCounts == nil {
		i.mu.batchCounts = map[common.Hash]uint32{}
	}
	i.mu.batches = make(map[*chain.Entry]bool, len(list.Batches))
	for _, batch := range list.Batches {
		if !previous[batch] && !i.mu.batches[batch] {
			for _, payment := range chain.IteratePayments([]*chain.Entry{batch}) {
				i.mu.batchCounts[payment.Hash]++
			}
		}
		i.mu.batches[batch] = true
		delete(previous, batch)
	}
	for batch := range previous {
		for _, payment := range chain.IteratePayments([]*chain.Entry{batch}) {
			if i.mu.batchCounts[payment.Hash]--; i.mu.batchCounts[payment.Hash] == 0 {
				delete(i.mu.batchCounts, payment.Hash)
			}
		}
	}
}
