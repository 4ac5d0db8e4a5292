package jsonrpc

import (
	"container/list"
	"runtime"
	"sync"
	"time"
)

// lowPriorityQueue starts work only when the goroutines that were runnable before it have run.
//
// Go's scheduler has no priorities, so thousands of connections that poll or reconnect would fill the run queues, and
// each step of a payment would wait behind them. Here they wait off those queues. The holder of a turn yields to the
// scheduler before it passes the turn on, so each turn admits one goroutine per pass through the run queue. That is no
// limit while a thread is free.
//
// The newest waiter goes first. A backlog then delays only its own members, and not a wallet that arrives after them.
// See journal/polls-and-herds.md.
type lowPriorityQueue struct {
	mu struct {
		sync.Mutex
		freeTurnCount int
		// waiters holds a chan struct{} for each, which is closed to give it a turn. It is empty while a turn is free.
		waiters list.List
	}
}

func newLowPriorityQueue(turnCount int) *lowPriorityQueue {
	queue := new(lowPriorityQueue)
	queue.mu.freeTurnCount = turnCount
	return queue
}

// wait returns when the caller may start its work, or false after timeout.
func (q *lowPriorityQueue) wait(timeout time.Duration) (hadTurn bool) {
	if !q.takeTurn(timeout) {
		return false
	}
	runtime.Gosched()
	q.releaseTurn()
	return true
}

func (q *lowPriorityQueue) takeTurn(timeout time.Duration) bool {
	q.mu.Lock()
	if q.mu.freeTurnCount > 0 {
		q.mu.freeTurnCount--
		q.mu.Unlock()
		return true
	}
	granted := make(chan struct{})
	element := q.mu.waiters.PushBack(granted)
	q.mu.Unlock()
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	select {
	case <-granted:
		return true
	case <-timer.C:
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	select {
	case <-granted:
		return true
	default:
		q.mu.waiters.Remove(element)
		return false
	}
}

func (q *lowPriorityQueue) releaseTurn() {
	q.mu.Lock()
	defer q.mu.Unlock()
	newest := q.mu.waiters.Back()
	if newest == nil {
		q.mu.freeTurnCount++
		return
	}
	close(q.mu.waiters.Remove(newest).(chan struct{}))
}

func (q *lowPriorityQueue) countWaiters() int {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.mu.waiters.Len()
}
