package simulator

import (
	"fmt"
	"testing"
	"time"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/testing/knownbug"
)

// TestCertificateThatOnlyAGatewayGotOutlivesTheLeader loses the leader's last broadcasts, and all its heartbeats to producers.
func TestCertificateThatOnlyAGatewayGotOutlivesTheLeader(t *testing.T) {
	t.Parallel()
	for _, stoppedCount := range []int{1, 2} {
		t.Run(fmt.Sprintf("%d producers stopped", stoppedCount), func(t *testing.T) {
			s := newScenario(t, 1, nil)
			leader, survivor := s.findLeader(), s.findFollower()
			s.clients.avoided = s.producers
			s.addLinkFault("broadcasts lost", linkFault{from: leader.toSet(), to: s.gateways, lossPercent: 100, matches: func(message wire.Message) bool {
				heartbeat, isHeartbeat := message.(*wire.Heartbeat)
				return isHeartbeat && heartbeat.Signature != (chain.Signature{})
			}})
			s.addLinkFault("heartbeats lost", linkFault{from: leader.toSet(), to: s.producers, lossPercent: 100, matches: func(message wire.Message) bool {
				_, isHeartbeat := message.(*wire.Heartbeat)
				_, isReport := message.(*wire.ProducerReport)
				return isHeartbeat || isReport
			}})
			s.advance(60 * millisecond)
			s.clients.isStopped = true
			stopped := leader.toSet()
			if stoppedCount == 2 {
				stopped = s.producers &^ survivor.toSet()
			}
			s.applyToEach(stopped, (*node).stop)
			block := s.history.getFinalHeight() + 1
			getCertifiedCount := func(nodes nodeSet) (count uint32) {
				for n := range s.iterate(nodes) {
					count = max(count, n.follower.machine.Replica().GetCertificates(block).GetAttachedCount())
				}
				return count
			}
			expected := getCertifiedCount(s.gateways)
			if getCertifiedCount(survivor.toSet()) >= expected {
				t.Fatalf("the survivor has the certificate of %d payments already", expected)
			}
			// A new leader gets no acks, so it cannot certify the block again.
			s.cut(s.gateways, s.brokers, false)
			s.waitUntil("the survivor holds the certificate", time.Second, func() bool { return getCertifiedCount(survivor.toSet()) >= expected })
		})
	}
}

// A power loss of all nodes keeps only what a node has passed to its archive.
func TestCertificateIsArchivedBeforeItsBlockIsFinal(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, nil)
	s.waitForPreconfirmation(100 * millisecond)
	s.advance(100 * millisecond)
	openBlock := s.history.getFinalHeight() + 1
	knownbug.ExpectFailure(t, "loss-15", func() error {
		for n := range s.iterate(s.producers) {
			if !n.follower.proofs.archived[openBlock].IsEmpty() {
				return nil
			}
		}
		return fmt.Errorf("no producer has archived a certificate of block %d, 100 ms after a preconfirmation in it", openBlock)
	})
}
