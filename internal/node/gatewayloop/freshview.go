package gatewayloop

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/gateway"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
)

// These scale with the interval.
const (
	// minViewTimeout is the wait for a fresh view of a read that was delayed by something else.
	minViewTimeout = 250 * time.Millisecond
	// probeTimeout is the bound of chainview.WaitForProbe.
	probeTimeout = 100 * time.Millisecond
)

// maxPairingGap is the greatest time between a send and a read that a stock client pairs with it. ethers reuses a read for that long.
const maxPairingGap = 250 * time.Millisecond

var errHeightUnknown = fmt.Errorf("the node has lost the producers and cannot tell the height; for a payment that was sent beside this call: %w", chainview.ErrOutcomeUnknown)

var errPendingIncomplete = fmt.Errorf(
	"%w: the pending state may lack accepted payments that are not in a block yet; try again",
	chainview.ErrUnavailable,
)

func (b *backend) WaitForView(ctx context.Context, consistency chainview.Consistency) (*chainview.View, error) {
	if freshness := b.GetFreshness(); consistency.AllowsNoQuorum && freshness.Provisional && !freshness.Final && !b.isSoloViewNew() && !b.lacksFinalBlocks() {
		consistency.Provisional = true
	}
	request := chainview.GetRequest(ctx)
	err := b.waitForProofs(request, consistency)
	if consistency.AllowsNoQuorum {
		err = b.waitBesideSends(request, consistency, err)
	}
	if err != nil {
		return nil, err
	} else if consistency.RefusesOldView && b.lacksFinalBlocks() {
		return nil, b.DescribeStaleView()
	}
	view, _ := b.GetView()
	return view, nil
}

// lacksFinalBlocks reports whether a view that no quorum vouches for is known to be old, so that the node may have served a newer one.
func (b *backend) lacksFinalBlocks() bool {
	proofs, _ := b.follower.proofs.Get()
	return !b.GetFreshness().Final && (proofs.IsViewBehind || b.isViewBelowStoredHeight())
}

func (b *backend) isViewBelowStoredHeight() bool {
	view, _ := b.GetView()
	return b.follower.StoredFinalHeight > 0 && view.Final.Block < b.follower.StoredFinalHeight
}

// waitBesideSends continues a read whose first wait ended with err. A stock client reports the refusal of that read as the failure of its
// send, so the read is refused only if every send that may belong to it was refused too. Otherwise it waits for a brief
// outage to end, and then gets the view that the node holds, or ErrOutcomeUnknown if that may lack a block.
func (b *backend) waitBesideSends(request chainview.Request, consistency chainview.Consistency, err error) error {
	f, arrivedAt := b.follower, b.getArrivalTime(request)
	for ; errors.Is(err, chainview.ErrUnavailable) && request.Err() == nil; err = b.waitForProofs(request, consistency) {
		proofs, _ := f.proofs.Get()
		now, isForwarded := f.Clock.Now(), proofs.ForwardingUntil >= arrivedAt-maxPairingGap
		switch {
		case proofs.Evaluate(now).IsAccepting() && (consistency.Provisional || !b.lacksFinalBlocks()):
			return nil
		case monotime.Time(b.submittedAt.Load()) < arrivedAt-f.Genesis.Interval():
			return err
		case isForwarded && now > max(proofs.RecentUntil, arrivedAt+f.Genesis.Scale(chainview.BriefOutageDuration)):
			// After a cut, ForwardingUntil is renewed before the view has caught up, and RecentUntil only afterwards.
			if b.needsBarrier(proofs, consistency, arrivedAt) && proofs.GetBarrier(consistency) < arrivedAt || b.lacksFinalBlocks() {
				return errHeightUnknown
			}
			return nil
		case !isForwarded && now >= arrivedAt+maxPairingGap+b.getFreshViewTimeout():
			// A send waits as long as a read to be forwarded.
			return err
		}
	}
	if errors.Is(err, chainview.ErrUnavailable) && monotime.Time(b.submittedAt.Load()) >= arrivedAt-f.Genesis.Interval() {
		// A stop of the node has ended the wait.
		return errHeightUnknown
	}
	return err
}

// getFreshViewTimeout returns how long after its arrival a read waits for a fresh view.
func (b *backend) getFreshViewTimeout() time.Duration {
	proofs, _ := b.follower.proofs.Get()
	return 2 * max(proofs.FreshnessBound, b.follower.Genesis.Scale(minViewTimeout))
}

