package commitment

import (
	"sync"

	"github.com/zamora-pay/zanzibar/internal/chain"
	"github.com/zamora-pay/zanzibar/internal/ledger"
)

// minPaymentsPerRun is the backlog at which a stage starts a goroutine. Starting one for every small batch
// would cost more than the hashing. Finish does a smaller backlog itself, without waiting for the scheduler.
const minPaymentsPerRun = 32

// Pipeline is a Builder that computes each of the three roots on a background goroutine. It holds a
// backlog of at most one block. Its methods must not be called concurrently.
type Pipeline struct {
	builder *Builder
	stages  [3]*stage
}

// NewPipeline returns a Pipeline at the start of a block whose parent has no accounts.
func NewPipeline() *Pipeline {
	pipeline := new(Pipeline)
	pipeline.Reset(new(chain.Lattice))
	return pipeline
}

// Reset starts a block on the state parent, and drops any unfinished block. It does not wait: running
// goroutines keep the previous Builder.
func (p *Pipeline) Reset(parent *chain.Lattice) {
	p.dropBacklogs()
	p.builder = NewBuilder()
	p.builder.Reset(parent)
	p.stages = [...]*stage{
		{addEntry: p.builder.transactions.addEntry}, {addEntry: p.builder.receipts.addEntry}, {addEntry: p.builder.state.addEntry},
	}
}

// Add queues the next entry of the block and never waits. The caller must not modify changes afterwards.
func (p *Pipeline) Add(batch *chain.Entry, changes []ledger.Change) {
	for _, stage := range p.stages {
		stage.enqueueJob(job{batch: batch, changes: changes})
	}
}

// GetBacklogCount returns the number of payments that the slowest stage has not begun.
func (p *Pipeline) GetBacklogCount() (paymentCount int) {
	for _, stage := range p.stages {
		stage.mu.Lock()
		if backlog := stage.mu.backlog; len(backlog) > 0 {
			paymentCount = max(paymentCount, int(backlog[len(backlog)-1].batch.Count-backlog[0].batch.FirstIndex))
		}
		stage.mu.Unlock()
	}
	return paymentCount
}

// Finish waits for the backlog and returns the roots of the block. Reset must precede the next Add.
func (p *Pipeline) Finish() chain.Roots {
	for _, stage := range p.stages {
		stage.worker.Wait()
		stage.drainBacklog()
	}
	return p.builder.Finish()
}

// Close drops the unfinished block and waits for its goroutines, each of which finishes at most one entry.
func (p *Pipeline) Close() {
	p.dropBacklogs()
	for _, stage := range p.stages {
		stage.worker.Wait()
	}
}

func (p *Pipeline) dropBacklogs() {
	for _, stage := range p.stages {
		if stage != nil {
			stage.mu.Lock()
			stage.mu.backlog = nil
			stage.mu.Unlock()
		}
	}
}

type job struct {
	batch   *chain.Entry
	changes []ledger.Change
}

// stage passes jobs to addEntry in order, on at most one goroutine at a time.
type stage struct {
	addEntry func(*chain.Entry, []ledger.Change)
	worker   sync.WaitGroup
	mu       struct {
		sync.Mutex
		backlog []job
		// paymentCount counts the payments that were queued since the backlog was last empty.
		// A worker is running if and only if it is at least minPaymentsPerRun.
		paymentCount uint32
	}
}

func (s *stage) enqueueJob(next job) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.mu.backlog = append(s.mu.backlog, next)
	if s.mu.paymentCount < minPaymentsPerRun {
		if s.mu.paymentCount += next.batch.Count - next.batch.FirstIndex; s.mu.paymentCount >= minPaymentsPerRun {
			s.worker.Go(s.drainBacklog)
		}
	}
}

func (s *stage) drainBacklog() {
	for next, found := s.dequeueJob(); found; next, found = s.dequeueJob() {
		s.addEntry(next.batch, next.changes)
	}
}

func (s *stage) dequeueJob() (job, bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.mu.backlog) == 0 {
		s.mu.paymentCount = 0
		return job{}, false
	}
	next := s.mu.backlog[0]
	s.mu.backlog[0] = job{}
	s.mu.backlog = s.mu.backlog[1:]
	return next, true
}
