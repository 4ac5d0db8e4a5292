package producer

import (
	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/producer/sequencer"
)

const (
	// maxBatchesPerStep bounds the work between two evaluations of the seal timer.
	maxBatchesPerStep = 2
	// longBatchDivisor derives from Options.StepPaymentCount the length of a long batch, by default 1,024 payments. Its
	// building takes several times as long as the wake-up of another thread.
	longBatchDivisor = 16
)

func (m *Machine) getLongBatchLength() int { return m.stepPaymentCount / longBatchDivisor }

// stepSequencer emits the batches that have been built, and executes the next one if that is due.
func (m *Machine) stepSequencer(now monotime.Time) {
	if m.rotation.Finality.IsBehind() {
		// A final block is sure to abandon whatever this leader writes.
		m.sequencer.DropDrafts()
		return
	}
	m.emitBuiltBatches(now)
	if (!m.isBatchDue(now) || m.isDeferringPayments(now)) && !m.isFullBatchDue() {
		return
	}
	if m.sequencer.CountQueued() >= m.getLongBatchLength() && m.sequencer.CanExecute() {
		// Entries, commits and certificates do not wait for a long execution.
		m.publishProgress(now)
		m.environment.FlushMessages()
	}
	for range maxBatchesPerStep {
		hasExecuted := m.executeBatch(now)
		m.emitBuiltBatches(now)
		if !hasExecuted || m.sequencer.HasDraft() {
			break
		}
	}
	m.emitNotices(now)
}

// isDeferringPayments reports whether the queued payments wait for the next block, in which they get a preconfirmation.
func (m *Machine) isDeferringPayments(now monotime.Time) bool {
	isFull := m.sequencer.CountQueued() >= sequencer.MaxBatchRequestCount
	return m.rotation.IsPastCutoff(now) && !isFull && m.log.IsPreconfirming(now)
}

// isFullBatchDue reports whether a full batch may be executed during a write. The entries for one more write may wait
// for the disk.
func (m *Machine) isFullBatchDue() bool {
	isFull := m.sequencer.CountQueued() >= sequencer.MaxBatchRequestCount
	return isFull && !m.storage.queue.HasPending() && m.sequencer.CanExecute()
}

// finishBlock leaves no draft before a seal. It also sequences the queued requests, unless the seal isForced.
func (m *Machine) finishBlock(now monotime.Time, isForced bool) {
	if m.rotation.Finality.IsBehind() {
		m.sequencer.DropDrafts()
		return
	}
	m.emitAllBatches(now)
	for range maxBatchesPerStep {
		if isForced || m.isDeferringPayments(now) || !m.executeBatch(now) {
			break
		}
		m.emitAllBatches(now)
	}
	m.emitNotices(now)
}

// executeBatch reports whether it has made a draft.
func (m *Machine) executeBatch(now monotime.Time) bool {
	room := m.getBatchRoom(now)
	if room.SmallBytes <= 0 {
		return false
	}
	paymentCount := m.sequencer.ExecuteBatch(now, room)
	if paymentCount == 0 {
		return false
	}
	m.cutAt = now
	m.executedCount += uint64(paymentCount)
	return true
}

// emitBuiltBatches builds the short drafts itself, and leaves a long one to another goroutine until it is built.
func (m *Machine) emitBuiltBatches(now monotime.Time) {
	for m.sequencer.HasDraft() {
		task := m.sequencer.TakeBuildTask(m.getLongBatchLength())
		if task != nil {
			m.environment.RunInBackground(task)
		}
		if m.sequencer.IsBuilding() {
			return
		}
		m.emitBatch(now)
	}
}

func (m *Machine) emitAllBatches(now monotime.Time) {
	for m.sequencer.HasDraft() {
		m.emitBatch(now)
	}
}

func (m *Machine) emitBatch(now monotime.Time) {
	batch, requests := m.sequencer.TakeBatch()
	m.counters.PaymentCount += uint64(len(requests))
	var origin *client
	for _, request := range requests {
		if origin == nil || origin.address.Node != request.Origin {
			origin = m.clients.get(request.Origin)
		}
		origin.await(batch.Sequence, request.NeedsAcceptance)
	}
	m.emitEntry(now, batch)
}

func (m *Machine) emitNotices(now monotime.Time) {
	if m.sequencer.HasDraft() {
		// Only a leader without notices keeps a draft.
		return
	}
	entry := m.sequencer.CutNotices()
	if entry != nil {
		m.emitEntry(now, entry)
	}
}
