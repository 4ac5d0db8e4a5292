package jsonrpc

import "sync"

const (
	// freeCallCount is the number of reads that a session starts between two pauses without a turn.
	freeCallCount = 16
	callsPerTurn  = 64
	coresPerTurn  = 2
)

// readPacer makes sessions that send reads in bulk take turns.
//
// Go's scheduler has no priorities. Without turns, a few batches of reads put thousands of goroutines
// in the run queues, and each step of a payment waits behind them. A turn ends only when the
// goroutines that it created have started, so the run queues stay short and the rest of a flood
// waits in its sockets. One goroutine calls the methods.
type readPacer struct {
	turns     chan struct{}
	callCount int
	hasTurn   bool
	unstarted sync.WaitGroup
}

// countRead counts one call and reports whether takeTurn must precede it.
func (p *readPacer) countRead() bool {
	p.callCount++
	return p.callCount > callsPerTurn || p.callCount > freeCallCount && !p.hasTurn
}

func (p *readPacer) takeTurn() {
	p.endTurn()
	p.turns <- struct{}{}
	p.hasTurn = true
}

// releaseTurn must be called before the goroutine blocks.
func (p *readPacer) releaseTurn() {
	if p.hasTurn {
		p.unstarted.Wait()
		<-p.turns
		p.hasTurn = false
	}
}

// endTurn is releaseTurn at the end of a burst.
func (p *readPacer) endTurn() {
	p.releaseTurn()
	p.callCount = 0
}

// startCall runs call in StageAlone.
func (p *readPacer) startCall(call *Call) {
	p.unstarted.Add(1)
	session := call.exchange.session
	session.server.workers.startTask(func() {
		p.unstarted.Done()
		call.runStage(StageAlone)
		session.flushResponses()
	})
}
