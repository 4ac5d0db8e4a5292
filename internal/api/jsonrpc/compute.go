package jsonrpc

import "sync"

// AcquireComputeSlot blocks until the call may do CPU work that grows with its parameters or its result.
//
// The readPacer bounds only what a call does before it first blocks. Calls that wait for the same event become runnable together,
// and a producer's sealer shares their run queues. A connection has one call in the queue for the slots, so a flood waits
// behind itself. The handler must be in StageAlone, and must call ReleaseComputeSlot before it blocks. Its return releases the slot too.
func (c *Call) AcquireComputeSlot() error {
	if !c.hasComputeSlot {
		c.exchange.session.acquireComputeSlot()
		c.hasComputeSlot = true
	}
	return c.Context().Err()
}

func (s *session) acquireComputeSlot() {
	s.computeQueueOnce.Do(func() { s.computeQueue = make(chan struct{}, 1) })
	s.computeQueue <- struct{}{}
	s.server.computeSlots <- struct{}{}
	<-s.computeQueue
}

// ReleaseComputeSlot does nothing if the call has no slot.
func (c *Call) ReleaseComputeSlot() {
	if c.hasComputeSlot {
		c.hasComputeSlot = false
		<-c.exchange.session.server.computeSlots
	}
}

// LockFairly locks shared. A connection has one call in the queue for it, so a flood waits behind itself.
func (c *Call) LockFairly(shared sync.Locker) {
	queue := &c.exchange.session.lockQueue
	queue.Lock()
	defer queue.Unlock()
	shared.Lock()
}
