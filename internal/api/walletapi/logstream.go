package walletapi

import (
	"context"
	"time"

	"github.com/zamora-pay/zanzibar/internal/api/jsonrpc"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
)

const (
	// logsPerComputeSlot is the number of payments and logs that a subscription reads before it lets others compute.
	logsPerComputeSlot = 4096
	// maxStreamLoadCount bounds the blocks from the history that subscriptions hold. One that has waited for
	// maxStreamLoadWait is closed.
	maxStreamLoadCount = 2
	maxStreamLoadWait  = 30 * time.Second
	// maxCrowdedWait is for how long the logs of one block may pause for their client.
	maxCrowdedWait = 2 * time.Second
)

// isViewRecent reports whether the held view is at most a brief outage old.
func (a *api) isViewRecent() bool {
	freshness := a.backend.GetFreshness()
	return !freshness.Behind && (freshness.Recent || freshness.IsAccepting())
}

// newLogStream returns a logs subscription. It has the logs of final blocks on every path, so it removes none.
//
// It may omit no block, so it starts after the held view. That view must be recent, or the subscriber
// would get old logs as new ones.
func (a *api) newLogStream(filter *logFilter) (*headStream, error) {
	if !a.isViewRecent() {
		return nil, jsonrpc.Errorf(jsonrpc.CodeUnavailable, staleHeadsReason)
	}
	stream := a.newHeadStream(false)
	stream.hasFreshStart = true
	stream.name = "logs"
	stream.notify = func(seal *chain.Entry) error {
		if !hasLogs(seal) {
			return nil
		}
		return stream.subscription.RunInTurn(func() error { return a.notifyLogs(stream.subscription, filter, seal.Block) })
	}
	return stream, nil
}

// notifyLogs sends the logs of a final block. While the response budget is crowded it pauses, so that the backlog of
// others does not close a client that reads. It does so only briefly, and only for a block of the view, so a slow client
// keeps no block in memory.
func (a *api) notifyLogs(subscription *jsonrpc.Subscription, filter *logFilter, number uint64) error {
	ctx, view := subscription.Context(), a.getHeldView()
	final := view.GetFinalBlock(number)
	var pauseDeadline time.Time
	if final != nil {
		pauseDeadline = time.Now().Add(maxCrowdedWait)
	} else {
		release, err := a.streamBlockLoads.WaitForTurn(ctx, subscription.Conn().ID(), maxStreamLoadWait)
		if err != nil {
			return err
		}
		defer release()
		if final, err = a.backend.GetFinalBlock(ctx, number); err != nil {
			return err
		}
	}
	block := buildSealedBlock(final.Entries, chainview.StatusFinal)
	subscription.AcquireComputeSlot()
	defer subscription.ReleaseComputeSlot()
	readCount := 0
	for index, payment := range a.logIndexes.iterateCandidates(view, block, filter) {
		record := block.buildRecord(index, payment)
		for logIndex, log := range filter.iterateLogs(payment) {
			if subscription.Conn().IsCrowded() && time.Now().Before(pauseDeadline) {
				pauseForClient(subscription, pauseDeadline)
			}
			if err := subscription.Notify(appendLog(make([]byte, 0, logBytes), &record, logIndex, log)); err != nil {
				return err
			}
		}
		readCount++
		if payment.Effects != nil {
			readCount += payment.Effects.CountLogs()
		}
		if readCount >= logsPerComputeSlot {
			readCount = 0
			subscription.ReleaseComputeSlot()
			subscription.AcquireComputeSlot()
		}
	}
	return nil
}

// pauseForClient gives up the compute slot of subscription until its client has read the backlog, or until deadline.
func pauseForClient(subscription *jsonrpc.Subscription, deadline time.Time) {
	subscription.ReleaseComputeSlot()
	defer subscription.AcquireComputeSlot()
	ctx, cancel := context.WithDeadline(subscription.Context(), deadline)
	defer cancel()
	_ = subscription.Conn().WaitUntilUncrowded(ctx) // The next notification fails if there is no room.
}
