package gateway

import (
	"slices"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/state/ledger"
)

// parkingReportLifetime is twice the period of the leader's reports.
const parkingReportLifetime = wire.MaxWait

// handleParked takes an element of wire.Refusals.Parked, and reports whether it is the first for a sent payment.
func (t *tracker) handleParked(now monotime.Time, leader uint8, parked wire.ParkedPayment) (isFirst bool) {
	p := t.byHash[parked.Hash]
	if p == nil || p.stage != stageSent {
		return false
	}
	isFirst = p.parkedAt == 0
	p.reportedSender, p.leader, p.hasFailedRoute = parked.Sender, leader, false
	t.setParkedTime(p, now)
	if p.inConnection != nil {
		p.inConnection.connection.overtaking.hasParked = true
	}
	t.handleDequeued(now, parked.Hash)
	return isFirst
}

func (t *tracker) setParkedTime(p *payment, parkedAt monotime.Time) {
	if p.parkedAt != 0 {
		t.parkedCounts[p.nextHop]--
	}
	if p.parkedAt = parkedAt; parkedAt != 0 {
		t.parkedCounts[p.nextHop]++
	}
}

// isParked reports whether p is known to wait at p.leader.
func (p *payment) isParked(now monotime.Time) bool {
	return p.parkedAt != 0 && now-p.parkedAt < parkingReportLifetime
}

// refuseShorterCalls gives a nonce gap to each call whose wait has ended while p stays parked for another call.
// The leader sends no refusal for such a call, so the verdict is from the view, once a live leader has vouched for it since.
func (t *tracker) refuseShorterCalls(now monotime.Time, p *payment) {
	if len(p.waiters) < 2 || p.isAccepted || !p.isParked(now) || !p.UsesAccountNonce() {
		return
	}
	var latestDeadline monotime.Time
	for _, w := range p.waiters {
		latestDeadline = max(latestDeadline, w.getParkingDeadline())
	}
	p.waiters = slices.DeleteFunc(p.waiters, func(w waiter) bool {
		deadline := w.getParkingDeadline()
		if now < deadline || deadline == latestDeadline {
			return false
		}
		if t.upstream.requestBarrier(deadline); t.upstream.finalBarrier < deadline {
			return false
		}
		committed, err := t.replica.GetAccount(p.reportedSender, t.replica.Committed())
		head, headErr := t.replica.GetAccount(p.reportedSender, t.replica.View().Head().Position())
		if err != nil || headErr != nil || max(committed.Nonce, head.Nonce) >= p.Nonce || t.recallAcceptance(p) {
			return false
		}
		cause := &ledger.RefusalError{Reason: ledger.ErrNonceTooHigh, Nonce: p.Nonce, ExpectedNonce: committed.Nonce}
		t.completeCall(w.Submission, chainview.PaymentRecord{}, &chainview.InvalidPaymentError{Message: cause.Error(), IsNonceGap: true, ExpectedNonce: committed.Nonce})
		return true
	})
}
