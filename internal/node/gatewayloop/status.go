package gatewayloop

import (
	"context"
	"errors"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/api/lookupguard"
	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/gateway"
	"github.com/zamora-pay/zanzibar/internal/gateway/replica"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/membership"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

const (
	// newSoloViewDuration is how long a solo view counts as new. It scales with the interval.
	newSoloViewDuration = 250 * time.Millisecond
	// UnresolvedIndexLifetime is the time between the releases of an outdated index of unresolved batches.
	UnresolvedIndexLifetime = 10 * time.Second
)

// GetPayment performs the steps of gateway.ResolveStatus.
func (b *backend) GetPayment(ctx context.Context, hash common.Hash) (chainview.PaymentRecord, error) {
	f, request := b.follower, chainview.GetRequest(ctx)
	query := gateway.StatusQuery{Hash: hash, Detail: request.Detail, BarrierAt: b.getArrivalTime(request), HasLocalHistory: f.ID.Role == wire.RoleProducer}
	var err error
	if query.Local, err = b.getLocalStatus(hash, request.IntentScope); err != nil {
		return chainview.PaymentRecord{}, err
	}
	if request.Detail == chainview.DetailProof && b.isPreconfirmedInOpenBlock(&query) {
		return query.Local.Record, nil
	}
	if !query.Local.IsComplete {
		var final *chainview.PaymentRecord
		// The node is running, so the read cannot fail.
		_ = b.readReplica(func(r *replica.Replica) {
			if _, isHidden := r.ResolveKey(hash, request.IntentScope); !isHidden {
				final = r.GetCachedPayment(hash)
			}
		})
		if final != nil {
			query.RecordHistory(final, nil)
		}
	}
	for {
		if query.NeedsReports() {
			b.reports.requestProbe(query.BarrierAt)
		}
		step, record, err := gateway.ResolveStatus(&query)
		switch step {
		case gateway.StepAskProducers:
			err = b.askHolders(request, &query)
			query.RecordProducers(f.Clock.Now())
		case gateway.StepWaitForBarrier:
			request.ArrivalTime = f.Clock.Start.Add(query.BarrierAt - f.Clock.Origin)
			err = b.waitForProofs(request, chainview.Consistency{Provisional: true, Barrier: true})
			// The node is running, so the read cannot fail.
			local, _ := b.getLocalStatus(hash, request.IntentScope)
			query.RecordBarrier(local, err)
		case gateway.StepWaitForQuorum:
			err = b.waitForProofs(request, chainview.Consistency{Barrier: true})
			local, _ := b.getLocalStatus(hash, request.IntentScope)
			query.RecordQuorum(local, err)
		case gateway.StepWaitForReports:
			err = b.waitForReports(request, query.BarrierAt)
			local, _ := b.getLocalStatus(hash, request.IntentScope)
			query.RecordReports(local)
		case gateway.StepSearchHistory:
			var final *chainview.PaymentRecord
			final, err = b.findUnindexedPayment(request, hash, query.Local.UnindexedHeight)
			query.RecordHistory(final, err)
		case gateway.StepDone:
			record.IsNewSoloView = !record.HasQuorum && b.isSoloViewNew()
			if err == nil {
				err = b.checkRecordIsCurrent(&record)
			}
			return record, err
		}
		if errors.Is(err, chainview.ErrWouldWait) {
			return chainview.PaymentRecord{}, err
		}
	}
}

// isPreconfirmedInOpenBlock reports whether a fresh view holds the payment as preconfirmed, and no node can have shown
// its block as sealed when the request arrived. A barrier could then not change its status.
func (b *backend) isPreconfirmedInOpenBlock(query *gateway.StatusQuery) bool {
	local := &query.Local
	return local.Record.Status == chainview.StatusPreconfirmed && local.Record.HasQuorum &&
		!b.needsBarrier(local.Proofs, chainview.Consistency{}, query.BarrierAt)
}

// checkRecordIsCurrent refuses an open outcome from a view that is older than one which this producer had before its restart.
func (b *backend) checkRecordIsCurrent(record *chainview.PaymentRecord) error {
	if record.HasQuorum || record.Status == chainview.StatusFinal || record.Status == chainview.StatusRejected || !b.isViewBelowStoredHeight() {
		return nil
	}
	return b.DescribeStaleView()
}

// isSoloViewNew reports whether a quorum may be about to answer, as after a pause of the solo producer.
func (b *backend) isSoloViewNew() bool {
	f := b.follower
	return f.Clock.Now()-monotime.Time(f.soloSince.Load()) < f.Genesis.Scale(newSoloViewDuration)
}

func (b *backend) getLocalStatus(hash common.Hash, scope chainview.IntentScope) (local gateway.LocalStatus, err error) {
	f := b.follower
	err = b.readReplica(func(*replica.Replica) { local = f.Machine.GetLocalStatusInScope(f.Clock.Now(), hash, scope) })
	return local, err
}

// waitForReports waits for gateway.Proofs.HasReportsSince, or until probeTimeout after since.
func (b *backend) waitForReports(request chainview.Request, since monotime.Time) error {
	if request.WaitLimit == chainview.WaitNever {
		return chainview.ErrWouldWait
	}
	f := b.follower
	timeout := time.After(since + f.Genesis.Scale(probeTimeout) - f.Clock.Now())
	for proofs, replaced := f.proofs.Get(); !proofs.HasReportsSince(since); proofs, replaced = f.proofs.Get() {
		select {
		case <-replaced:
		case <-timeout:
			return nil
		}
	}
	return nil
}

// askHolders records answers until query needs no more, all producers have answered or failed, or the time of a read is up.
func (b *backend) askHolders(request chainview.Request, query *gateway.StatusQuery) error {
	type result struct {
		holder wire.NodeID
		answer chainview.HolderAnswer
		err    error
	}
	_, err := lookUpHistory(b, request, lookupguard.Unlikely, func(ctx context.Context) (struct{}, error) {
		ctx, cancel := context.WithTimeout(ctx, b.getRemainingWait(query.BarrierAt))
		defer cancel()
		holders, hash, results := query.ListHolders(), query.Hash, make(chan result, membership.MaxSize)
		for _, holder := range holders {
			go func() {
				answer, err := b.askHolder(ctx, holder, hash)
				if request.IntentScope.Hides(hash, answer.Payment) {
					answer.Payment = nil
				}
				results <- result{holder, answer, err}
			}()
		}
		for pendingCount := len(holders); pendingCount > 0 && len(query.ListHolders()) > 0; pendingCount-- {
			if received := <-results; received.err == nil {
				query.RecordHolder(received.holder, received.answer)
			}
		}
		return struct{}{}, nil
	})
	return err
}

func (b *backend) askHolder(ctx context.Context, holder wire.NodeID, hash common.Hash) (chainview.HolderAnswer, error) {
	f := b.follower
	if holder == f.ID {
		return f.Local.FindUnresolvedPayment(hash), nil
	}
	return f.Producers.FindUnresolvedPayment(ctx, holder, hash)
}

// findUnindexedPayment returns a payment of the final blocks up to height through, or nil.
func (b *backend) findUnindexedPayment(request chainview.Request, hash common.Hash, through uint64) (*chainview.PaymentRecord, error) {
	presence := b.lookups.GetPresenceInScope(hash, through, request.IntentScope)
	if presence == lookupguard.Absent {
		return nil, nil
	}
	return lookUpHistory(b, request, presence, func(ctx context.Context) (*chainview.PaymentRecord, error) {
		final, err := b.follower.findFinalPayment(chainview.WithIntentScope(ctx, request.IntentScope), hash, through)
		// A producer of an earlier release ignores the scope.
		if final != nil && request.IntentScope.Hides(hash, final.Payment) {
			return nil, nil
		}
		return final, err
	})
}
