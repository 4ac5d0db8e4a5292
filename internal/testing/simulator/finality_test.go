package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/broker"
	"github.com/zamora-pay/zanzibar/internal/producer"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

func (s scenario) summarizeFinalBlock(number uint64) chain.BlockSummary {
	return chain.SummarizeBlock(s.history.blocks[number].SealEntry())
}

// requireGatewaysCertify checks that each gateway has the finality certificate of every block from first on.
func (s scenario) requireGatewaysCertify(first uint64) {
	s.t.Helper()
	s.advanceToSeal(500 * millisecond)
	for n := range s.iterate(s.gateways) {
		for number := first; number <= s.history.getFinalHeight(); number++ {
			certificate, _ := n.follower.machine.Replica().Tree().GetFinalityCertificate(number)
			require.Equal(s.t, s.summarizeFinalBlock(number), certificate.Block, "%s", n)
		}
	}
}

func TestEveryBroadcastHasTheCertificateOfItsFinalBlock(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, allowVoids)
	broadcastCount := 0
	s.addLinkFault("observer", linkFault{from: s.producers, to: s.gateways, matches: func(message wire.Message) bool {
		if heartbeat, isHeartbeat := message.(*wire.Heartbeat); isHeartbeat && len(heartbeat.BrokerClocks) > 0 {
			broadcastCount++
			certificates := heartbeat.FinalityCertificates
			if len(certificates) == 0 || certificates[len(certificates)-1].Block.Number != heartbeat.Final.Block {
				s.fail(CheckProof, "a heartbeat calls %s final with the certificates %v", heartbeat.Final, certificates)
			}
		}
		return false
	}})
	s.advance(10 * time.Second)
	startLeader := s.findLeader().stop()
	s.advance(3 * time.Second)
	startLeader()
	s.advance(2 * time.Second)

	// The blocks of a solo chain become final together.
	startFollowers := s.applyToEach(s.producers&^s.findLeader().toSet(), (*node).stop)
	s.advance(8 * time.Second)
	startFollowers()
	s.advance(2 * time.Second)
	s.requireGatewaysCertify(1)
	require.NotZero(t, broadcastCount)
	s.end()
}

func TestGatewayGetsTheCertificatesOfTheBlocksThatItFetchesFromTheLog(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, func(parameters *settings) { parameters.paymentPeriod = 100 * millisecond })
	behind := s.drawSubset(s.gateways, 1)
	healLog := s.cut(behind, s.brokers, false)
	s.cut(behind, s.producers, false)
	s.advance(4 * time.Second)
	healLog()
	s.requireGatewaysCertify(1)
}

// The survivor has been down, and reads the final blocks from the log once both peers have stopped.
func TestLastProducerHoldsAPeerSignatureOfEachBlockFromTheLog(t *testing.T) {
	t.Parallel()
	for name, source := range map[string]wire.Role{"brokers": wire.RoleBroker, "gateways": wire.RoleGateway} {
		s := newScenario(t, 1, func(parameters *settings) {
			parameters.paymentPeriod, parameters.allowsVoids = 100*millisecond, true
		})
		survivor, first := s.findFollower(), s.history.getFinalHeight()+1
		survivor.crash()
		s.advance(3 * time.Second)
		s.applyToEach(s.producers, (*node).stop)
		if source == wire.RoleGateway {
			s.applyToEach(s.brokers, (*node).stop)
		}
		survivor.start()
		s.advance(3 * time.Second)
		require.Equal(t, s.history.getFinalHeight(), survivor.follower.getFinalHeight(), name)
		for number := first; number <= s.history.getFinalHeight(); number++ {
			require.True(t, survivor.sealer.votedBlocks[s.summarizeFinalBlock(number)], "%s: block %d", name, number)
		}
	}
}

func TestDisksHoldTheNewestFinalityCertificate(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, allowVoids)
	s.advance(3 * time.Second)
	s.applyToEach(s.producers|s.brokers|s.gateways, (*node).stop)
	final := s.summarizeFinalBlock(s.history.getFinalHeight())
	for n := range s.iterate(s.brokers) {
		state, err := broker.DecodeState(n.disk.state)
		require.NoError(t, err)
		require.Equal(t, final, state.Finality.Block, "%s", n)
	}
	for n := range s.iterate(s.producers) {
		certificates, err := (&producer.Stored{State: n.disk.state}).ListFinalityCertificates()
		require.NoError(t, err)
		require.Equal(t, final, certificates[len(certificates)-1].Block, "%s", n)
		n.start()
		require.True(t, n.sealer.votedBlocks[final], "%s must pass the certificate to its archive", n)
		n.crash()
	}
}

// The peer may stop again just as the chain becomes final.
func TestProducerHoldsAPeerSignatureOfEachBlockOfALongSoloChain(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, func(parameters *settings) {
		parameters.paymentPeriod, parameters.allowsVoids = 2*time.Second, true
	})
	leader, second, third := s.listByRole()
	startSecond, startThird := second.stop(), third.stop()
	s.advance((wire.MaxFinalityVoteCount + 20) * time.Second)
	first := s.history.getFinalHeight() + 1
	startSecond()
	for _, n := range []*node{leader, second} {
		for deadline := s.now + 20*time.Second; n.follower.getFinalHeight() < first; s.runFor(100 * time.Microsecond) {
			require.Less(t, s.now, deadline, "%s shows no solo block as final", n)
		}
		for number := first; number <= n.follower.getFinalHeight(); number++ {
			require.True(t, n.sealer.votedBlocks[s.summarizeFinalBlock(number)], "%s: block %d", n, number)
		}
	}
	require.Greater(t, s.history.getFinalHeight(), first+wire.MaxFinalityVoteCount)
	startThird()
	s.end()
}
