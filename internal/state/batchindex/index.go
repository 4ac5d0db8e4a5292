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

// indexedPayment is a payment that batchCount batches contain.
type indexedPayment struct {
	*chain.Payment
	batchCount int
}

// Index is safe for concurrent use. The zero value is an index of no list.
type Index struct {
	mu struct {
		sync.Mutex
		list *List
		// batches holds the batches of list, and payments their payments.
		batches  map[*chain.Entry]bool
		payments map[common.Hash]indexedPayment
	}
}

// FindPayment returns the payment with that hash or intent ID from a batch of list, which may be nil, or else nil.
func (i *Index) FindPayment(list *List, hash common.Hash) *chain.Payment {
	i.mu.Lock()
	defer i.mu.Unlock()
	i.update(list)
	return i.mu.payments[hash].Payment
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
		i.mu.batches, i.mu.payments = nil, nil
		return
	}
	if i.mu.payments == nil {
		i.mu.payments = map[common.Hash]indexedPayment{}
	}
	i.mu.batches = make(map[*chain.Entry]bool, len(list.Batches))
	for _, batch := range list.Batches {
		if !previous[batch] && !i.mu.batches[batch] {
			for _, payment := range chain.IteratePayments([]*chain.Entry{batch}) {
				i.countPayment(payment, 1)
			}
		}
		i.mu.batches[batch] = true
		delete(previous, batch)
	}
	for batch := range previous {
		for _, payment := range chain.IteratePayments([]*chain.Entry{batch}) {
			i.countPayment(payment, -1)
		}
	}
}

// countPayment adds increment to the number of batches that have the hash of payment, and its intent ID.
func (i *Index) countPayment(payment *chain.Payment, increment int) {
	i.countKey(payment.Hash, payment, increment)
	if intentID, hasIntentID := payment.GetIntentID(); hasIntentID {
		i.countKey(intentID, payment, increment)
	}
}

func (i *Index) countKey(key common.Hash, payment *chain.Payment, increment int) {
	if batchCount := i.mu.payments[key].batchCount + increment; batchCount > 0 {
		i.mu.payments[key] = indexedPayment{payment, batchCount}
	} else {
		delete(i.mu.payments, key)
	}
}
