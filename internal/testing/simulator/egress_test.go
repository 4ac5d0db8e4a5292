package simulator

import (
	"fmt"
	"testing"
	"time"

	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// egressRatios holds the bytes that a leader sent on each lane, per byte of its new entries.
type egressRatios struct{ peer, log, client float64 }

func (r egressRatios) getTotal() float64 { return r.peer + r.log + r.client }

func (r egressRatios) String() string {
	return fmt.Sprintf("%.2f (peer lane %.2f, log lane %.2f, client lane %.2f)", r.getTotal(), r.peer, r.log, r.client)
}

// measureEgress submits 6 MB/s of payments for duration, and counts what leader sends to other nodes while it leads.
func (s scenario) measureEgress(leader *node, duration time.Duration) egressRatios {
	s.t.Helper()
	const memoBytes, paymentPeriod = 24_000, 4 * millisecond
	var laneBytes [wire.LaneClient + 1]float64
	var entryBytes float64
	var newestSequence uint64
	s.network.observeMessage = func(sender *node, to wire.Address, message wire.Message) {
		if sender != leader || to.Node == leader.id || s.cluster.findLeader() != leader {
			return
		}
		byteCount := float64(wire.EstimateBytes(message))
		laneBytes[to.Lane] += byteCount
		if appended, isAppend := message.(*wire.Append); isAppend && appended.Entry.Sequence > newestSequence {
			newestSequence = appended.Entry.Sequence
			entryBytes += byteCount
		}
	}
	for until := s.now + duration; s.now < until; s.advance(paymentPeriod) {
		s.submitAnywhere(s.newTransfer(drawElement(s.random, s.clients.wallets...), memoBytes))
	}
	s.network.observeMessage = nil
	if entryBytes < 10*memoBytes {
		s.t.Fatalf("%.0f bytes of new entries in %s, expected at least %d", entryBytes, duration, 10*memoBytes)
	}
	return egressRatios{
		peer:   laneBytes[wire.LanePeer] / entryBytes,
		log:    laneBytes[wire.LaneLog] / entryBytes,
		client: laneBytes[wire.LaneClient] / entryBytes,
	}
}

// A queue on the leader's outgoing links delays messages and loses none. Every additional copy lengthens that queue.
func TestQueueingDelayDoesNotMultiplyLeaderEgress(t *testing.T) {
	t.Parallel()
	const maxGrowthFactor = 1.5
	for _, testCase := range []struct {
		name          string
		delay         time.Duration
		includesPeers bool
	}{
		{"all links above the stall timeout", 120 * millisecond, true},
		{"gateway links above the stall timeout", 120 * millisecond, false},
		{"gateway links above the freshness bound", 300 * millisecond, false},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			t.Parallel()
			s := newScenario(t, 1, func(parameters *settings) {
				parameters.gatewayCount = 12
				parameters.turnLength = 16
				parameters.paymentPeriod = 50 * millisecond
			})
			leader, receivers := s.findLeader(), s.gateways
			if testCase.includesPeers {
				receivers |= s.producers
			}
			baseline := s.measureEgress(leader, time.Second)
			s.addLinkFault("delay", linkFault{from: leader.toSet(), to: receivers, delay: testCase.delay})
			delayed := s.measureEgress(leader, time.Second)
			if delayed.getTotal() > maxGrowthFactor*baseline.getTotal() {
				t.Errorf("delay %s: %s bytes sent per entry byte, expected at most %.1f times %s",
					testCase.delay, delayed, maxGrowthFactor, baseline)
			}
		})
	}
}
