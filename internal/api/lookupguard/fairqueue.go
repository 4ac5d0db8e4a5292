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
	// maxLaneLength admits the largest batch. Past crowdedLength lookups in all, a lane only keeps its slots.
	maxLaneLength = 1024
	crowdedLength = 8192
	queueTimeout  = time.Second
)

var errTooManyLookups = fmt.Errorf("%w: too many history lookups of this connection are queued", chainview.ErrUnavailable)

type laneKey struct {
	connectionID uint64
	isUnlikely   bool
}

type lane struct {
	slots chan struct{}
	// length counts the lookups that wait or run. fairQueue.mu guards it.
	length int
}

// fairQueue lets each connection put only a few lookups into the shared first-in first-out queues. The
// rest of a flood waits behind its own lookups, so another connection's lookup passes it.
type fairQueue struct {
	unlikelySlots chan struct{}
	mu            struct {
		sync.Mutex
		lanes  map[laneKey]*lane
		length int
	}
}

func newFairQueue() *fairQueue {
	queue := &fairQueue{unlikelySlots: make(chan struct{}, unlikelySlotCount)}
	queue.mu.lanes = map[laneKey]*lane{}
	return queue
}

func (q *fairQueue) acquire(ctx context.Context, key laneKey) (release func(), err error) {
	joined := q.joinLane(key)
	if joined == nil {
		return nil, errTooManyLookups
	}
	semaphores := []chan struct{}{joined.slots}
	if key.isUnlikely {
		semaphores = append(semaphores, q.unlikelySlots)
	}
	heldCount := 0
	release = func() {
		for _, semaphore := range semaphores[:heldCount] {
			<-semaphore
		}
		q.leaveLane(key, joined)
	}
	timer := time.NewTimer(queueTimeout)
	defer timer.Stop()
	for _, semaphore := range semaphores {
		select {
		case semaphore <- struct{}{}:
			heldCount++
			continue
		case <-timer.C:
		case <-ctx.Done():
		}
		release()
		return nil, errTooManyLookups
	}
	return release, nil
}

// joinLane returns nil if the lane is full.
func (q *fairQueue) joinLane(key laneKey) *lane {
	q.mu.Lock()
	defer q.mu.Unlock()
	joined := q.mu.lanes[key]
	if joined == nil {
		joined = &lane{slots: make(chan struct{}, laneSlotCount)}
		q.mu.lanes[key] = joined
	}
	if joined.length >= maxLaneLength || joined.length >= laneSlotCount && q.mu.length >= crowdedLength {
		return nil
	}
	joined.length++
	q.mu.length++
	return joined
}

func (q *fairQueue) leaveLane(key laneKey, joined *lane) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.mu.length--
	if joined.length--; joined.length == 0 {
		delete(q.mu.lanes, key)
	}
}
