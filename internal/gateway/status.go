package gateway

import (
	"cmp"
	"errors"
	"slices"
	"strings"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/state/ledger"
)

// LocalStatus is what one node knows about a payment at one moment.
type LocalStatus struct {
	Record chainview.PaymentRecord
	// IsComplete is false if the payment may also be final in a block up to UnindexedHeight.
	IsComplete      bool
	UnindexedHeight uint64
	Proofs          Proofs
}

// GetLocalStatus reads the replica and the tracked payments. It is safe for concurrent readers between steps.
func (m *Machine) GetLocalStatus(now monotime.Time, hash common.Hash) LocalStatus {
	local := LocalStatus{UnindexedHeight: m.replica.GetUnindexedHeight(), Proofs: m.GetProofs()}
	freshness := local.Proofs.Evaluate(now)
	local.Record, local.IsComplete = m.replica.GetPayment(hash, freshness.Preconfirming)
	local.Record.FinalHeight, local.Record.HasQuorum = m.replica.View().Final.Block, freshness.Final
	if p := m.tracker.byHash[hash]; local.Record.Status == chainview.StatusUnknown && p != nil && p.wasStored {
		local.Record.Status = chainview.StatusAccepted
	}
	return local
}

// StatusStep is the input that ResolveStatus needs next.
type StatusStep uint8

// The steps, in the order in which they occur. StepWaitForBarrier occurs again after a negative StepAskProducers.
const (
	// StepWaitForBarrier waits for a barrier of any leader at StatusQuery.BarrierAt.
	StepWaitForBarrier StatusStep = iota
	// StepWaitForReports waits briefly for Proofs.HasReportsSince(StatusQuery.BarrierAt), which spares the next step.
	StepWaitForReports
	// StepAskProducers asks each of StatusQuery.ListHolders whether its unresolved batches hold the payment.
	StepAskProducers
	// StepSearchHistory searches the final blocks up to LocalStatus.UnindexedHeight.
	StepSearchHistory
	// StepDone means that the record and the error are the answer.
	StepDone
)

// StatusQuery collects the evidence for the status of one payment. The owner calls ResolveStatus,
// performs the step that it returns, records the result here, and repeats until StepDone.
//
// A payment moves from a producer's unresolved batches to the view, and from there to the history. The
// last reads of those three occur in the same order, so a payment that moves during a query is not missed.
type StatusQuery struct {
	// BarrierAt is the arrival of the request, or the end of StepAskProducers.
	BarrierAt monotime.Time
	// HasLocalHistory is set on a producer, which can search the history without a fresh view.
	HasLocalHistory bool
	Local           LocalStatus

	hasWaited, hasWaitedForReports, hasAskedProducers, hasSearched bool
	isHeld                                                         bool
	final                                                          *chainview.PaymentRecord
	producerError, barrierError, historyError                      error
}

// NeedsReports reports whether the answer depends on the producers' disks. The owner then calls Machine.RequestReports
// with BarrierAt before it performs a step.
func (q *StatusQuery) NeedsReports() bool {
	return q.Local.Record.Status == chainview.StatusUnknown && q.final == nil && q.barrierError == nil && !q.hasAskedProducers
}

// ListHolders returns the producers that may have the payment on disk: all but those for which a probe, sent after
// the request arrived, proves that Local covers their batches or that they are out of reach.
func (q *StatusQuery) ListHolders() (holders []wire.NodeID) {
	for index, evidence := range q.Local.Proofs.Holders {
		if max(evidence.CoveredAt, evidence.UnreachableAt) < q.BarrierAt {
			holders = append(holders, wire.Producer(uint8(index)))
		}
	}
	return holders
}

func (q *StatusQuery) hasQuorum() bool {
	return q.barrierError == nil && q.Local.Proofs.FinalBarrier >= q.BarrierAt
}

