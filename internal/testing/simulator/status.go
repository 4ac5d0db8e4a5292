package simulator

import (
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/gateway"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/state/batchindex"
)

const (
	// Each read asks for up to maxMissingLookupCount accepted payments that the view lacks, among the newest scannedPaymentCount.
	maxMissingLookupCount = 4
	scannedPaymentCount   = 256
	reportPollPeriod      = 10 * time.Millisecond
	reportTimeout         = 100 * time.Millisecond
)

// statusLookup is a client's call of zanzibar_getTransactionStatus. It performs the steps of gateway.ResolveStatus as a node does.
type statusLookup struct {
	gateway.StatusQuery
	follower  *follower
	payment   *payment
	startedAt time.Duration
	// shownHeight is the newest final block that any view had shown at startedAt.
	shownHeight uint64
	// isWaitingForQuorum tells the two steps apart that wait in follower.statusLookups.
	isWaitingForQuorum bool
	// record and err are the answer, once isDone is set.
	record chainview.PaymentRecord
	err    error
	isDone bool
}

// startStatusLookups asks f for the status of each of payments.
func (f *follower) startStatusLookups(now monotime.Time, payments ...*payment) {
	if f.node.isLight() {
		return
	}
	details := [...]chainview.Detail{chainview.DetailStatus, chainview.DetailContent, chainview.DetailStatus, chainview.DetailPosition}
	for _, p := range payments {
		f.startStatusLookup(now, p, details[f.node.cluster.clients.statusCount%len(details)])
	}
}

func (f *follower) startStatusLookup(now monotime.Time, p *payment, detail chainview.Detail) *statusLookup {
	c := f.node.cluster
	lookup := &statusLookup{follower: f, payment: p, startedAt: c.now, shownHeight: c.history.shownHeight, StatusQuery: gateway.StatusQuery{
		Hash: p.Hash, Detail: detail, BarrierAt: now, HasLocalHistory: f.node.sealer != nil, Local: f.machine.GetLocalStatus(now, p.Hash),
	}}
	lookup.performStep()
	return lookup
}

// listMissingPayments returns some accepted payments without an outcome that the view of f lacks.
func (f *follower) listMissingPayments() (missing []*payment) {
	clients := &f.node.cluster.clients
	candidates := clients.payments[max(0, len(clients.payments)-scannedPaymentCount):]
	for index := 0; index < len(candidates) && len(missing) < maxMissingLookupCount; index++ {
		if p := candidates[(index+clients.readCount)%len(candidates)]; f.isMissing(p) {
			missing = append(missing, p)
		}
	}
	return missing
}

func (f *follower) isMissing(p *payment) bool {
	if p.acceptedAt == 0 && !p.hasProvisionalReceipt || p.isFinal() || p.isRejected {
		return false
	}
	_, isInView := f.machine.Replica().FindSlot(p.Hash)
	return !isInView
}

// lookUpAcceptedPayment asks every node whose view lacks p, which a client has just seen accepted.
func (c *cluster) lookUpAcceptedPayment(p *payment) {
	for n := range c.iterate(c.producers | c.gateways) {
		if n.isRunning() && n.follower != nil && n.follower.isMissing(p) {
			f := n.follower
			f.process.post(1, func(now monotime.Time) { f.startStatusLookups(now, p) })
		}
	}
}

// lookUpAfterPause asks a node that resumes, before it can notice that its knowledge of the producers is outdated.
func (n *node) lookUpAfterPause() {
	if f := n.follower; f != nil {
		f.process.post(1, func(now monotime.Time) { f.startStatusLookups(now, f.listMissingPayments()...) })
	}
}

func (l *statusLookup) performStep() {
	f, c := l.follower, l.follower.node.cluster
	if l.NeedsReports() {
		f.machine.RequestReports(l.BarrierAt)
	}
	switch step, record, err := gateway.ResolveStatus(&l.StatusQuery); step {
	case gateway.StepAskProducers:
		l.askHolders()
	case gateway.StepWaitForBarrier, gateway.StepWaitForQuorum:
		l.isWaitingForQuorum = step == gateway.StepWaitForQuorum
		f.machine.RequestBarrier(l.BarrierAt)
		f.statusLookups = append(f.statusLookups, l)
	case gateway.StepWaitForReports:
		l.waitForReports()
	case gateway.StepSearchHistory:
		final, duration, err := c.findFinalPayment(f.node, l.payment.Hash, l.Local.UnindexedHeight)
		f.process.post(duration, func(monotime.Time) {
			l.RecordHistory(final, err)
			l.performStep()
		})
	case gateway.StepDone:
		if l.record, l.err, l.isDone = record, err, true; err == nil {
			c.checkStatus(l, &record)
		}
	}
}

func (l *statusLookup) waitForReports() {
	f := l.follower
	f.process.post(reportPollPeriod, func(now monotime.Time) {
		if !f.machine.GetProofs().HasReportsSince(l.BarrierAt) && now-l.BarrierAt < reportTimeout {
			l.waitForReports()
			return
		}
		l.RecordReports(f.machine.GetLocalStatus(now, l.payment.Hash))
		l.performStep()
	})
}

// askHolders asks all holders at once. One that is out of reach, or slower than readTimeout, gives no answer.
func (l *statusLookup) askHolders() {
	f, c := l.follower, l.follower.node.cluster
	holders := l.ListHolders()
	pendingCount := len(holders)
	for _, id := range holders {
		holder := c.getNode(id)
		duration, isReachable := c.getRoundTrip(f.node, holder)
		var answer chainview.HolderAnswer
		if isReachable = isReachable && duration < readTimeout; isReachable {
			machine := holder.sealer.machine
			answer.Payment, answer.MayLackBatches = new(batchindex.Index).FindPayment(machine.GetUnresolvedBatches(), l.Hash), machine.MayLackBatches()
		} else {
			duration = readTimeout
		}
		f.process.post(duration, func(now monotime.Time) {
			if pendingCount == 0 {
				return
			}
			if isReachable {
				l.RecordHolder(id, answer)
			}
			if pendingCount--; pendingCount == 0 || len(l.ListHolders()) == 0 {
				pendingCount = 0
				l.RecordProducers(now)
				l.performStep()
			}
		})
	}
}

// stepStatusLookups ends the waits for a barrier that is met or has timed out.
func (f *follower) stepStatusLookups(now monotime.Time) {
	if len(f.statusLookups) == 0 {
		return
	}
	proofs, waiting := f.machine.GetProofs(), f.statusLookups
	f.statusLookups = nil
	for _, l := range waiting {
		var err error
		if !proofs.IsProven(now, chainview.Consistency{Provisional: !l.isWaitingForQuorum, Barrier: true}, l.BarrierAt) {
			if now-l.BarrierAt <= readTimeout {
				f.statusLookups = append(f.statusLookups, l)
				continue
			}
			err = chainview.ErrUnavailable
		}
		if local := f.machine.GetLocalStatus(now, l.payment.Hash); l.isWaitingForQuorum {
			l.RecordQuorum(local, err)
		} else {
			l.RecordBarrier(local, err)
		}
		l.performStep()
	}
}
