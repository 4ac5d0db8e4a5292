package gateway

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/gateway/replica"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/membership"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

// The tests of this file run the parts without a Machine.

// eventRecorder is an upstreamOwner that records the events after which payments are sent again.
type eventRecorder struct{ events []string }

// freshnessBound is that of the default genesis.
const freshnessBound = 250 * time.Millisecond

func (r *eventRecorder) handleForwardingLoss(producer uint8) {
	r.events = append(r.events, fmt.Sprintf("loss at %d", producer))
}

func (r *eventRecorder) handleTakeover(leader uint8, isRestart bool) {
	r.events = append(r.events, fmt.Sprintf("takeover by %d, restart %t", leader, isRestart))
}
func (r *eventRecorder) handleDelegationStart()                             { r.events = append(r.events, "delegation") }
func (*eventRecorder) handleLiveAnswer(monotime.Time)                       {}
func (*eventRecorder) handleSoloSeal(monotime.Time)                         {}
func (*eventRecorder) handleEcho(monotime.Time, wire.NodeID, monotime.Time) {}
func (*eventRecorder) isIdle() bool                                         { return false }
func (*eventRecorder) hasUnansweredPayments(uint8) bool                     { return false }

func newTestUpstream() (*upstream, *eventRecorder, *leaderInbox) {
	network, recorder, inbox := chainfixture.NewNetwork(1), new(eventRecorder), new(leaderInbox)
	return newUpstream(&localNode{
		genesis: network.Genesis, id: wire.Gateway(0), environment: inbox, logger: slog.New(slog.DiscardHandler),
		replica: replica.New(network.CloneAccounts(), network.Genesis.BuildSeal(), replica.DefaultLimits, nil),
	}, recorder), recorder, inbox
}

func deliverReport(u *upstream, now monotime.Time, report wire.ProducerReport) {
	report.Nonce = uint64(now)
	u.handleProducerReport(now, getClientAddress(wire.Producer(report.Producer)), &report)
	u.applyProofs(now)
}

func buildLeaderReport(u *upstream, leader uint8, incarnation, takeover uint64) wire.ProducerReport {
	final := u.replica.View().Final.Position()
	return wire.ProducerReport{Producer: leader, Leader: leader, Incarnation: incarnation, Confirmed: true, Heartbeat: &wire.Heartbeat{
		Producer: leader, Incarnation: incarnation, Takeover: takeover, Live: true, Preconfirming: true, Final: final, Sealed: final,
	}}
}

func TestUpstreamReachesAnUnreachableLeaderThroughItsFollower(t *testing.T) {
	u, _, _ := newTestUpstream()
	getPath := func(now monotime.Time) [2]uint8 {
		leader, nextHop := u.findRoutingLeader(now)
		return [2]uint8{leader, nextHop}
	}
	now := monotime.Origin
	deliverReport(u, now, buildLeaderReport(u, 0, 1, 1))
	require.Equal(t, [2]uint8{0, 0}, getPath(now))
	now += silenceTimeout
	require.Equal(t, [2]uint8{wire.NoProducer, wire.NoProducer}, getPath(now))
	deliverReport(u, now, wire.ProducerReport{Producer: 2, Leader: 0})
	require.Equal(t, [2]uint8{0, 2}, getPath(now))
}

func TestUpstreamReportsEachTakeoverAndRestartOnce(t *testing.T) {
	u, recorder, _ := newTestUpstream()
	for _, report := range []wire.ProducerReport{
		buildLeaderReport(u, 0, 1, 1), buildLeaderReport(u, 1, 1, 2), buildLeaderReport(u, 1, 2, 3), {Producer: 2, Delegating: true},
	} {
		deliverReport(u, monotime.Origin, report)
		deliverReport(u, monotime.Origin, report)
	}
	require.Equal(t, []string{
		"takeover by 0, restart false", "takeover by 1, restart false", "loss at 1", "takeover by 1, restart true", "delegation",
	}, recorder.events)
}

func TestUpstreamDatesAProofByItsProbe(t *testing.T) {
	u, _, _ := newTestUpstream()
	report, arrivedAt := buildLeaderReport(u, 0, 1, 1), monotime.Origin+freshnessBound/2
	report.Nonce = uint64(monotime.Origin)
	u.handleProducerReport(arrivedAt, getClientAddress(wire.Producer(0)), &report)
	u.applyProofs(arrivedAt)
	require.Equal(t, monotime.Origin+freshnessBound, u.getProofs().FinalUntil)
}

func TestStreamPrefersABrokerToAFollowerAndAFollowerToTheLeader(t *testing.T) {
	u, _, _ := newTestUpstream()
	s, now := &stream{localNode: u.localNode, upstream: u}, monotime.Origin
	deliverReport(u, now, buildLeaderReport(u, 1, 1, 1))
	s.selectSource(now)
	require.Equal(t, wire.Producer(1), s.source)

	deliverReport(u, now, wire.ProducerReport{Producer: 2, Leader: 1})
	s.selectSource(now)
	require.Equal(t, wire.Producer(2), s.source)

	for range brokerClosingRunLength {
		now += time.Millisecond
		for _, broker := range []uint8{2, 3, 4} {
			u.handleBrokerReport(now, getClientAddress(wire.Broker(broker)), &wire.BrokerReport{Nonce: uint64(now)})
		}
	}
	s.selectSource(now)
	require.Equal(t, wire.Broker(2), s.source)
}

