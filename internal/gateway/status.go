package gateway

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/membership"
	"github.com/zamora-pay/zanzibar/internal/protocol/rule"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// LocalStatus is what one node knows about a payment at one moment.
type LocalStatus struct {
	Record chainview.PaymentRecord
	// IsComplete is false if the payment may also be final in a block up to UnindexedHeight.
	IsComplete      bool
	UnindexedHeight uint64
	Proofs          Proofs
	view            *chainview.View
}

var (
	errContentUnavailable = fmt.Errorf("%w: the payment is accepted, but no producer that stores it has answered", chainview.ErrUnavailable)
	errUndecided          = fmt.Errorf("%w: the payment is in no block of this node, and no majority of the producers has confirmed either that it stores it or that it lacks it",
		chainview.ErrUnavailable)
)

// GetLocalStatus reads the replica and the tracked payments. It is safe for concurrent readers between steps.
func (m *Machine) GetLocalStatus(now monotime.Time, hash common.Hash) LocalStatus {
	return m.GetLocalStatusInScope(now, hash, chainview.IntentScope{})
}

// GetLocalStatusInScope is GetLocalStatus, with the status of an absent hash for an intent ID outside scope.
func (m *Machine) GetLocalStatusInScope(now monotime.Time, key common.Hash, scope chainview.IntentScope) LocalStatus {
	local := LocalStatus{UnindexedHeight: m.replica.GetUnindexedHeight(), Proofs: m.GetProofs(), view: m.replica.View()}
	freshness := local.Proofs.Evaluate(now)
	hash, isHidden := m.replica.ResolveKey(key, scope)
	if isHidden {
		local.Record.Status = chainview.StatusUnknown
		local.IsComplete = local.UnindexedHeight == 0
	} else {
		local.Record, local.IsComplete = m.replica.GetPayment(hash, freshness.Preconfirming)
	}
	local.Record.FinalHeight = local.view.Final.Block
	local.Record.FinalTimestamp = local.view.Final.Seal().Header.Time
	local.Record.HasQuorum = freshness.Final
	local.Record.IsUnstored = local.Record.Status == chainview.StatusProvisional && !m.replica.IsStored(local.Record.Slot)
	if p := m.tracker.byHash[key]; local.Record.Status == chainview.StatusUnknown && p != nil && p.wasStored {
		local.Record.Status = chainview.StatusAccepted
	}
	return local
}

// StatusStep is the input that ResolveStatus needs next.
type StatusStep uint8

// The steps, in the order in which they occur. The first two occur again after a StepAskProducers that leaves the status open.
const (
	// StepWaitForBarrier waits for a barrier of any leader at StatusQuery.BarrierAt.
	StepWaitForBarrier StatusStep = iota
	// StepWaitForQuorum waits for a barrier of a quorum leader at StatusQuery.BarrierAt.
	StepWaitForQuorum
	// StepWaitForReports waits briefly for Proofs.HasReportsSince(StatusQuery.BarrierAt), which spares the next step.
	StepWaitForReports
	// StepAskProducers asks all of StatusQuery.ListHolders whether their unresolved batches hold the payment, until the list is empty or time is up.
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
	Hash   common.Hash
	Detail chainview.Detail
	// BarrierAt is the arrival of the request, or the end of StepAskProducers.
	BarrierAt monotime.Time
	// HasLocalHistory is set on a producer, which can search the history without a fresh view.
	HasLocalHistory bool
	Local           LocalStatus

	hasWaited, hasWaitedForQuorum, hasWaitedForReports, hasAskedProducers, hasSearched bool
	// holders are those of answered that store the payment. denials have proven that they do not, by an answer
	// or, once hasAskedProducers is set, by a report.
	answered, holders, denials membership.Set
	// lacksForkAnswer is set if a producer with a recent fork was asked in vain.
	lacksForkAnswer                         bool
	unplaced                                *chain.Payment
	final                                   *chainview.PaymentRecord
	barrierError, quorumError, historyError error
}

