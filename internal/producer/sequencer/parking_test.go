package sequencer

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/testing/knownbug"
)

func newParkedRequest(origin wire.NodeID, sender byte, nonce uint64, raw []byte) *Request {
	payment := &chain.Payment{Sender: common.Address{sender}, Nonce: nonce}
	return &Request{Origin: origin, Submission: wire.Submission{Raw: raw, Sender: payment.Sender, Payment: payment}}
}

func TestParkedPaymentsOfOneOriginAndSizeLeaveRoomForOthers(t *testing.T) {
	small, large := make([]byte, 110), make([]byte, wire.LargePaymentBytes)
	for _, sizes := range [][2][]byte{{small, large}, {large, small}} {
		flooded, other := sizes[0], sizes[1]
		table, originBytes := parking{bySender: map[common.Address]parkedSender{}}, 0
		for nonce := range uint64(1000) {
			for sender := range byte(60) {
				if table.add(newParkedRequest(wire.Gateway(0), sender, nonce, flooded)) == nil {
					originBytes += len(flooded) + wire.TrackedExtraBytes
				}
			}
		}
		require.LessOrEqual(t, originBytes, wire.MaxParkedBytesPerOrigin)
		require.Nil(t, table.add(newParkedRequest(wire.Gateway(0), 100, 1, flooded)), "another wallet")
		require.Nil(t, table.add(newParkedRequest(wire.Gateway(1), 0, 1000, flooded)), "another origin")
		require.Nil(t, table.add(newParkedRequest(wire.Gateway(0), 0, 1001, other)), "another size")
	}
}

func TestCopiesOfAParkedPaymentShareOneRequestAndOneRefusal(t *testing.T) {
	l := newLeader()
	for range 3 {
		l.submitTransfer(0, 1, 0)
		l.requireBatch(t)
	}
	require.Len(t, l.parking.bySender, 1)
	for _, parked := range l.parking.bySender {
		require.Len(t, parked.requests, 1)
	}
	l.now += wire.MaxWait
	l.requireBatch(t)
	refused := l.TakeRefused(l.now)
	require.Len(t, refused, 1)
	require.EqualValues(t, 2, refused[0].Refusal.MergedCount)
}

func (l *leader) submitWithTimeout(payment *chain.Payment, timeout time.Duration, isResubmitted bool) {
	submission := wire.Submission{Raw: payment.Raw, Sender: payment.Sender, Payment: payment, MaxWait: monotime.ToMicroseconds(timeout), IsResubmitted: isResubmitted}
	l.Add(&Request{Submission: submission, ArrivedAt: l.now})
}

func (l *leader) signTransfer(nonce uint64) *chain.Payment {
	return l.network.SignPayment(0, nonce, common.Address{1}, 1, nil)
}

// countExecutedRetries returns how many of one sender's payments execute in duration, if each is sent again alone after
// a random backoff.
func countExecutedRetries(seed uint64, paymentCount int, timeout, maxBackoff, duration time.Duration) (executedCount int) {
	const stepDuration = 20 * time.Millisecond
	l, random := newLeader(), rand.New(rand.NewPCG(seed, 0))
	start, sendsByTime := l.now, map[monotime.Time][]*chain.Payment{}
	scheduleSend := func(payment *chain.Payment, maxDelay time.Duration) {
		sendAt := l.now + (1+time.Duration(random.Int64N(int64(maxDelay/stepDuration))))*stepDuration
		sendsByTime[sendAt] = append(sendsByTime[sendAt], payment)
	}
	for nonce := range uint64(paymentCount) {
		scheduleSend(l.signTransfer(nonce), timeout+maxBackoff)
	}
	for ; l.now < start+duration; l.now += stepDuration {
		for _, payment := range sendsByTime[l.now] {
			l.submitWithTimeout(payment, timeout, false)
		}
		for isBusy := true; isBusy; isBusy = l.CountQueued() > 0 {
			executedCount += len(l.cutHashes())
		}
		for _, refused := range l.TakeRefused(l.now) {
			scheduleSend(refused.Request.Payment, maxBackoff)
		}
	}
	return executedCount
}

