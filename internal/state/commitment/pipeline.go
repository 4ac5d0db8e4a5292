package commitment

import (
	"sync"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/state/ledger"
)

// minPaymentsPerRun is the backlog at which a stage starts a goroutine. Starting one for every small batch
// would cost more than the hashing. Finish does a smaller backlog itself, without waiting for the scheduler.
const minPaymentsPerRun = 32

// Pipeline is a Builder that runs each of its parts on a background goroutine. It holds a
// backlog of at most one block. Its methods must not be called concurrently.
type Pipeline struct {
	builder *Builder
	stages  [partCount]*stage
}

// NewPipeline returns a Pipeline at the start of a block whose parent has no accounts.
func NewPipeline() *Pipeline {
	pipeline := new(Pipeline)
	pipeline.Reset(new(chain.Lattice))
	return pipeline
}

// Reset starts a block on the state parent, and drops any unfinished block. It does not wait: running
// goroutines keep the previous Builder.
func (p *Pipeline) Reset(parent *chain.Lattice) { p.load(newCheckpoint(parent)) }

// Restore is Reset for a result of TakeCheckpoint. On error nothing has changed.
func (p *Pipeline) Restore(encoded []byte) error {
	decoded, err := decodeCheckpoint(encoded)
	if err == nil {
		p.load(decoded)
	}
	return err
}

func (p *Pipeline) load(saved *checkpoint) {
	p.dropBacklogs()
	p.builder = NewBuilder()
	p.builder.transactions.isParallel = true
	p.builder.receipts.isParallel = true
	p.builder.load(saved)
	for index, part := range p.builder.parts {
		p.stages[index] = &stage{part: part}
	}
}

// BeginCheckpoint queues the saving of the state after the added entries, in place of an earlier one. It never waits.
func (p *Pipeline) BeginCheckpoint() {
	p.builder.begun = new(checkpoint)
	p.builder.begun.missingCount.Store(partCount)
	for _, stage := range p.stages {
		stage.enqueueJob(job{saved: p.builder.begun})
	}
}

// TakeCheckpoint is Builder.TakeCheckpoint. It never waits.
func (p *Pipeline) TakeCheckpoint() []byte { return p.builder.TakeCheckpoint() }

// Add queues the next entry of the block and never waits. The caller must not modify changes afterwards.
func (p *Pipeline) Add(batch *chain.Entry, changes []ledger.Change) {
	for _, stage := range p.stages {
		stage.enqueueJob(job{batch: batch, changes: changes})
	}
}

// GetBacklogCount returns the work, in plain transfers, that the slowest stage has not begun.
func (p *Pipeline) GetBacklogCount() (paymentCount int) {
	for _, stage := range p.stages {
		stage.mu.Lock()
		paymentCount = max(paymentCount, stage.mu.paymentCount)
		stage.mu.Unlock()
	}
	return paymentCount
}

// Finish waits for the backlog and returns the roots of the block.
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
			stage.mu.backlog, stage.mu.paymentCount = nil, 0
			stage.mu.Unlock()
		}
	}
}

// job is an entry to add or, if batch is nil, a checkpoint to save.
type job struct {
	batch   *chain.Entry
	changes []ledger.Change
	saved   *checkpoint
}

func (j *job) estimateWork() int {
	if j.batch == nil {
		return 0
	}
	return j.batch.EstimateWork()
}

// stage passes jobs to a part in order, on at most one goroutine at a time.
type stage struct {
	part
	worker sync.WaitGroup
	mu     struct {
		sync.Mutex
		backlog []job
		// paymentCount is the work of backlog, in plain transfers.
		paymentCount int
		isRunning    bool
	}
}

func (s *stage) enqueueJob(next job) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.mu.backlog = append(s.mu.backlog, next)
	s.mu.paymentCount += next.estimateWork()
	if isDue := s.mu.paymentCount >= minPaymentsPerRun || next.saved != nil; isDue && !s.mu.isRunning {
		s.mu.isRunning = true
		s.worker.Go(s.drainBacklog)
	}
}

func (s *stage) drainBacklog() {
	for next, found := s.dequeueJob(); found; next, found = s.dequeueJob() {
		if next.batch != nil {
			s.addEntry(next.batch, next.changes)
		} else {
			s.save(next.saved)
			next.saved.missingCount.Add(-1)
		}
	}
}

func (s *stage) dequeueJob() (job, bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.mu.backlog) == 0 {
		s.mu.isRunning = false
		return job{}, false
	}
	next := s.mu.backlog[0]
	s.mu.backlog[0] = job{}
	s.mu.backlog, s.mu.paymentCount = s.mu.backlog[1:], s.mu.paymentCount-next.estimateWork()
	return next, true
}
