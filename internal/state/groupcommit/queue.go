// Package groupcommit batches a state machine's entries into one disk write at a time.
package groupcommit

import (
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// maxPendingBytes bounds the entries that wait behind a slow disk.
const maxPendingBytes = 128 << 20

// Disk is the entry store as a state machine sees it. Neither method blocks.
type Disk interface {
	// Write starts a write of entries and then state, which is nil if unchanged. The machine's
	// HandleWritten is called once it is durable, and no other write starts before that.
	Write(entries []*chain.Entry, state []byte)
	// Trim permits the deletion of entries whose block number is less than belowBlock.
	Trim(belowBlock uint64)
}

// Queue collects the entries that arrive during one write for the next write.
type Queue struct {
	disk         Disk
	pending      []*chain.Entry
	pendingBytes int
	writing      []*chain.Entry
	isWriting    bool
	startedAt    monotime.Time
	lastLatency  time.Duration
	durableCount uint64
}

// NewQueue returns an empty queue.
func NewQueue(disk Disk) *Queue { return &Queue{disk: disk} }

// Add queues entry for the next write.
func (q *Queue) Add(entry *chain.Entry) {
	q.pending = append(q.pending, entry)
	q.pendingBytes += len(entry.Encoded)
}

// HasPending reports whether entries wait for the next write.
func (q *Queue) HasPending() bool { return len(q.pending) > 0 }

// CountAdded returns the number of entries that were ever added.
func (q *Queue) CountAdded() uint64 { return q.durableCount + uint64(len(q.writing)+len(q.pending)) }

// CountDurable returns how many of those, from the first on, are on disk.
func (q *Queue) CountDurable() uint64 { return q.durableCount }

// IsFull reports whether the owner must stop taking entries from the network.
func (q *Queue) IsFull() bool { return q.pendingBytes >= maxPendingBytes }

// IsWriting reports whether a write is in progress.
func (q *Queue) IsWriting() bool { return q.isWriting }

// GetWriteStartTime returns when the write in progress began, or 0 if there is none.
func (q *Queue) GetWriteStartTime() monotime.Time {
	if !q.isWriting {
		return 0
	}
	return q.startedAt
}

// StartWrite writes the queued entries and state. No write may be in progress.
func (q *Queue) StartWrite(now monotime.Time, state []byte) {
	q.writing, q.pending, q.pendingBytes, q.isWriting, q.startedAt = q.pending, nil, 0, true, now
	q.disk.Write(q.writing, state)
}

// FinishWrite records that the write in progress is durable, and returns its entries.
func (q *Queue) FinishWrite(now monotime.Time) (written []*chain.Entry) {
	written, q.writing, q.isWriting, q.lastLatency = q.writing, nil, false, now-q.startedAt
	q.durableCount += uint64(len(written))
	return written
}

// GetLatency returns the duration of the last write, or the age of the current one if that is greater.
func (q *Queue) GetLatency(now monotime.Time) time.Duration {
	if q.isWriting {
		return max(q.lastLatency, now-q.startedAt)
	}
	return q.lastLatency
}