// NeedsReports reports whether the answer depends on the producers' disks. The owner then calls Machine.RequestReports
// with BarrierAt before it performs a step.
func (q *StatusQuery) NeedsReports() bool {
	return q.isOpen() && q.final == nil && q.barrierError == nil && !q.hasAskedProducers
}

// isOpen reports whether the evidence so far lacks what Detail asks for.
func (q *StatusQuery) isOpen() bool {
	record := &q.Local.Record
	switch q.Detail {
	case chainview.DetailPosition:
		return false
	case chainview.DetailContent:
		return record.Payment == nil && record.Status != chainview.StatusRejected && q.unplaced == nil
	default:
		return record.Status == chainview.StatusUnknown && !q.isAccepted()
	}
}

// isAccepted reports whether a quorum has answered that it stores the payment.
func (q *StatusQuery) isAccepted() bool { return q.Local.Proofs.Members.HasQuorum(q.holders) }

// isDenied reports whether no quorum can have stored the payment when the request arrived.
func (q *StatusQuery) isDenied() bool {
	return q.Local.Proofs.Members.IntersectsEveryQuorum(q.listDenials())
}

// listDenials returns the producers that have proven, after the request arrived, that they lack the payment.
func (q *StatusQuery) listDenials() membership.Set {
	if q.hasAskedProducers {
		return q.denials
	}
	return q.denials | q.Local.Proofs.listDenialsSince(q.BarrierAt)&^q.answered
}

// ListHolders returns the producers whose answers the query still needs. Even if the payment is denied, a producer
// that has just reported a fork must answer, because it will submit the payment again if it has it.
func (q *StatusQuery) ListHolders() (holders []wire.NodeID) {
	if !q.isOpen() {
		return nil
	}
	isDenied := q.isDenied()
	for producer := range q.Local.Proofs.Members.All() {
		isKnown := q.answered.Contains(producer) || q.Local.Proofs.Holders[producer].CoveredAt >= q.BarrierAt
		if !isKnown && (!isDenied || q.hasRecentFork(producer)) {
			holders = append(holders, wire.Producer(producer))
		}
	}
	return holders
}

func (q *StatusQuery) hasRecentFork(producer uint8) bool {
	evidence := &q.Local.Proofs.Holders[producer]
	return evidence.ForkedAt > max(evidence.CoveredAt, q.BarrierAt-recentForkAge)
}

func (q *StatusQuery) hasQuorum() bool {
	return q.barrierError == nil && q.Local.Proofs.FinalBarrier >= q.BarrierAt
}

// RecordBarrier ends StepWaitForBarrier. local was read after the wait, and err is set if the view is stale.
func (q *StatusQuery) RecordBarrier(local LocalStatus, err error) {
	q.hasWaited, q.Local, q.barrierError = true, local, err
	if record := &local.Record; q.Detail == chainview.DetailContent && q.isOpen() && record.Status != chainview.StatusUnknown {
		q.unplaced = local.view.FindAbandonedPayment(q.Hash)
	}
}

// RecordQuorum ends StepWaitForQuorum. local was read after the wait, and err is set if no quorum leader has answered.
func (q *StatusQuery) RecordQuorum(local LocalStatus, err error) {
	q.hasWaitedForQuorum, q.Local, q.quorumError = true, local, err
}

// RecordReports ends StepWaitForReports, whether or not all have arrived. local was read after the wait.
func (q *StatusQuery) RecordReports(local LocalStatus) { q.hasWaitedForReports, q.Local = true, local }

// RecordHolder records the answer of one producer during StepAskProducers. A failure or a silence is no answer.
func (q *StatusQuery) RecordHolder(producer wire.NodeID, answer chainview.HolderAnswer) {
	index := uint8(producer.Index)
	q.answered = q.answered.With(index)
	if answer.Payment != nil {
		q.holders = q.holders.With(index)
		q.unplaced = answer.Payment
	} else if !answer.MayLackBatches {
		q.denials = q.denials.With(index)
	}
}

