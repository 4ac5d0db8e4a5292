package simulator

import (
	"slices"
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/gateway"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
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
}

// startStatusLookups asks f for the status of each of payments.
func (f *follower) startStatusLookups(now monotime.Time, payments ...*payment) {
	c := f.node.cluster
	for _, p := range payments {
		lookup := &statusLookup{follower: f, payment: p, startedAt: c.now, shownHeight: c.history.shownHeight}
		lookup.BarrierAt, lookup.HasLocalHistory, lookup.Local = now, f.node.sealer != nil, f.machine.GetLocalStatus(now, p.Hash)
		lookup.performStep()
	}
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
	if p.acceptedAt == 0 || p.isFinal() || p.isRejected {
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
		l.askHolders(l.ListHolders(), nil)
	case gateway.StepWaitForBarrier:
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
		if err == nil {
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

// askHolders asks one producer after the other. failure is the error of an earlier one.
func (l *statusLookup) askHolders(holders []wire.NodeID, failure error) {
	f, c := l.follower, l.follower.node.cluster
	if len(holders) == 0 {
		l.RecordProducers(f.node.readClock(), false, failure)
		l.performStep()
		return
	}
	holder := c.getNode(holders[0])
	duration, isReachable := c.getRoundTrip(f.node, holder)
	if !isReachable {
		duration = readTimeout
	}
	isHeld := isReachable && new(batchindex.Index).Contains(holder.sealer.machine.GetUnresolvedBatches(), l.payment.Hash)
	f.process.post(duration, func(now monotime.Time) {
		if isHeld {
			l.RecordProducers(now, true, nil)
			l.performStep()
			return
		}
		if !isReachable && !f.machine.GetProofs().IsUnreachableSince(holder.id, l.BarrierAt) {
			failure = chainview.ErrUnavailable
		}
		l.askHolders(holders[1:], failure)
	})
}

// stepStatusLookups ends the waits for a barrier that is met or has timed out.
func (f *follower) stepStatusLookups(now monotime.Time) {
	f.updateReachability()
	if len(f.statusLookups) == 0 {
		return
	}
	proofs := f.machine.GetProofs()
	f.statusLookups = slices.DeleteFunc(f.statusLookups, func(l *statusLookup) bool {
		var err error
		if !proofs.IsProven(now, chainview.Consistency{Provisional: true, Barrier: true}, l.BarrierAt) {
			if now-l.BarrierAt <= readTimeout {
				return false
			}
			err = chainview.ErrUnavailable
		}
		l.RecordBarrier(f.machine.GetLocalStatus(now, l.payment.Hash), err)
		l.performStep()
		return true
	})
}
