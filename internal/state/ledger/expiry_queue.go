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
// It has a heap for each second, which keeps the one that is being emptied in the CPU's cache. Nothing removes a key
// whose record has changed: its user checks the record.
type expiryQueue struct {
	seconds      minHeap[expirySecond]
	keysBySecond map[expirySecond]*minHeap[expiryKey]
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
			q.keysBySecond = map[expirySecond]*minHeap[expiryKey]{}
		}
		keys = new(minHeap[expiryKey])
		q.keysBySecond[second] = keys
		q.seconds.addElement(second)
	}
	keys.addElement(expiryKey(*key))
}

// getFirst returns the first key with its expiry, or false unless that is at most timestamp.
func (q *expiryQueue) getFirst(timestamp uint64) (key effects.Key, expiresAt uint32, isDue bool) {
	if len(q.seconds) == 0 || uint64(q.seconds[0]) > timestamp {
		return effects.Key{}, 0, false
	}
	return effects.Key((*q.keysBySecond[q.seconds[0]])[0]), uint32(q.seconds[0]), true
}

func (q *expiryQueue) removeFirst() {
	keys := q.keysBySecond[q.seconds[0]]
	keys.removeFirst()
	if len(*keys) == 0 {
		delete(q.keysBySecond, q.seconds[0])
		q.seconds.removeFirst()
	}
}

func (q *expiryQueue) clone() expiryQueue {
	clone := expiryQueue{seconds: slices.Clone(q.seconds), keysBySecond: map[expirySecond]*minHeap[expiryKey]{}}
	for second, keys := range q.keysBySecond {
		clone.keysBySecond[second] = new(slices.Clone(*keys))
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