// The first calls are spread over more than one timeout, as after an overload, so the backlog is never complete by itself.
func TestBacklogOfIndependentRetriesDrains(t *testing.T) {
	const paymentCount, timeout, maxBackoff = 500, 4800 * time.Millisecond, 4 * time.Second
	for seed := range uint64(5) {
		require.Equal(t, paymentCount, countExecutedRetries(seed, paymentCount, timeout, maxBackoff, maxBackoff+3*timeout), "seed %d", seed)
	}
}

func TestBacklogDrainsWithABackoffAboveTheTimeout(t *testing.T) {
	const paymentCount = 500
	executedCount := countExecutedRetries(0, paymentCount, time.Second, 1500*time.Millisecond, 30*time.Second)
	require.Positive(t, executedCount)
	knownbug.ExpectFailure(t, "promise-43", func() error {
		if executedCount < paymentCount {
			return fmt.Errorf("%d of %d payments executed in 30 s", executedCount, paymentCount)
		}
		return nil
	})
}

func TestTimeoutEvictsOnlyTheClientPaymentsOfAStalledQueue(t *testing.T) {
	const timeout, expiringNonce, successorCount = time.Second, 2, shortQueueLength
	type setup struct {
		isGapUnchanged, isExecuting, hasSecondCall, isExpiringResubmitted, areSuccessorsResubmitted bool
		removedCount                                                                                uint64
	}
	for name, test := range map[string]struct {
		setup
		expectedCount int
	}{
		"a stalled queue":                {expectedCount: successorCount},
		"a gap that has not narrowed":    {setup: setup{isGapUnchanged: true}},
		"a sender that executes":         {setup: setup{isExecuting: true}},
		"a nonce that has a second call": {setup: setup{hasSecondCall: true}},
		"a resubmitted payment expires":  {setup: setup{isExpiringResubmitted: true}},
		"resubmitted successors":         {setup: setup{areSuccessorsResubmitted: true}},
		"a short queue":                  {setup: setup{removedCount: 2}},
	} {
		l := newLeader()
		l.submitWithTimeout(l.signTransfer(expiringNonce), timeout, test.isExpiringResubmitted)
		for index := range successorCount - test.removedCount {
			l.submitWithTimeout(l.signTransfer(expiringNonce+1+index), 2*timeout, test.areSuccessorsResubmitted)
		}
		if test.hasSecondCall {
			payment := l.signTransfer(expiringNonce)
			l.Add(&Request{Origin: wire.Gateway(1), ArrivedAt: l.now, Submission: wire.Submission{
				Raw: payment.Raw, Sender: payment.Sender, Payment: payment, MaxWait: monotime.ToMicroseconds(2 * timeout),
			}})
		}
		l.requireBatch(t)
		expiresAt := l.now + timeout
		if test.isExecuting {
			l.now = expiresAt - minStallDuration/2
		}
		if !test.isGapUnchanged {
			l.requireBatch(t, l.submitTransfer(0, 0, 0))
		}
		l.now = expiresAt
		l.requireBatch(t)
		counts := map[wire.RefusalCode]int{}
		for _, refused := range l.TakeRefused(l.now) {
			counts[refused.Refusal.Code]++
			require.Equal(t, refused.Refusal.Code == wire.RefusalUnavailable, refused.Refusal.IsEviction, name)
		}
		require.Equal(t, 1, counts[wire.RefusalNonceTooHigh], name)
		require.Equal(t, test.expectedCount, counts[wire.RefusalUnavailable], name)
	}
}

func TestParkedPaymentIsReportedSoonAfterEachCopyAndThenPeriodically(t *testing.T) {
	l := newLeader()
	countReportsAfter := func(delay time.Duration) int {
		l.now += delay
		l.requireBatch(t)
		return len(l.TakeParkingReport())
	}
	for range 2 {
		l.submitTransfer(0, 1, 0)
		require.Zero(t, countReportsAfter(0))
		require.Equal(t, 1, countReportsAfter(minReportedAge))
	}
	require.Zero(t, countReportsAfter(reportPeriod/2))
	require.Equal(t, 1, countReportsAfter(reportPeriod/2))
}
