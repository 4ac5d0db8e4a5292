package gateway

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// lossSigns are the events that suggest the loss of a payment sent through producer 1, and that an overload causes too.
var lossSigns = map[string]func(monotime.Time, *Machine, *payment){
	"a slow route": func(now monotime.Time, m *Machine, p *payment) { m.router.resendPayments(now, p.checker) },
	"a shed copy": func(now monotime.Time, m *Machine, p *payment) {
		if p.refusedAt <= p.changedAt {
			p.unansweredCount++
			m.tracker.handleRefusal(p.changedAt+1, &wire.Refusal{Hash: p.Hash, AttemptID: p.getAttemptID(), Code: wire.RefusalUnavailable})
		}
		m.tracker.runTimers(now, p)
	},
	"a silent relay": func(now monotime.Time, m *Machine, p *payment) {
		m.upstream.producers[1].reportedAt = 0
		m.tracker.runTimers(now, p)
	},
	"a relay that is silent while the leader answers": func(now monotime.Time, m *Machine, _ *payment) {
		m.upstream.producers[1].reportedAt = 0
		m.handleLiveAnswer(now)
	},
}

// sendThroughFollower gives a payment to m, and records that it went to leader 0 through producer 1.
func sendThroughFollower(now monotime.Time, m *Machine, hash common.Hash) *payment {
	if m.tracker.byHash[hash] == nil {
		submission := &chainview.Submission{Payment: &chain.Payment{Raw: []byte{1}, Hash: hash}, Timeout: time.Minute}
		m.tracker.addCall(nil, waiter{Submission: submission, startedAt: now, timeout: submission.Timeout}, stageQueued)
		m.tracker.byHash[hash].forwardedAt = now
	}
	p := m.tracker.byHash[hash]
	p.unansweredCount, p.nextHop, p.checker = p.unansweredCount+1, 1, wire.Producer(1)
	m.tracker.setStage(now, p, stageSent)
	return p
}

func reportParked(now monotime.Time, m *Machine, leader uint8, hash common.Hash) {
	m.HandleMessage(now, getClientAddress(wire.Producer(leader)), &wire.Refusals{Leader: leader, Parked: []wire.ParkedPayment{{Hash: hash}}})
}

func TestOverloadResendsNoPaymentThatIsReportedAsParked(t *testing.T) {
	const reportedAt = monotime.Origin + 100*time.Millisecond
	for name, applySign := range lossSigns {
		machine := newProbedMachine([3]bool{})
		p := sendThroughFollower(monotime.Origin, machine, common.Hash{1})
		reportParked(reportedAt, machine, 0, p.Hash)
		applySign(reportedAt+parkingReportLifetime-1, machine, p)
		require.Equal(t, stageSent, p.stage, name)
		machine.tracker.runTimers(reportedAt+parkingReportLifetime, p)
		require.Equal(t, stageQueued, p.stage, "%s, after the reports have ended", name)
	}
}

// An earlier copy is unanswered, so the eviction is no verdict.
func TestEvictedPaymentIsSentAgainWithTheBackoffOfAShedCopy(t *testing.T) {
	machine := newProbedMachine([3]bool{})
	sendThroughFollower(monotime.Origin, machine, common.Hash{1})
	p := sendThroughFollower(monotime.Origin, machine, common.Hash{1})
	machine.tracker.overloadedUntil = monotime.Origin + time.Minute
	reportParked(monotime.Origin, machine, 0, p.Hash)
	machine.tracker.handleRefusal(monotime.Origin+1, &wire.Refusal{Hash: p.Hash, AttemptID: p.getAttemptID(), Code: wire.RefusalUnavailable, IsEviction: true})
	machine.tracker.runTimers(monotime.Origin+minSuspicionBackoff-1, p)
	require.Equal(t, stageSent, p.stage)
	machine.tracker.runTimers(monotime.Origin+minSuspicionBackoff, p)
	require.Equal(t, stageQueued, p.stage)
}

func TestCopiesOfAPaymentThatMayBeLostBackOff(t *testing.T) {
	const stepDuration = 500 * time.Millisecond
	for name, applySign := range lossSigns {
		machine := newProbedMachine([3]bool{})
		p := sendThroughFollower(monotime.Origin, machine, common.Hash{1})
		var copyTimes []time.Duration
		for elapsed := stepDuration; elapsed <= 6*time.Second; elapsed += stepDuration {
			if applySign(monotime.Origin+elapsed, machine, p); p.stage == stageQueued {
				copyTimes = append(copyTimes, elapsed)
				sendThroughFollower(monotime.Origin+elapsed, machine, p.Hash)
			}
		}
		require.Equal(t, []time.Duration{stepDuration, 3 * stepDuration, 7 * stepDuration, 11 * stepDuration}, copyTimes, name)
	}
}

func TestOverloadDelaysTheFirstCopyOfAFailedRoute(t *testing.T) {
	for _, isOverloaded := range []bool{false, true} {
		machine, now := newProbedMachine([3]bool{0: isOverloaded}), monotime.Origin
		p := sendThroughFollower(now, machine, common.Hash{1})
		machine.Submit(now, newGroup(0, 0)...)
		machine.router.resendPayments(now, p.checker)
		require.Equal(t, isOverloaded, p.stage == stageSent)
		machine.upstream.producers[1].reportedAt = now + minSuspicionBackoff
		machine.tracker.runTimers(now+minSuspicionBackoff, p)
		require.Equal(t, stageQueued, p.stage)
	}
}

func TestParkedPaymentIsSentAgainOnlyWhenItsLeaderIsLost(t *testing.T) {
	for name, test := range map[string]struct {
		applyEvent    func(*Machine)
		expectedStage stage
	}{
		"the first leader takes over again": {func(m *Machine) { m.handleTakeover(0, false) }, stageQueued},
		"its leader loses a forwarding":     {func(m *Machine) { m.handleForwardingLoss(2) }, stageQueued},
		"its leader starts a new epoch":     {func(m *Machine) { m.handleTakeover(2, false) }, stageSent},
		"its former relay restarts":         {func(m *Machine) { m.handleForwardingLoss(1) }, stageSent},
	} {
		machine := newProbedMachine([3]bool{})
		p := sendThroughFollower(monotime.Origin, machine, common.Hash{1})
		reportParked(monotime.Origin, machine, 2, p.Hash)
		test.applyEvent(machine)
		require.Equal(t, test.expectedStage, p.stage, name)
	}
}

func TestParkedPaymentsAreNoHeavyLoad(t *testing.T) {
	machine, now := newProbedMachine([3]bool{}), monotime.Origin
	var sent []*payment
	for index := range spreadInFlightCount {
		sent = append(sent, sendThroughFollower(now, machine, common.Hash{byte(index), byte(index >> 8)}))
	}
	require.True(t, machine.router.activateRoutes(now, 1, 1))
	reportParked(now, machine, 1, sent[0].Hash)
	require.False(t, machine.router.activateRoutes(now, 1, 1))
	machine.tracker.setStage(now, sent[0], stageDone)
	require.Zero(t, machine.tracker.parkedCounts)
}
