package gateway

import (
	"errors"
	"math"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// paymentID is a payment's sender and its nonce, as its Raw and its Hash are.
type paymentID [2]byte

func newIdentifiedSubmission(id paymentID, responseIndex int) *chainview.Submission {
	content := &chain.Payment{Raw: id[:], Hash: common.Hash{id[0], id[1]}, Nonce: uint64(id[1])}
	return &chainview.Submission{Payment: content, Timeout: time.Minute, ResponseIndex: responseIndex}
}

func getPaymentID(content *chain.Payment) paymentID { return paymentID(content.Raw) }

// submitIDs makes one call for each payment, each with a response of its own.
func (g *limitedGateway) submitIDs(ids ...paymentID) {
	for _, id := range ids {
		g.Submit(g.now, newIdentifiedSubmission(id, 0))
	}
}

// runFor steps the admission control and the timers, and returns the errors of the calls that have ended.
func (g *limitedGateway) runFor(duration time.Duration) map[paymentID]error {
	for end := g.now + duration; g.now < end; {
		answerProbe(g.Machine, g.now, &wire.Probe{Nonce: uint64(g.now)}, g.genesis.BuildSeal())
		g.upstream.applyProofs(g.now)
		g.advance(stepPeriod)
		g.tracker.scanTimers(g.now)
	}
	errorsByID := map[paymentID]error{}
	for _, completion := range g.TakeCompletions() {
		errorsByID[getPaymentID(completion.Submission.Payment)] = completion.Error
	}
	return errorsByID
}

// takeQueuedIDs marks the queued payments as sent.
func (g *limitedGateway) takeQueuedIDs() (ids []paymentID) {
	for _, p := range g.tracker.queued {
		ids = append(ids, getPaymentID(p.Payment))
		p.unansweredCount++
		p.forwardedAt = g.now
		g.tracker.setStage(g.now, p, stageSent)
	}
	g.tracker.queued = nil
	return ids
}

func (g *limitedGateway) newUnavailableRefusal(id paymentID) wire.Refusal {
	hash := common.Hash{id[0], id[1]}
	return wire.Refusal{Hash: hash, Code: wire.RefusalUnavailable, AttemptID: g.tracker.byHash[hash].getAttemptID()}
}

// shedAbove makes the gateway refuse the nonces above maxNonce until its next sample.
func (g *limitedGateway) shedAbove(maxNonce uint64) {
	g.admission.extendShedding(g.now)
	g.admission.shedder = shedder{maxInFlightCount: math.MaxUint64}
	g.admission.shedder.filter.Lowest = chainview.NonceRange{MaxRank: maxNonce, TieShare: 1}
}

func TestLastingBacklogIsRefusedAndSheddingEndsWithTheRefusals(t *testing.T) {
	g := newLimitedGateway()
	g.submit(t, 20)
	g.advance(maxHoldTime - stepPeriod)
	require.Empty(t, g.submit(t, 0))
	g.advance(stepPeriod)
	require.Equal(t, listNonces(limitedWindowCount, 20), g.submit(t, 0))

	g.advance(limitDuration)
	require.Empty(t, g.submit(t, 5), "the gateway holds again")
	g.advance(relapseHoldTime)
	require.Equal(t, listNonces(20, 25), g.submit(t, 0), "a relapse is refused sooner")

	g.advance(limitDuration + relapseDuration)
	g.submit(t, 5)
	g.advance(maxHoldTime - stepPeriod)
	require.Empty(t, g.submit(t, 0))
}

func TestSheddingRefusesSuffixesOnArrival(t *testing.T) {
	g := newLimitedGateway()
	g.shedAbove(1)
	g.submitIDs(paymentID{1, 0}, paymentID{1, 1}, paymentID{1, 2}, paymentID{2, 5}, paymentID{3, 1})
	require.Equal(t, map[paymentID]error{{1, 2}: chainview.ErrOverloaded, {2, 5}: chainview.ErrOverloaded}, g.runFor(0))
	require.Equal(t, []paymentID{{1, 0}, {1, 1}, {3, 1}}, g.takeQueuedIDs())
	require.Len(t, g.tracker.byHash, 3)
}

// A refusal regardless of the nonce would strand the successors that other gateways admit.
func TestFullQueuesHoldTheSelectedPaymentsBriefly(t *testing.T) {
	g := newLimitedGateway()
	g.shedAbove(1)
	g.admission.shedder.maxInFlightCount = 1
	g.submitIDs(paymentID{1, 0}, paymentID{2, 0}, paymentID{3, 0}, paymentID{4, 2})
	require.Equal(t, map[paymentID]error{{4, 2}: chainview.ErrOverloaded}, g.runFor(0))
	require.Equal(t, []paymentID{{1, 0}}, g.takeQueuedIDs())

	g.admission.load.sampledAt = g.now + time.Minute // No sample replaces the shedder's values.
	g.pass(1)
	require.Equal(t, []paymentID{{2, 0}}, g.takeQueuedIDs())
	require.Equal(t, map[paymentID]error{{3, 0}: chainview.ErrOverloaded}, g.runFor(relapseHoldTime))
}

func TestSheddingRefusesNoCallForAForwardedPayment(t *testing.T) {
	g, id := newLimitedGateway(), paymentID{1, 70}
	g.submitIDs(id)
	g.takeQueuedIDs()
	g.shedAbove(0)
	g.submitIDs(id)
	require.Empty(t, g.runFor(0))
	require.Len(t, g.tracker.byHash[common.Hash{1, 70}].waiters, 2)
}

func TestExcessIsRefusedUnlessTheGatewayKnowsThePayment(t *testing.T) {
	g, forwarded := newLimitedGateway(), paymentID{1, 70}
	g.submitIDs(forwarded)
	g.takeQueuedIDs()
	_, isShedding := g.GetNonceFilter(g.now)
	require.False(t, isShedding)

	excess := []chainview.ExcessPayment{{Hash: common.Hash{1, 70}, Nonce: 70}, {Hash: common.Hash{2, 70}, Nonce: 70}}
	g.RefuseExcess(g.now, excess)
	require.True(t, excess[0].IsKnown)
	require.False(t, excess[1].IsKnown)
	require.EqualValues(t, 1, g.tracker.counters.UnavailableCount)
	_, isShedding = g.GetNonceFilter(g.now)
	require.True(t, isShedding, "a refusal extends the shedding")
}

func TestRefusalOfExcessIsNotHiddenByAParkedCall(t *testing.T) {
	g, id := newLimitedGateway(), paymentID{1, 70}
	g.shedAbove(0)
	submission := newIdentifiedSubmission(id, 0)
	submission.IsSelected, submission.SharesRefusal = true, true
	g.Submit(g.now, submission)
	require.Equal(t, []paymentID{id}, g.takeQueuedIDs(), "the filter does not apply twice")
	g.HandleMessage(g.now, modelLeader, &wire.Refusals{Parked: []wire.ParkedPayment{{Hash: common.Hash{1, 70}}}})
	require.ErrorIs(t, g.runFor(maxHiddenRefusalTime + 3*stepPeriod)[id], chainview.ErrOutcomeUnknown)
}

// The refused payment may be the one that funds the admitted one, whose new account has a lower nonce.
func TestLackOfFundsIsNoVerdictOnAPaymentThatPassedARefusedOne(t *testing.T) {
	for name, test := range map[string]struct{ isShedding, isBatch, isWebSocket, isVerdict bool }{
		"a batch":                  {isShedding: true, isBatch: true},
		"a WebSocket":              {isShedding: true, isWebSocket: true},
		"separate HTTP requests":   {isShedding: true, isVerdict: true},
		"a batch without overload": {isBatch: true, isWebSocket: true, isVerdict: true},
	} {
		g, spendID := newLimitedGateway(), paymentID{2, 0}
		funding, spend := newIdentifiedSubmission(paymentID{1, 70}, 0), newIdentifiedSubmission(spendID, 1)
		if test.isShedding {
			g.shedAbove(1)
		}
		if test.isBatch {
			spend.ResponseIndex = funding.ResponseIndex
		}
		if test.isWebSocket {
			spend.Writer = struct{ chainview.AnswerWriter }{}
		}
		g.Submit(g.now, funding, spend)
		g.takeQueuedIDs()
		refusal := g.newUnavailableRefusal(spendID)
		refusal.Code = wire.RefusalInsufficientFunds
		g.tracker.handleRefusal(g.now, &refusal)
		g.tracker.resolveRefusals(g.now)
		err := g.runFor(0)[spendID]
		_, isVerdict := errors.AsType[*chainview.InvalidPaymentError](err)
		require.Equal(t, test.isVerdict, isVerdict, name)
		require.Equal(t, !test.isVerdict, errors.Is(err, chainview.ErrUnavailable), name)
	}
}

// countAdmitted offers nonces to a shedder that has sampled them, and returns how often it admits each.
func countAdmitted(firstNonce uint64, share float64, nonceCounts map[uint64]int) map[uint64]int {
	s := &shedder{admittedShare: share}
	s.filter.Rotating.FirstNonce = firstNonce
	for nonce, count := range nonceCounts {
		for range count {
			s.recordArrival(0, nonce)
		}
	}
	s.resizeRanges()
	admittedCounts := map[uint64]int{}
	for nonce, count := range nonceCounts {
		for range count {
			if s.filter.TryAdmit(nonce) {
				admittedCounts[nonce]++
			}
		}
	}
	return admittedCounts
}

func TestShedderAdmitsTheLowestNoncesAndAShareFromTheFirstNonceOn(t *testing.T) {
	offered := map[uint64]int{0: 12, 7: 32, 900: 16, math.MaxUint64: 4}
	require.Equal(t, map[uint64]int{0: 12, 7: 19, 900: 1}, countAdmitted(1, 0.5, offered))
	require.Equal(t, map[uint64]int{0: 12, 7: 19, math.MaxUint64: 1}, countAdmitted(901, 0.5, offered))
	require.Equal(t, offered, countAdmitted(901, 1, offered))
	require.Equal(t, map[uint64]int{0: 32}, countAdmitted(901, 0.5, map[uint64]int{0: 64}), "no share is left unused")
}

func TestFloodOfNewAccountsRefusesNoOldAccount(t *testing.T) {
	for _, oldNonce := range []uint64{1, 2, 15, 100, 30_000, 1 << 40} {
		for height := range uint64(100) {
			var s shedder
			s.rotate(height)
			admitted := countAdmitted(s.filter.Rotating.FirstNonce, 0.25, map[uint64]int{0: 1000, oldNonce: 5})
			require.Equal(t, 5, admitted[oldNonce], "nonce %d in block %d", oldNonce, height)
		}
	}
}

func TestFloodOfBusyAccountsStarvesNoOlderAccount(t *testing.T) {
	const blockCount = 8
	for _, oldNonce := range []uint64{30_000, 1 << 40} {
		offered := map[uint64]int{0: 250, 1: 250, 10: 250, 100: 250, oldNonce: 1}
		for firstHeight := uint64(1); firstHeight < 1000; firstHeight += blockCount {
			var s shedder
			admittedCount := 0
			for height := firstHeight; height < firstHeight+blockCount; height++ {
				s.rotate(height)
				admittedCount += countAdmitted(s.filter.Rotating.FirstNonce, 0.1, offered)[oldNonce]
			}
			require.Positive(t, admittedCount, "nonce %d from block %d on", oldNonce, firstHeight)
		}
	}
}

func TestOnlyARisenLoadOnWorkingProducersIsASurge(t *testing.T) {
	// A phase has rates in thousands per second.
	type phase struct{ arrivalRate, serviceRate, milliseconds int }
	steady := phase{10, 10, 3000}
	for name, test := range map[string]struct {
		phases  []phase
		isSurge bool
	}{
		"twice the capacity":       {[]phase{steady, {60, 30, 400}}, true},
		"a stall":                  {[]phase{steady, {10, 0, 800}, {10, 30, 400}}, false},
		"slow producers":           {[]phase{steady, {10, 5, 800}}, false},
		"a stall and a lost peer":  {[]phase{steady, {20, 0, 400}, {20, 30, 1000}}, false},
		"a stall of the gateway":   {[]phase{steady, {0, 0, 700}, {20, 12, 700}, {10, 12, 1000}}, false},
		"a burst":                  {[]phase{steady, {400, 30, 40}, {10, 30, 1000}}, false},
		"a load on cold producers": {[]phase{{0, 0, 3000}, {60, 30, 800}}, false},
	} {
		meter, now, passedCount, isSurge := new(loadMeter), monotime.Origin, uint64(0), false
		for _, next := range test.phases {
			for end := now + time.Duration(next.milliseconds)*time.Millisecond; now < end; now += loadSamplePeriod {
				meter.arrivals.count = uint64(next.arrivalRate) * uint64(loadSamplePeriod.Milliseconds())
				passedCount += uint64(next.serviceRate) * uint64(loadSamplePeriod.Milliseconds())
				meter.trySample(now, passedCount)
				isSurge = isSurge || meter.isSurge(now)
			}
		}
		require.Equal(t, test.isSurge, isSurge, name)
	}
}

func TestFullParkingTableReturnsAPaymentOnce(t *testing.T) {
	g, id := newLimitedGateway(), paymentID{1, 1}
	returnPayment := func() {
		require.Equal(t, []paymentID{id}, g.takeQueuedIDs())
		refusal := g.newUnavailableRefusal(id)
		refusal.IsReturned = true
		g.tracker.handleRefusal(g.now, &refusal)
		g.tracker.resolveRefusals(g.now)
	}
	g.submitIDs(id)
	returnPayment()
	g.submitIDs(paymentID{2, 0})
	require.Equal(t, []paymentID{{2, 0}}, g.takeQueuedIDs(), "another payment does not wait for it")
	require.Empty(t, g.runFor(returnedHoldTime))
	returnPayment()
	require.ErrorIs(t, g.runFor(stepPeriod)[id], chainview.ErrUnavailable)
}

func TestSuccessIsHiddenBrieflyWhileTheGatewaySheds(t *testing.T) {
	for name, test := range map[string]struct{ isShedding, hasSuccess bool }{
		"a success in an overload": {isShedding: true, hasSuccess: true},
		"no overload":              {hasSuccess: true},
		"no success":               {isShedding: true},
	} {
		g, parked, other := newLimitedGateway(), paymentID{1, 1}, paymentID{2, 0}
		g.Submit(g.now, newIdentifiedSubmission(parked, 0), newIdentifiedSubmission(other, 0))
		g.takeQueuedIDs()
		g.HandleMessage(g.now, modelLeader, &wire.Refusals{Parked: []wire.ParkedPayment{{Hash: common.Hash{1, 1}}}})
		if test.isShedding {
			g.tracker.sheddingUntil = g.now + time.Minute
		}
		if test.hasSuccess {
			g.tracker.finishPayment(g.now, g.tracker.byHash[common.Hash{2, 0}], chainview.PaymentRecord{}, nil)
		}
		require.NotContains(t, g.runFor(maxHiddenSuccessTime-stepPeriod), parked, name)
		isEnded := errors.Is(g.runFor(3 * stepPeriod)[parked], chainview.ErrOutcomeUnknown)
		require.Equal(t, test.isShedding && test.hasSuccess, isEnded, name)
	}
}

func TestRefusalIsNotHiddenByTheOtherCallsOfItsResponse(t *testing.T) {
	g := newLimitedGateway()
	parked, refused, held := paymentID{1, 1}, paymentID{2, 0}, paymentID{3, 9}
	sent, other := paymentID{4, 0}, paymentID{5, 1}
	g.admission.routes.window.unsentCount = limitedWindowCount - 4
	g.Submit(g.now, newIdentifiedSubmission(other, 1), newIdentifiedSubmission(parked, 0),
		newIdentifiedSubmission(refused, 0), newIdentifiedSubmission(sent, 0), newIdentifiedSubmission(held, 0))
	require.ElementsMatch(t, []paymentID{parked, refused, sent, other}, g.takeQueuedIDs())
	g.HandleMessage(g.now, modelLeader, &wire.Refusals{
		Refusals: []wire.Refusal{g.newUnavailableRefusal(refused)},
		Parked:   []wire.ParkedPayment{{Hash: common.Hash{1, 1}}, {Hash: common.Hash{5, 1}}},
	})
	g.tracker.resolveRefusals(g.now)
	require.Len(t, g.runFor(maxHiddenRefusalTime-stepPeriod), 1)
	expected := map[paymentID]error{parked: chainview.ErrOutcomeUnknown, held: chainview.ErrOverloaded}
	require.Equal(t, expected, g.runFor(3*stepPeriod))
}
