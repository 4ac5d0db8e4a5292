package sequencer

import (
	"iter"
	"slices"
)

// maxSegmentLength bounds the requests that an insertion moves.
const maxSegmentLength = 64

// parkedRequest repeats the nonce, so that a search reads no request. order ascends with the time of parking.
type parkedRequest struct {
	nonce, order uint64
	*Request
}

// parkedQueue holds the requests of one sender, sorted by nonce and then by order. The zero value is empty.
//
// It is a B-tree of two levels in descending order, so the removal of the lowest request moves nothing.
type parkedQueue struct {
	// segments has no empty element.
	segments [][]parkedRequest
	length   int
	// spare is the memory of the last segment that was removed.
	spare []parkedRequest
}

// queuePosition locates a request of a parkedQueue, or the end of a segment. Any change of the queue invalidates it.
type queuePosition struct{ segment, offset int }

// findPosition returns the position after all requests with a higher nonce.
func (q *parkedQueue) findPosition(nonce uint64) (position queuePosition) {
	if q.length == 0 {
		return position
	}
	for end := len(q.segments) - 1; position.segment < end; {
		middle := (position.segment + end) / 2
		if segment := q.segments[middle]; segment[len(segment)-1].nonce > nonce {
			position.segment = middle + 1
		} else {
			end = middle
		}
	}
	segment := q.segments[position.segment]
	for end := len(segment); position.offset < end; {
		middle := (position.offset + end) / 2
		if segment[middle].nonce > nonce {
			position.offset = middle + 1
		} else {
			end = middle
		}
	}
	return position
}

// insertAt takes the result of findPosition for the nonce of added, whose order must be the highest of that nonce.
func (q *parkedQueue) insertAt(position queuePosition, added parkedRequest) {
	if q.length == 0 {
		q.segments = append(q.segments, q.takeSpare())
	}
	q.length++
	segment := append(q.segments[position.segment], parkedRequest{})
	copy(segment[position.offset+1:], segment[position.offset:])
	segment[position.offset] = added
	if len(segment) == maxSegmentLength {
		lower := segment[maxSegmentLength/2:]
		q.segments = slices.Insert(q.segments, position.segment+1, append(q.takeSpare(), lower...))
		clear(lower)
		segment = segment[:maxSegmentLength/2]
	}
	q.segments[position.segment] = segment
}

func (q *parkedQueue) takeSpare() []parkedRequest {
	spare := q.spare
	q.spare = nil
	return spare
}

// getLowest, getHighest, removeLowest and removeHighest need a queue that is not empty.
func (q *parkedQueue) getLowest() parkedRequest {
	segment := q.segments[len(q.segments)-1]
	return segment[len(segment)-1]
}

func (q *parkedQueue) getHighest() parkedRequest { return q.segments[0][0] }

func (q *parkedQueue) removeLowest() {
	last := len(q.segments) - 1
	q.removeAt(queuePosition{last, len(q.segments[last]) - 1})
}

func (q *parkedQueue) removeHighest() { q.removeAt(queuePosition{}) }

func (q *parkedQueue) removeAt(position queuePosition) {
	q.length--
	segment := q.segments[position.segment]
	last := len(segment) - 1
	if position.offset < last {
		copy(segment[position.offset:], segment[position.offset+1:])
	}
	segment[last] = parkedRequest{}
	q.segments[position.segment] = segment[:last]
	if last == 0 {
		q.spare = segment[:0]
		q.segments = slices.Delete(q.segments, position.segment, position.segment+1)
	}
}

// removeAll takes requests of the queue in ascending order. It rebuilds the segments, so that none stays nearly empty.
func (q *parkedQueue) removeAll(removed []parkedRequest) {
	if len(removed) == 0 {
		return
	}
	kept := make([]parkedRequest, 0, q.length-len(removed))
	for parked := range q.descendFrom(queuePosition{}) {
		if last := len(removed) - 1; last >= 0 && removed[last] == parked {
			removed = removed[:last]
		} else {
			kept = append(kept, parked)
		}
	}
	*q = parkedQueue{length: len(kept)}
	for segment := range slices.Chunk(kept, maxSegmentLength/2) {
		q.segments = append(q.segments, slices.Clone(segment))
	}
}

// ascend yields all requests, the lowest first.
func (q *parkedQueue) ascend(yield func(parkedRequest) bool) {
	for _, segment := range slices.Backward(q.segments) {
		for _, parked := range slices.Backward(segment) {
			if !yield(parked) {
				return
			}
		}
	}
}

func (q *parkedQueue) descendFrom(position queuePosition) iter.Seq[parkedRequest] {
	return func(yield func(parkedRequest) bool) {
		offset := position.offset
		for _, segment := range q.segments[position.segment:] {
			for _, parked := range segment[offset:] {
				if !yield(parked) {
					return
				}
			}
			offset = 0
		}
	}
}
