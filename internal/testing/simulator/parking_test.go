package simulator

import (
	"testing"
	"time"

	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// Each copy from a gateway costs a signature check, and a sender can keep thousands of payments parked at no cost.
func TestParkedPaymentIsSentOnce(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, nil)
	gateway, transfers := s.drawNode(s.gateways), s.newTransfers(s.newFundedWallet(), 16, 0)
	copyCount := 0
	s.addLinkFault("count copies", linkFault{from: gateway.toSet(), to: s.producers, matches: func(message wire.Message) bool {
		if submit, isSubmit := message.(*wire.Submit); isSubmit {
			for _, submission := range submit.Payments {
				if string(submission.Raw) == string(transfers[1].Raw) {
					copyCount++
				}
			}
		}
		return false
	}})
	for _, p := range transfers[1:] {
		s.submit(gateway, chainview.GoalConfirmed, 30*time.Second, p)
		s.advance(time.Second)
	}
	s.submit(gateway, chainview.GoalConfirmed, time.Second, transfers[0])
	s.advance(2 * time.Second)
	if s.requireAllFinal(transfers); copyCount != 1 {
		t.Errorf("the gateway sent %d copies of a payment that was parked for 15 s, expected 1", copyCount)
	}
}

// The leader retains a long queue whose gap narrows. No payment of it may execute after all its calls were refused.
func TestRetainedQueueSurvivesHandoversAndKills(t *testing.T) {
	t.Parallel()
	const gapLength, queueLength = 6, 24
	for seed := range uint64(8) {
		s := newScenario(t, seed, func(parameters *settings) { parameters.hasLightGateways = seed%2 == 1 })
		transfers, leader := s.newTransfers(s.newFundedWallet(), gapLength+queueLength, 0), s.findLeader()
		// The retention must begin before the next handover, because a successor has not seen the sender advance.
		s.waitUntil("a handover", 5*time.Second, func() bool { return s.findLeader() != leader })
		s.advance(s.drawDuration(1500*millisecond, 2500*millisecond))
		// The clients then resend nothing, so that only a retention can execute the queue.
		s.clients.isStopped = true
		for _, p := range transfers[gapLength:] {
			s.submit(s.drawNode(s.gateways), chainview.GoalConfirmed, time.Second, p)
		}
		faultIndex, restart := 1+s.random.IntN(gapLength-1), func() {}
		for index, p := range transfers[:gapLength] {
			s.advance(s.drawDuration(100*millisecond, 700*millisecond))
			if index == faultIndex && seed%4 >= 2 {
				restart = drawElement(s.random, s.findLeader(), s.drawNode(s.gateways)).stop()
			}
			s.submit(s.drawNode(s.gateways), chainview.GoalConfirmed, 5*time.Second, p)
			resent := drawElement(s.random, transfers[gapLength:]...)
			s.submit(s.drawNode(s.gateways), chainview.GoalConfirmed, 5*time.Second, resent)
		}
		restart()
		s.advance(3 * time.Second)
		if seed%4 < 2 {
			s.requireAllFinal(transfers)
		}
		s.clients.isStopped = false
		s.end()
	}
}