func addTestCall(payments *tracker, identifier byte) *payment {
	content := &chain.Payment{Raw: []byte{identifier}, Hash: common.Hash{identifier}}
	submission := &chainview.Submission{Payment: content, Goal: chainview.GoalAccepted, Timeout: time.Second}
	call := waiter{Submission: submission, startedAt: monotime.Origin, timeout: submission.Timeout}
	payments.addCall(payments.byHash[content.Hash], call, stageQueued)
	return payments.byHash[content.Hash]
}

func TestTrackerCompletesEachCallOnceAndReleasesThePayment(t *testing.T) {
	u, _, _ := newTestUpstream()
	payments := newTracker(u.localNode, u)
	p := addTestCall(payments, 1)
	for payments.hasRoomForCall(p) {
		addTestCall(payments, 1)
	}
	for range 2 {
		payments.handleRefusal(monotime.Origin, &wire.Refusal{Hash: p.Hash, Code: wire.RefusalInvalid, Message: "invalid signature"})
		payments.step(monotime.Origin)
	}
	require.Len(t, payments.completions, maxWaiterCount)
	require.EqualError(t, payments.completions[0].Error, "invalid signature")
	require.Empty(t, payments.byHash)
	require.Zero(t, payments.outsideBytes)
}

func TestRouterHoldsPaymentsUntilALeaderIsReachableAndKeepsTheirOrder(t *testing.T) {
	u, _, inbox := newTestUpstream()
	r := &router{localNode: u.localNode, upstream: u, tracker: newTracker(u.localNode, u), routes: newRouteTable(u.genesis.Members(), nil)}
	first, second := addTestCall(r.tracker, 2), addTestCall(r.tracker, 1)
	r.sendQueued(monotime.Origin)
	require.Empty(t, inbox.messages)

	deliverReport(u, monotime.Origin, buildLeaderReport(u, 0, 1, 1))
	r.sendQueued(monotime.Origin)
	r.sendQueued(monotime.Origin)
	maxWait := monotime.ToMicroseconds(first.parkUntil - monotime.Origin)
	require.Equal(t, []wire.Message{&wire.Submit{Origin: u.id, Payments: []wire.Submission{
		{Raw: first.Raw, MaxWait: maxWait, NeedsAcceptance: true, AttemptID: first.getAttemptID()},
		{Raw: second.Raw, MaxWait: maxWait, NeedsAcceptance: true, AttemptID: second.getAttemptID()},
	}}}, inbox.messages)
}

func TestRouterAvoidsTheRouteOfALeaderThatWasLost(t *testing.T) {
	for name, test := range map[string]struct {
		silence  time.Duration
		isFailed bool
	}{"handover": {0, false}, "takeover": {silenceTimeout, true}} {
		u, _, _ := newTestUpstream()
		r, now := &router{localNode: u.localNode, upstream: u, tracker: newTracker(u.localNode, u), routes: newRouteTable(u.genesis.Members(), nil)}, monotime.Origin
		r.tracker.sentCounts[0], r.tracker.sentCounts[1] = spreadInFlightCount, spreadInFlightCount
		deliverReport(u, now, buildLeaderReport(u, 0, 1, 1))
		require.True(t, r.activateRoutes(now, 0, 0))
		r.routes.startRound(now)
		for checker := range uint8(membership.DefaultSize) {
			r.routes.observeAnswer(now, &wire.RouteProbe{Checker: wire.Producer(checker), Round: r.routes.round})
		}

		require.True(t, r.activateRoutes(now+test.silence, 1, 1))
		for range 10 {
			r.routes.chargePayments(r.routes.selectRoute(1), 1)
		}
		require.Equal(t, test.isFailed, r.routes.listStatuses()[0].PaymentCount == 0, name)
	}
}

func TestRefusalOfMergedCopiesAnswersAllOfThem(t *testing.T) {
	u, _, _ := newTestUpstream()
	payments := newTracker(u.localNode, u)
	p := addTestCall(payments, 1)
	p.unansweredCount, p.forwardedAt = 3, monotime.Origin
	payments.handleRefusal(monotime.Origin, &wire.Refusal{Hash: p.Hash, AttemptID: p.getAttemptID(), Code: wire.RefusalUnavailable, MergedCount: 2})
	payments.step(monotime.Origin)
	require.Len(t, payments.completions, 1)
	require.ErrorIs(t, payments.completions[0].Error, chainview.ErrUnavailable)
}

func TestDisplacedPaymentIsRequeuedAfterALateAnswerThatTheViewHolds(t *testing.T) {
	u, _, _ := newTestUpstream()
	payments, now := newTracker(u.localNode, u), monotime.Origin+time.Second
	p := addTestCall(payments, 1)
	payments.setStage(now, p, stageDisplaced)
	payments.displaced = []*payment{p}
	deliverLateReport := func(finalHeight uint64) {
		now += 100 * time.Millisecond
		report := buildLeaderReport(u, 0, 1, 1)
		report.Nonce, report.Heartbeat.Final.Block = uint64(now-2*freshnessBound), finalHeight
		u.handleProducerReport(now, getClientAddress(wire.Producer(0)), &report)
		u.applyProofs(now)
		payments.stepDisplaced(now)
	}
	deliverLateReport(1)
	require.Equal(t, stageDisplaced, p.stage, "the view lacks the final block of the answer")
	deliverLateReport(0)
	require.Equal(t, stageQueued, p.stage)
	require.False(t, u.getProofs().Evaluate(now).Provisional)
	require.False(t, u.isFollowingLeader(now+freshnessBound+1))
}
