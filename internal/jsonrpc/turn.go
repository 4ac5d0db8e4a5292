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
// waits in its sockets. Only the goroutine that reads the connection calls the methods.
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

// endTurn must be called before the session blocks.
func (p *readPacer) endTurn() {
	if p.hasTurn {
		p.unstarted.Wait()
		<-p.turns
	}
	p.hasTurn, p.callCount = false, 0
}

func (p *readPacer) startCall(call *Call, handler Handler) {
	p.unstarted.Add(1)
	go func() {
		p.unstarted.Done()
		call.run(handler)
	}()
}
