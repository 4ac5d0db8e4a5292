package simulator

import (
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/state/commitment"
	"github.com/zamora-pay/zanzibar/internal/state/execution"
	"github.com/zamora-pay/zanzibar/internal/state/ledger"
)

// The CPU time of a sealer for one real payment. Each simulated payment stands for settings.paymentWeight of them.
const (
	executeDuration = 600 * time.Nanosecond
	revertDuration  = 200 * time.Nanosecond
	hashDuration    = 3 * time.Microsecond
	// maxBackgroundDuration bounds the building of a long batch, unless its goroutine waits for a core.
	maxBackgroundDuration        = time.Millisecond
	maxStarvedBackgroundDuration = 30 * time.Millisecond
	starvedBackgroundPercent     = 20
	// maxBatchPaymentCount is the sequencer's bound on one batch, which so few simulated payments never reach.
	maxBatchPaymentCount = wire.MaxOriginCount
)

// processor is a sealer's RootBuilder, and the model of its CPU. Executing and reverting occupy the event loop.
// Hashing runs beside it, and a seal waits for it. What a step sends or publishes leaves after the work before it.
type processor struct {
	*commitment.Builder
	sealer *sealer
	// charged is the work that is included in the event loop's busyUntil.
	charged execution.Work
	// hashedAt is when the backlog of hashing will be empty, and checkpointAt when the checkpoint that was begun is complete.
	hashedAt, checkpointAt time.Duration
}

// chargeWork adds the ledger's new work to the time for which the event loop is busy, and returns the end of that time.
func (p *processor) chargeWork() time.Duration {
	c, loop, work := p.sealer.cluster, p.sealer.linkProcess, p.sealer.machine.GetWork()
	duration := time.Duration(work.AppliedCount-p.charged.AppliedCount)*executeDuration + time.Duration(work.RevertedCount-p.charged.RevertedCount)*revertDuration
	p.charged, loop.busyUntil = work, max(loop.busyUntil, c.now)+duration*time.Duration(c.paymentWeight)
	return loop.busyUntil
}

// runAfterWork runs action once the work so far is done, unless the process stops first.
func (p *processor) runAfterWork(action func()) {
	c, loop := p.sealer.cluster, p.sealer.linkProcess
	if doneAt := p.chargeWork(); doneAt == c.now {
		action()
	} else {
		c.runAfter(doneAt-c.now, func() {
			if !loop.isStopped {
				action()
			}
		})
	}
}

// FlushMessages implements producer.Environment. A message already leaves after the work before it.
func (*sealer) FlushMessages() {}

// RunInBackground implements producer.Environment. The task ends a random time after the work so far.
func (s *sealer) RunInBackground(task func()) {
	c := s.cluster
	maxDuration := maxBackgroundDuration
	if c.drawPercent(starvedBackgroundPercent) {
		maxDuration = maxStarvedBackgroundDuration
	}
	delay := s.processor.chargeWork() - c.now + c.drawDuration(0, maxDuration)
	s.linkProcess.post(delay, func(monotime.Time) { task() })
}

// Reset implements sequencer.RootBuilder.
func (p *processor) Reset(parent *chain.Lattice) {
	p.Builder.Reset(parent)
	p.hashedAt = 0
}

// Restore implements sequencer.RootBuilder.
func (p *processor) Restore(checkpoint []byte) error {
	p.hashedAt = 0
	return p.Builder.Restore(checkpoint)
}

// BeginCheckpoint implements sequencer.RootBuilder.
func (p *processor) BeginCheckpoint() {
	p.Builder.BeginCheckpoint()
	p.checkpointAt = p.hashedAt
}

// TakeCheckpoint implements sequencer.RootBuilder.
func (p *processor) TakeCheckpoint() []byte {
	if p.chargeWork() < p.checkpointAt {
		return nil
	}
	return p.Builder.TakeCheckpoint()
}

// Add implements sequencer.RootBuilder.
func (p *processor) Add(batch *chain.Entry, changes []ledger.Change) {
	p.Builder.Add(batch, changes)
	paymentCount := min(int(batch.Count-batch.FirstIndex)*p.sealer.cluster.paymentWeight, maxBatchPaymentCount)
	if work := p.sealer.machine.GetWork(); work.SequencedCount != p.charged.SequencedCount {
		p.sealer.linkProcess.busyUntil = p.chargeWork() + time.Duration(paymentCount)*executeDuration
	}
	p.hashedAt = max(p.hashedAt, p.chargeWork()) + time.Duration(paymentCount)*hashDuration
}

// GetBacklogCount implements sequencer.RootBuilder.
func (p *processor) GetBacklogCount() int {
	return int(max(0, p.hashedAt-p.chargeWork()) / hashDuration)
}

// Finish implements sequencer.RootBuilder.
func (p *processor) Finish() chain.Roots {
	p.sealer.linkProcess.busyUntil = max(p.chargeWork(), p.hashedAt)
	return p.Builder.Finish()
}

// loadedPaymentRate is the load, in payments per second, whose CPU time the sealers of half of the seeds spend.
const loadedPaymentRate = 60_000

// setPaymentRate makes the simulated load cost the CPU time of that many real payments per second, and scales the bound of a step alike.
func (s *settings) setPaymentRate(rate int) {
	s.paymentWeight = int(time.Duration(rate) * s.paymentPeriod / time.Second)
	s.limits.StepPaymentCount = min(s.limits.StepPaymentCount, max(1, execution.DefaultStepPaymentCount/s.paymentWeight))
}
