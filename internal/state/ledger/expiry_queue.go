package ledger

import (
	"bytes"
	"container/heap"
	"slices"

	"github.com/zamora-pay/zanzibar/internal/protocol/effects"
)

// expiryQueue orders keys by their expiry, and then by their bytes. That order does not depend on the order of
// insertion, so a ledger from a snapshot deletes the same records as any other. The zero value is empty.
//
// It has a heap for each second, which keeps the one that is being emptied in the CPU's cache. The key of a record
// that has changed is stale, so its user checks the record. Stale keys stay until their second has no other.
type expiryQueue struct {
	seconds      minHeap[expirySecond]
	keysBySecond map[expirySecond]*expiryBucket
}

// expiryBucket holds the keys of one second. It is never empty.
type expiryBucket struct {
	minHeap[expiryKey]
	// recordCount is the number of records that expire in this second. Each has a key in the heap.
	recordCount int
}

type (
	expirySecond uint32
	expiryKey    effects.Key
)

func (s expirySecond) IsBefore(other expirySecond) bool { return s < other }

func (k expiryKey) IsBefore(other expiryKey) bool { return bytes.Compare(k[:], other[:]) < 0 }

func (q *expiryQueue) addKey(key *effects.Key, expiresAt uint32) {
	second := expirySecond(expiresAt)
	keys := q.keysBySecond[second]
	if keys == nil {
		if q.keysBySecond == nil {
			q.keysBySecond = map[expirySecond]*expiryBucket{}
		}
		keys = new(expiryBucket)
		q.keysBySecond[second] = keys
		q.seconds.addElement(second)
	}
	keys.addElement(expiryKey(*key))
	keys.recordCount++
}

// markStale notes that a record with expiresAt is deleted, or gets another expiry. After the last of a second it drops
// the stale keys at once, which after a revert are all those of the abandoned payments. One stays for q.seconds.
func (q *expiryQueue) markStale(expiresAt uint32) {
	keys := q.keysBySecond[expirySecond(expiresAt)]
	if keys == nil {
		// removeFirst has taken the key of this record, which was the last.
		return
	}
	keys.recordCount--
	if keys.recordCount == 0 && keys.Len() > 1 {
		keys.minHeap = minHeap[expiryKey]{keys.minHeap[0]}
	}
}

// getFirst returns the first key with its expiry, or false unless that is at most timestamp.
func (q *expiryQueue) getFirst(timestamp uint64) (key effects.Key, expiresAt uint32, isDue bool) {
	if len(q.seconds) == 0 || uint64(q.seconds[0]) > timestamp {
		return effects.Key{}, 0, false
	}
	return effects.Key(q.keysBySecond[q.seconds[0]].minHeap[0]), uint32(q.seconds[0]), true
}

func (q *expiryQueue) removeFirst() {
	keys := q.keysBySecond[q.seconds[0]]
	keys.removeFirst()
	if keys.Len() == 0 {
		delete(q.keysBySecond, q.seconds[0])
		q.seconds.removeFirst()
	}
}

func (q *expiryQueue) clone() expiryQueue {
	clone := expiryQueue{seconds: slices.Clone(q.seconds), keysBySecond: map[expirySecond]*expiryBucket{}}
	for second, keys := range q.keysBySecond {
		clone.keysBySecond[second] = &expiryBucket{minHeap: slices.Clone(keys.minHeap), recordCount: keys.recordCount}
	}
	return clone
}

// minHeap implements heap.Interface. It uses only heap.Fix, because heap.Push and heap.Pop allocate for each element.
type minHeap[Element interface{ IsBefore(Element) bool }] []Element

func (h *minHeap[Element]) Len() int                    { return len(*h) }
func (h *minHeap[Element]) Less(first, second int) bool { return (*h)[first].IsBefore((*h)[second]) }
func (h *minHeap[Element]) Push(any)                    { panic("use addElement") }
func (h *minHeap[Element]) Pop() any                    { panic("use removeFirst") }

func (h *minHeap[Element]) Swap(first, second int) {
	(*h)[first], (*h)[second] = (*h)[second], (*h)[first]
}

func (h *minHeap[Element]) addElement(element Element) {
	*h = append(*h, element)
	heap.Fix(h, len(*h)-1)
}

func (h *minHeap[Element]) removeFirst() {
	last := len(*h) - 1
	(*h)[0] = (*h)[last]
	*h = (*h)[:last]
	heap.Fix(h, 0)
}