// RecordReports ends StepWaitForReports, whether or not all have arrived. local was read after the wait.
func (q *StatusQuery) RecordReports(local LocalStatus) { q.hasWaitedForReports, q.Local = true, local }

// RecordProducers ends StepAskProducers at now. err is the failure of a producer that is still in reach.
func (q *StatusQuery) RecordProducers(now monotime.Time, isHeld bool, err error) {
	q.hasAskedProducers, q.isHeld, q.producerError = true, isHeld, err
	if !isHeld && err == nil {
		// A producer may have dropped the payment because of an outcome that an earlier barrier does not cover.
		q.BarrierAt, q.hasWaited = now, false
	}
}

// RecordBarrier ends StepWaitForBarrier. local was read after the wait, and err is set if the view is stale.
func (q *StatusQuery) RecordBarrier(local LocalStatus, err error) {
	q.hasWaited, q.Local, q.barrierError = true, local, err
}

// RecordHistory ends StepSearchHistory. final is nil if the history lacks the payment. The owner may
// also call it at any time with a final record from a cache.
func (q *StatusQuery) RecordHistory(final *chainview.PaymentRecord, err error) {
	q.hasSearched, q.final, q.historyError = true, final, err
}

// ResolveStatus returns the next step of query, and with StepDone the answer. It has no side effects.
//
// The outcomes final and rejected are permanent, so they need no fresh view. Every other status needs a
// barrier. StatusUnknown also needs a negative answer from the history and from each of ListHolders.
func ResolveStatus(query *StatusQuery) (StatusStep, chainview.PaymentRecord, error) {
	local := &query.Local
	record, isRejected := local.Record, local.Record.Status == chainview.StatusRejected
	// The payment that used the nonce of a rejected payment may be that payment itself.
	mayBeInHistory := !local.IsComplete || isRejected && local.UnindexedHeight > 0 && strings.HasPrefix(record.Reason, ledger.ErrNonceTooLow.Error())
	canSearchHistory := isRejected || query.barrierError == nil || query.HasLocalHistory
	needsProducers := query.NeedsReports()
	switch {
	case record.Status == chainview.StatusFinal:
		return StepDone, record, nil
	case query.final != nil:
		return StepDone, buildFinalRecord(*query.final, &record), nil
	case !isRejected && !query.hasWaited:
		return StepWaitForBarrier, chainview.PaymentRecord{}, nil
	case needsProducers && !query.hasWaitedForReports && !local.Proofs.HasReportsSince(query.BarrierAt):
		return StepWaitForReports, chainview.PaymentRecord{}, nil
	case needsProducers && len(query.ListHolders()) > 0:
		return StepAskProducers, chainview.PaymentRecord{}, nil
	case mayBeInHistory && canSearchHistory && !query.hasSearched:
		return StepSearchHistory, chainview.PaymentRecord{}, nil
	case query.historyError != nil && !errors.Is(query.historyError, chainview.ErrPaymentMaybePruned):
		return StepDone, chainview.PaymentRecord{}, query.historyError
	case isRejected:
		return StepDone, record, nil
	}
	record.HasQuorum = query.hasQuorum()
	if record.Status == chainview.StatusUnknown && query.isHeld {
		record.Status = chainview.StatusAccepted
	}
	if record.Status == chainview.StatusUnknown {
		return StepDone, record, cmp.Or(query.barrierError, query.producerError, query.historyError)
	}
	return StepDone, record, query.barrierError
}

// buildFinalRecord returns final, a record of the history, with what the view's record adds to it.
func buildFinalRecord(final chainview.PaymentRecord, local *chainview.PaymentRecord) chainview.PaymentRecord {
	final.Voided = slices.DeleteFunc(slices.Clone(local.Voided), func(slot chain.Slot) bool { return slot == final.Slot })
	// A producer's history may be ahead of the view.
	final.FinalHeight, final.HasQuorum = max(local.FinalHeight, final.Slot.Block), local.HasQuorum
	return final
}
