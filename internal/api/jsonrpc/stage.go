package jsonrpc

import "errors"

// maxIdleWorkers bounds the goroutines that wait for a task. They keep their grown stacks.
const maxIdleWorkers = 256

// Stage says where a handler runs, and so how long it may block. A goroutine per call costs more than
// most reads, so a staged method starts in the cheapest stage and moves on only if it has to wait.
type Stage uint8

// The stages, in order.
const (
	// StageInline must not block: it runs on the goroutine that reads the connection.
	StageInline Stage = iota
	// StageGroup may wait briefly for something that the calls which arrived together all need. They
	// run one after the other, and their responses share a write.
	StageGroup
	// StageAlone may block: the call has a goroutine of its own.
	StageAlone
)

// ErrNextStage is the error of a staged handler that would block longer than its stage permits. The
// handler then runs again from the start, so it must have no side effects.
var ErrNextStage = errors.New("the call needs a later stage")

// runGroup runs the calls that StageInline did not finish.
func (s *session) runGroup(calls []*Call) {
	pacer := readPacer{turns: s.server.readTurns}
	for index, call := range calls {
		if pacer.countRead() {
			pacer.takeTurn()
		}
		// What one call has waited for usually serves those behind it, which then keep the turn.
		if index > 0 && call.runStage(StageInline) {
			continue
		}
		pacer.releaseTurn()
		if !call.runStage(StageGroup) {
			pacer.startCall(call)
		} else if index == 0 && s.conn != nil {
			call.exchange.delayResponse()
		}
	}
	pacer.endTurn()
	s.flushResponses()
}

// workerPool runs each task at once, on an idle goroutine or a new one.
type workerPool struct {
	tasks     chan func()
	idleSlots chan struct{}
	stopped   <-chan struct{}
}

func newWorkerPool(stopped <-chan struct{}) *workerPool {
	return &workerPool{tasks: make(chan func()), idleSlots: make(chan struct{}, maxIdleWorkers), stopped: stopped}
}

func (p *workerPool) startTask(task func()) {
	select {
	case p.tasks <- task:
	default:
		go p.runWorker(task)
	}
}

func (p *workerPool) runWorker(task func()) {
	for {
		task()
		select {
		case p.idleSlots <- struct{}{}:
		default:
			return
		}
		select {
		case task = <-p.tasks:
			<-p.idleSlots
		case <-p.stopped:
			return
		}
	}
}