// getRemainingWait returns what is left of getFreshViewTimeout for a read that arrived at arrivedAt.
func (b *backend) getRemainingWait(arrivedAt monotime.Time) time.Duration {
	f := b.follower
	return max(arrivedAt+b.getFreshViewTimeout()-f.Clock.Now(), f.Genesis.Scale(minViewTimeout))
}

func (b *backend) getArrivalTime(request chainview.Request) monotime.Time {
	return b.follower.Clock.Origin + request.ArrivalTime.Sub(b.follower.Clock.Start)
}

// needsBarrier also holds around a seal: another gateway may have announced a block that this one has not applied yet, or that it holds as provisional.
func (b *backend) needsBarrier(proofs gateway.Proofs, consistency chainview.Consistency, arrivedAt monotime.Time) bool {
	view, _ := b.GetView()
	return consistency.Barrier || arrivedAt >= proofs.NextSealAt || !consistency.Provisional && view.SealedLength > 0
}

func (b *backend) waitForProofs(request chainview.Request, consistency chainview.Consistency) error {
	f, arrivedAt := b.follower, b.getArrivalTime(request)
	proofs, replaced := f.proofs.Get()
	needsBarrier := b.needsBarrier(proofs, consistency, arrivedAt)
	isMet := func() bool {
		return proofs.IsProven(f.Clock.Now(), chainview.Consistency{
			Provisional: consistency.Provisional, Barrier: needsBarrier, AllowsLateBarrier: consistency.AllowsLateBarrier,
			Pending: consistency.Pending,
		}, arrivedAt)
	}
	if isMet() {
		return nil
	}
	if request.WaitLimit == chainview.WaitNever {
		return chainview.ErrWouldWait
	}
	if needsBarrier {
		b.barriers.requestProbe(arrivedAt)
	}
	timeout := b.getRemainingWait(arrivedAt)
	if request.WaitLimit == chainview.WaitForProbe {
		timeout = arrivedAt + f.Genesis.Scale(probeTimeout) - f.Clock.Now()
	} else if consistency.AllowsLateBarrier && f.Clock.Now() <= proofs.FollowingUntil {
		// An answer counts for one interval after its probe.
		timeout += f.Genesis.Interval()
	}
	isWaitExtended := false
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	for !isMet() {
		select {
		case <-replaced:
			proofs, replaced = f.proofs.Get()
		case <-request.Done():
			return fmt.Errorf("%w: %w", chainview.ErrUnavailable, request.Err())
		case <-timer.C:
			if request.WaitLimit == chainview.WaitForProbe {
				return chainview.ErrWouldWait
			}
			now := f.Clock.Now()
			if proofs.IsProven(now, consistency, arrivedAt) {
				return nil
			} else if consistency.Pending && proofs.GetBarrier(consistency) >= arrivedAt && !proofs.HoldsAcceptedPayments(arrivedAt) {
				return errPendingIncomplete
			} else if isWaitExtended || proofs.FinalUntil < arrivedAt || now > proofs.ForwardingUntil+f.Genesis.Scale(probeTimeout) {
				return b.DescribeStaleView()
			}
			// The read has spent part of its wait on a barrier, and a leader or its successor is still in reach. During a handover, ForwardingUntil is the time of the gateway's last step.
			isWaitExtended = true
			timer.Reset(b.getFreshViewTimeout())
		}
	}
	return nil
}

// DescribeStaleView recommends /provisional only while that path is served.
func (b *backend) DescribeStaleView() error {
	view, _ := b.GetView()
	reason, advice := "no leading producer has answered recently", "try another node"
	freshness := b.GetFreshness()
	if freshness.Final {
		// The view has become fresh since the caller's check, or a barrier is late.
		reason, advice = "the leader has not confirmed it in time", "try again"
	} else if freshness.Provisional && b.lacksFinalBlocks() {
		reason = "this node lacks blocks that are final"
	} else if freshness.Provisional {
		reason, advice = "a producer is sealing without a quorum", "/provisional serves blocks that are sealed but not final"
	} else if freshness.Delegating {
		reason, advice = "this producer reaches the leader only through a gateway", "/provisional is stale too, so try another node"
	}
	return fmt.Errorf("%w: stale view, %s: final height %d, sealed height %d; %s", chainview.ErrUnavailable, reason, view.Final.Block, view.Sealed().Block, advice)
}
