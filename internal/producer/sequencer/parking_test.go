package sequencer

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

func newParkedRequest(origin wire.NodeID, sender byte, nonce uint64, raw []byte) *Request {
	payment := &chain.Payment{Sender: common.Address{sender}, Nonce: nonce}
	return &Request{Origin: origin, Submission: wire.Submission{Raw: raw, Sender: payment.Sender, Payment: payment}}
}

func TestParkedPaymentsOfOneOriginAndSizeLeaveRoomForOthers(t *testing.T) {
	small, large := make([]byte, 110), make([]byte, wire.LargePaymentBytes)
	for _, sizes := range [][2][]byte{{small, large}, {large, small}} {
		flooded, other := sizes[0], sizes[1]
		table, originBytes := newParking(), 0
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
		require.Equal(t, 1, parked.requests.length)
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
	for seed := range uint64(5) {
		executedCount := countExecutedRetries(seed, paymentCount, time.Second, 1500*time.Millisecond, 7*time.Second)
		require.Equal(t, paymentCount, executedCount, "seed %d", seed)
	}
}

func TestOnlyTheClientPaymentsOfAnAdvancingQueueOutliveTheirCalls(t *testing.T) {
	const timeout, expiringNonce, successorCount = time.Second, 2, shortQueueLength
	for name, test := range map[string]struct {
		isGapUnchanged, hasSecondCall, isResubmitted bool
		removedCount                                 uint64
		refusedCount                                 int
	}{
		"an advancing queue":            {},
		"a gap that has not narrowed":   {isGapUnchanged: true, refusedCount: 1},
		"a newer copy replaces the old": {hasSecondCall: true, refusedCount: 1},
		"a resubmitted payment":         {isResubmitted: true, refusedCount: 1},
		"a short queue":                 {removedCount: 2, refusedCount: 1},
	} {
		l := newLeader()
		l.submitWithTimeout(l.signTransfer(expiringNonce), timeout, test.isResubmitted)
		for index := range successorCount - test.removedCount {
			l.submitWithTimeout(l.signTransfer(expiringNonce+1+index), 2*timeout, false)
		}
		if test.hasSecondCall {
			payment := l.signTransfer(expiringNonce)
			l.Add(&Request{Origin: wire.Gateway(1), ArrivedAt: l.now, Submission: wire.Submission{
				Raw: payment.Raw, Sender: payment.Sender, Payment: payment, MaxWait: monotime.ToMicroseconds(2 * timeout),
			}})
		}
		l.requireBatch(t)
		if !test.isGapUnchanged {
			l.requireBatch(t, l.submitTransfer(0, 0, 0))
		}
		start := l.now
		l.now = start + timeout
		l.requireBatch(t)
		refused := l.TakeRefused(l.now)
		require.Len(t, refused, test.refusedCount, name)

		l.now = start + retentionTime
		l.requireBatch(t)
		for _, next := range append(refused, l.TakeRefused(l.now)...) {
			require.Equal(t, wire.RefusalNonceTooHigh, next.Refusal.Code, name)
		}
		require.Empty(t, l.parking.bySender, name)
		require.Zero(t, l.parking.small.byteCount, name)
	}
}

func TestNextLeaderGetsTheRestOfARetention(t *testing.T) {
	l := newLeader()
	for nonce := range uint64(shortQueueLength) {
		l.submitWithTimeout(l.signTransfer(2+nonce), time.Second, false)
	}
	l.requireBatch(t, l.submitTransfer(0, 0, 0))
	expected := l.now + retentionTime
	l.now += time.Second
	l.requireBatch(t)
	l.StepDown(l.now)
	require.Equal(t, expected, l.TakeForForwarding(l.now).GetDeadline())
}

// BenchmarkParkingOfAFastSender keeps the successors of a late gateway parked, and fills their gaps from the middle.
func BenchmarkParkingOfAFastSender(b *testing.B) {
	const depth, spacing = 15_000, 20 * time.Microsecond
	table, now, raw := newParking(), monotime.Origin, make([]byte, 110)
	var resumed inbox
	for nonce := uint64(0); b.Loop(); nonce += 2 {
		now += 2 * spacing
		for _, parkedNonce := range []uint64{nonce + depth, nonce + depth/2 + 1} {
			request := newParkedRequest(wire.Gateway(uint16(nonce%12)), 1, parkedNonce, raw)
			request.ArrivedAt = now
			request.MaxWait = monotime.ToMicroseconds(wire.MaxWait / 4)
			table.add(request)
		}
		table.resumeSuccessors(now, common.Address{1}, nonce, &resumed)
		table.resumeExpired(now, &resumed)
		resumed, table.unreported = inbox{}, table.unreported[:0]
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