// RecordProducers ends StepAskProducers at now.
func (q *StatusQuery) RecordProducers(now monotime.Time) {
	q.lacksForkAnswer = slices.ContainsFunc(q.ListHolders(), func(holder wire.NodeID) bool { return q.hasRecentFork(uint8(holder.Index)) })
	q.denials = q.listDenials()
	if q.hasAskedProducers = true; q.isOpen() && q.quorumError == nil {
		// A producer may have dropped the payment because of an outcome that an earlier barrier does not cover.
		q.BarrierAt, q.hasWaited, q.hasWaitedForQuorum = now, false, false
	}
}

// RecordHistory ends StepSearchHistory. final is nil if the history lacks the payment. The owner may
// also call it at any time with a final record from a cache.
func (q *StatusQuery) RecordHistory(final *chainview.PaymentRecord, err error) {
	q.hasSearched, q.final, q.historyError = true, final, err
}

// ResolveStatus returns the next step of query, and with StepDone the answer. It has no side effects.
//
// The outcomes final and rejected are permanent, so they need no fresh view. Every other status needs a barrier.
// StatusUnknown needs the barrier of a quorum leader,
// and negative answers from the history and from a member of every quorum.
func ResolveStatus(query *StatusQuery) (StatusStep, chainview.PaymentRecord, error) {
	local := &query.Local
	record, isRejected := local.Record, local.Record.Status == chainview.StatusRejected
	// The payment that used the nonce of a rejected payment may be that payment itself, which has since expired.
	isUnusable := strings.HasPrefix(record.Reason, rule.ErrNonceTooLow.Error()) || record.Reason == rule.ErrExpired.Error()
	mayBeInHistory := !local.IsComplete || isRejected && local.UnindexedHeight > 0 && isUnusable
	canSearchHistory := isRejected || query.barrierError == nil || query.HasLocalHistory
	needsProducers, needsQuorum := query.NeedsReports(), query.isOpen() && record.Status == chainview.StatusUnknown
	switch {
	case record.Status == chainview.StatusFinal:
		return StepDone, record, nil
	case query.final != nil:
		return StepDone, buildFinalRecord(*query.final, &record), nil
	case !isRejected && !query.hasWaited:
		return StepWaitForBarrier, chainview.PaymentRecord{}, nil
	case needsQuorum && query.barrierError == nil && !query.hasQuorum() && !query.hasWaitedForQuorum:
		return StepWaitForQuorum, chainview.PaymentRecord{}, nil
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
	if record.HasQuorum = query.hasQuorum(); record.Payment == nil {
		record.Unplaced = query.unplaced
	}
	if record.Status == chainview.StatusUnknown && query.isAccepted() {
		record.Status = chainview.StatusAccepted
	}
	return StepDone, record, cmp.Or(query.barrierError, query.checkAbsence(&record))
}

// checkAbsence returns an error if a client would take record as proof of an absence that the evidence does not show.
func (q *StatusQuery) checkAbsence(record *chainview.PaymentRecord) error {
	switch {
	case q.Detail == chainview.DetailPosition && record.Status == chainview.StatusUnknown:
		return q.historyError
	case !q.isOpen():
		return nil
	case record.Status == chainview.StatusAccepted:
		return errContentUnavailable
	case !record.HasQuorum:
		return cmp.Or(q.quorumError, errUndecided)
	case q.holders.Len() > 0 || q.lacksForkAnswer || !q.isDenied():
		return errUndecided
	default:
		return q.historyError
	}
}

// buildFinalRecord returns final, a record of the history, with what the view's record adds to it.
func buildFinalRecord(final chainview.PaymentRecord, local *chainview.PaymentRecord) chainview.PaymentRecord {
	final.SetVoided(local.Voided)
	final.HasQuorum = local.HasQuorum
	final.FinalHeight, final.FinalTimestamp = local.FinalHeight, local.FinalTimestamp
	if final.Slot.Block > local.FinalHeight {
		// A producer's history may be ahead of the view.
		final.FinalHeight, final.FinalTimestamp = final.Slot.Block, final.BlockTime
	}
	return final
}
