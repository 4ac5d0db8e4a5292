package lookupguard

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
)

const (
	// The archive client makes 32 lookups at a time. One lane gets half of them, and so do all unlikely hashes together.
	laneSlotCount     = 16
	unlikelySlotCount = 16
	// lookupSlotCount bounds the payments that the lookups of all connections hold. A producer has no archive client that would.
	lookupSlotCount = 256
	// maxLaneLength admits the largest batch. Past crowdedLength lookups in all, a lane only keeps its slots.
	maxLaneLength = 1024
	crowdedLength = 8192
	queueTimeout  = time.Second
)

type laneKey struct {
	connectionID uint64
	isUnlikely   bool
}

type lane struct {
	slots chan struct{}
	// length counts the lookups that wait or run. Queue.mu guards it.
	length int
}

// Queue lets each connection put only a few reads into the shared first-in first-out queues. The
// rest of a flood waits behind its own reads, so another connection's read passes it. It is safe for concurrent use.
type Queue struct {
	laneSlotCount        int
	slots, unlikelySlots chan struct{}
	refusal              error
	mu                   struct {
		sync.Mutex
		lanes  map[laneKey]*lane
		length int
	}
}

// NewQueue returns a queue that admits slotCount reads at once, and laneSlotCount of one connection. name describes them in a refusal.
func NewQueue(name string, slotCount, laneSlotCount int) *Queue {
	queue := &Queue{
		laneSlotCount: laneSlotCount, slots: make(chan struct{}, slotCount), unlikelySlots: make(chan struct{}, unlikelySlotCount),
		refusal: fmt.Errorf("%w: too many %s are queued: the node runs %d at once, and %d for one connection", chainview.ErrUnavailable, name, slotCount, laneSlotCount),
	}
	queue.mu.lanes = map[laneKey]*lane{}
	return queue
}

// WaitForTurn admits one read. The caller must call release after it. It fails with chainview.ErrUnavailable after timeout.
func (q *Queue) WaitForTurn(ctx context.Context, connectionID uint64, timeout time.Duration) (release func(), err error) {
	return q.acquire(ctx, laneKey{connectionID: connectionID}, timeout)
}

func (q *Queue) acquire(ctx context.Context, key laneKey, timeout time.Duration) (release func(), err error) {
	joined := q.joinLane(key)
	if joined == nil {
		return nil, q.refusal
	}
	semaphores := []chan struct{}{joined.slots}
	if key.isUnlikely {
		semaphores = append(semaphores, q.unlikelySlots)
	}
	semaphores = append(semaphores, q.slots)
	heldCount := 0
	release = func() {
		for _, semaphore := range semaphores[:heldCount] {
			<-semaphore
		}
		q.leaveLane(key, joined)
	}
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	for _, semaphore := range semaphores {
		// A free slot is taken even after the timeout.
		select {
		case semaphore <- struct{}{}:
			heldCount++
			continue
		default:
		}
		select {
		case semaphore <- struct{}{}:
			heldCount++
			continue
		case <-timer.C:
		case <-ctx.Done():
		}
		release()
		return nil, q.refusal
	}
	return release, nil
}

// joinLane returns nil if the lane is full.
func (q *Queue) joinLane(key laneKey) *lane {
	q.mu.Lock()
	defer q.mu.Unlock()
	joined := q.mu.lanes[key]
	if joined == nil {
		joined = &lane{slots: make(chan struct{}, q.laneSlotCount)}
		q.mu.lanes[key] = joined
	}
	if joined.length >= maxLaneLength || joined.length >= q.laneSlotCount && q.mu.length >= crowdedLength {
		return nil
	}
	joined.length++
	q.mu.length++
	return joined
}

func (q *Queue) leaveLane(key laneKey, joined *lane) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.mu.length--
	if joined.length--; joined.length == 0 {
		delete(q.mu.lanes, key)
	}
}
