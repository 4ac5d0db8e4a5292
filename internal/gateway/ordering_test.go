package gateway

import (
	"errors"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// The senders of these tests have the next nonce 0. A payment's ID is its sender and its nonce, as Raw and Hash are.
type paymentID [2]byte

func newOrderedSubmission(id paymentID, responseIndex int) *chainview.Submission {
	content := &chain.Payment{Raw: id[:], Hash: common.Hash{id[0], id[1]}, Nonce: uint64(id[1])}
	return &chainview.Submission{Payment: content, Timeout: time.Minute, ResponseIndex: responseIndex}
}

func getPaymentID(content *chain.Payment) paymentID { return paymentID(content.Raw) }

// submitIDs makes one call for each payment, each with a response of its own.
func (g *limitedGateway) submitIDs(ids ...paymentID) {
	for _, id := range ids {
		g.Submit(g.now, newOrderedSubmission(id, 0))
	}
}

// runOrdering steps the admission control and the timers, and returns the errors of the calls that have ended.
func (g *limitedGateway) runOrdering(duration time.Duration) map[paymentID]error {
	inbox := g.environment.(*leaderInbox)
	for end := g.now + duration; g.now < end; {
		answerProbe(g.Machine, g.now, &wire.Probe{Nonce: uint64(g.now)}, g.genesis.BuildSeal())
		g.upstream.applyProofs(g.now)
		g.advance(stepPeriod)
		g.tracker.scanTimers(g.now)
		if checks := inbox.checks; checks != nil {
			inbox.checks = nil
			for _, check := range checks {
				check.Payment.Sender = common.Address{check.Payment.Raw[0]}
			}
			g.HandleSenders(g.now, checks)
		}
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

func TestSheddingKeepsTheLowestNoncesAndRefusesSuffixes(t *testing.T) {
	g := newLimitedGateway()
	g.admission.routes.window.unsentCount = limitedWindowCount
	g.submitIDs(paymentID{1, 0}, paymentID{1, 1}, paymentID{1, 2}, paymentID{2, 1}, paymentID{2, 2}, paymentID{3, 9})
	require.Empty(t, g.runOrdering(maxHoldTime/2))
	g.submitIDs(paymentID{2, 0}, paymentID{4, 0})
	require.Empty(t, g.runOrdering(maxHoldTime/2-stepPeriod))

	// Half a window stays: three next nonces, and one successor.
	require.Equal(t, map[paymentID]error{
		{2, 1}: chainview.ErrOverloaded, {2, 2}: chainview.ErrOverloaded,
	}, g.runOrdering(3*stepPeriod))
	g.admission.routes.window.unsentCount = 0
	require.Empty(t, g.runOrdering(stepPeriod))
	require.Equal(t, []paymentID{{1, 0}, {2, 0}, {4, 0}, {1, 1}}, g.takeQueuedIDs())
}

func TestPaymentBehindAGapIsNotSentUntilTheOrderingEnds(t *testing.T) {
	g := newLimitedGateway()
	g.admission.extendShedding(g.now)
	g.submitIDs(paymentID{1, minNonceWindow}, paymentID{2, 0})
	require.Empty(t, g.runOrdering(limitDuration/2))
	require.Equal(t, []paymentID{{2, 0}}, g.takeQueuedIDs())

	require.Empty(t, g.runOrdering(limitDuration/2))
	require.Equal(t, []paymentID{{1, minNonceWindow}}, g.takeQueuedIDs())
	g.submitIDs(paymentID{3, 9})
	require.Equal(t, []paymentID{{3, 9}}, g.takeQueuedIDs())
}

func TestGapsAloneKeepTheOrderingForGapDurationAtMost(t *testing.T) {
	g := newLimitedGateway()
	g.admission.extendShedding(g.now)
	for end := g.now + gapDuration + limitDuration; g.now < end; g.runOrdering(limitDuration / 2) {
		require.Empty(t, g.takeQueuedIDs())
		for sender := range minOrderedCount {
			g.submitIDs(paymentID{byte(sender), 9})
		}
	}
	require.NotEmpty(t, g.takeQueuedIDs())
}

func TestBlockedPaymentsOfASenderAreRefusedTogether(t *testing.T) {
	g := newLimitedGateway()
	g.admission.extendShedding(g.now)
	g.admission.orderedUntil = g.now + time.Minute
	g.tracker.gapsUntil = 0
	g.submitIDs(paymentID{1, 5})
	require.Empty(t, g.runOrdering(maxBlockedTime/2))
	g.submitIDs(paymentID{1, 6})
	require.Empty(t, g.runOrdering(maxBlockedTime/2-stepPeriod))
	require.Len(t, g.runOrdering(3*stepPeriod), 2)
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
	require.Empty(t, g.runOrdering(2*stepPeriod))
	returnPayment()
	require.ErrorIs(t, g.runOrdering(stepPeriod)[id], chainview.ErrUnavailable)
}

func TestLackOfFundsIsNoVerdictOnAReorderedPayment(t *testing.T) {
	for _, isOrdered := range []bool{false, true} {
		g, id := newLimitedGateway(), paymentID{1, 0}
		if isOrdered {
			g.admission.extendOrdering(g.now)
		}
		g.submitIDs(id)
		g.runOrdering(2 * stepPeriod)
		g.takeQueuedIDs()
		refusal := g.newUnavailableRefusal(id)
		refusal.Code = wire.RefusalInsufficientFunds
		g.tracker.handleRefusal(g.now, &refusal)
		g.tracker.resolveRefusals(g.now)
		_, isVerdict := errors.AsType[*chainview.InvalidPaymentError](g.runOrdering(stepPeriod)[id])
		require.Equal(t, !isOrdered, isVerdict)
	}
}

func TestRefusalIsNotHiddenByTheOtherCallsOfItsResponse(t *testing.T) {
	g := newLimitedGateway()
	parked, refused, held := paymentID{1, 1}, paymentID{2, 0}, paymentID{3, 9}
	sent, other := paymentID{4, 0}, paymentID{5, 1}
	g.admission.extendShedding(g.now)
	g.Submit(g.now, newOrderedSubmission(parked, 0), newOrderedSubmission(refused, 0), newOrderedSubmission(held, 0),
		newOrderedSubmission(sent, 0), newOrderedSubmission(other, 1))
	g.runOrdering(2 * stepPeriod)
	require.ElementsMatch(t, []paymentID{parked, refused, sent, other}, g.takeQueuedIDs())
	g.HandleMessage(g.now, modelLeader, &wire.Refusals{
		Refusals: []wire.Refusal{g.newUnavailableRefusal(refused)},
		Parked:   []wire.ParkedPayment{{Hash: common.Hash{1, 1}}, {Hash: common.Hash{5, 1}}},
	})
	g.tracker.resolveRefusals(g.now)
	require.Len(t, g.runOrdering(maxHiddenRefusalTime-stepPeriod), 1)
	expected := map[paymentID]error{parked: chainview.ErrOutcomeUnknown, held: chainview.ErrOverloaded}
	require.Equal(t, expected, g.runOrdering(3*stepPeriod))
}

func TestHighestNoncesAreRefusedIfTheRecoveriesFallBehind(t *testing.T) {
	g := newLimitedGateway()
	inbox := g.environment.(*leaderInbox)
	g.admission.extendShedding(g.now)
	g.submitIDs(paymentID{0, 0})
	g.advance(stepPeriod)
	for index := range 2*maxRecoveryCount + 256 {
		g.submitIDs(paymentID{byte(1 + index>>8), byte(index)})
	}
	g.advance(maxRecoveryWait)
	require.Len(t, inbox.checks, 1)
	g.HandleSenders(g.now, inbox.checks)
	g.advance(stepPeriod)
	require.Len(t, inbox.checks, maxRecoveryCount)
	completions := g.TakeCompletions()
	require.Len(t, completions, maxRecoveryCount+256)
	for _, completion := range completions {
		require.GreaterOrEqual(t, completion.Submission.Payment.Nonce, uint64(maxRecoveryCount/17), "17 senders")
	}
}

// queueFixture is one sender's queue, whose nonce in the view is nextNonce, or unknown if that is nil.
type queueFixture struct {
	senderQueues
	now       monotime.Time
	nextNonce *uint64
}

func (f *queueFixture) addNonces(nonces ...uint64) (isTaken bool) {
	for _, nonce := range nonces {
		isTaken = f.add(f.now, common.Address{}, &payment{Payment: &chain.Payment{Nonce: nonce}})
	}
	return isTaken
}

func (f *queueFixture) listReadyNonces() (nonces []uint64) {
	f.refresh(f.now, 0, func(common.Address) (uint64, bool) {
		if f.nextNonce == nil {
			return 0, false
		}
		return *f.nextNonce, true
	})
	f.visitByDistance(func(p *payment) bool {
		nonces = append(nonces, p.Nonce)
		return true
	})
	return nonces
}

func newQueueFixture(nextNonce *uint64) *queueFixture {
	return &queueFixture{senderQueues{byOwner: map[common.Address]*senderQueue{}}, monotime.Origin, nextNonce}
}

func TestNonceWindowFollowsTheSendersAdvance(t *testing.T) {
	f := newQueueFixture(new(uint64(10)))
	f.addNonces(listNonces(20, 40)...)
	require.Empty(t, f.listReadyNonces())
	f.addNonces(19, 17, 18, 16, 11, 3)
	require.Equal(t, []uint64{3, 11}, f.listReadyNonces())

	*f.nextNonce = 16
	require.Equal(t, append([]uint64{3, 11}, listNonces(16, 16+6+minNonceWindow)...), f.listReadyNonces())
	for range 2 {
		f.now += advancePeriod
		f.listReadyNonces()
	}
	require.Equal(t, []uint64{3, 11, 16, 17}, f.listReadyNonces(), "the sender has stalled")
}

func TestSuccessorsOfARefusedNonceAreRefusedIfTheNextNonceIsUnknown(t *testing.T) {
	f := newQueueFixture(nil)
	f.addNonces(70, 71, 1<<64-1)
	require.Equal(t, []uint64{70, 71, 1<<64 - 1}, f.listReadyNonces())
	refuseFrom := func(index int) { f.queues[0].removeSuffix(f.now, index, func(monotime.Time, *payment) {}) }
	refuseFrom(1)
	require.False(t, f.addNonces(72))
	require.True(t, f.addNonces(71, 72), "the refused nonce has returned")

	f.listReadyNonces()
	refuseFrom(0)
	f.now += successorWindow
	require.Empty(t, f.listReadyNonces())
	require.Empty(t, f.byOwner)
}
