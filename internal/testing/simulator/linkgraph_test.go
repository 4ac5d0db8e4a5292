package simulator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// decodeLinkGraph returns the undirected graph that has a link for each bit of linkMask.
func (c *cluster) decodeLinkGraph(linkMask int) (graph linkGraph) {
	for first := range c.iterate(c.producers) {
		for _, second := range c.nodes[:first.index] {
			if linkMask&1 != 0 {
				graph[first.index] |= second.toSet()
				graph[second.index] |= first.toSet()
			}
			linkMask >>= 1
		}
	}
	return graph
}

func newLinkGraphScenario(t *testing.T, seed uint64, leaderPriorities []uint64) scenario {
	return newScenario(t, seed, func(parameters *settings) {
		parameters.producerCount, parameters.gatewayCount, parameters.leaderPriorities = 5, 2, leaderPriorities
		parameters.turnLength, parameters.paymentPeriod = 1, 100*millisecond
		parameters.allowsVoids, parameters.allowsWithdrawnBlocks = true, true
	})
}

func TestFinalityInEveryGraphInWhichAProducerReachesAQuorum(t *testing.T) {
	t.Parallel()
	const graphCount = 1 << 10
	stride := 1
	if testing.Short() {
		stride = 37
	}
	for linkMask := 0; linkMask < graphCount; linkMask += stride {
		t.Run(fmt.Sprint(linkMask), func(t *testing.T) {
			t.Parallel()
			var leaderPriorities []uint64
			if linkMask%3 == 0 {
				leaderPriorities = []uint64{2, 1, 1, 0, 0}
			}
			s := newLinkGraphScenario(t, uint64(linkMask), leaderPriorities)
			graph := s.decodeLinkGraph(linkMask)
			if s.hasQuorumCenter(&graph) {
				s.applyLinkGraph(&graph)
				s.requireSteadyFinality()
				s.requireNoViolation()
			}
		})
	}
}

// The first producer leads a solo epoch, and keeps a link only to the one that reaches a quorum.
func TestQuorumFormsBesideASoloLeaderThatReachesNone(t *testing.T) {
	t.Parallel()
	s := newLinkGraphScenario(t, 1, nil)
	first, center, third := s.nodes[0], s.nodes[1], s.nodes[2]
	s.applyToEach(s.nodes[3].toSet()|s.nodes[4].toSet(), (*node).stop)
	s.cut(first.toSet(), third.toSet(), false)
	resumeThird := third.pause()
	resume := center.pause()
	s.advance(2 * time.Second)
	resume()
	s.advance(time.Second)
	resumeThird()
	s.requireSteadyFinality()
	s.requireNoViolation()
}

// The links form a cycle of four, and two candidates that share both voters propose at the same time.
func TestCandidatesWithoutALinkDoNotOutbidEachOtherForEver(t *testing.T) {
	t.Parallel()
	const linkMask = 432
	s := newLinkGraphScenario(t, linkMask, []uint64{2, 1, 1, 0, 0})
	graph := s.decodeLinkGraph(linkMask)
	s.applyLinkGraph(&graph)
	s.requireSteadyFinality()
	s.requireNoViolation()
}

func TestLeaderDoesNotHandOverToAProducerThatReachesNoQuorum(t *testing.T) {
	t.Parallel()
	s := newLinkGraphScenario(t, 1, []uint64{2, 1, 0, 0, 0})
	preferred, lastPeer := s.nodes[0], s.nodes[1]
	s.cut(preferred.toSet(), s.producers&^preferred.toSet()&^lastPeer.toSet(), false)
	s.requireSteadyFinality()
	s.requireNoViolation()
}

// The gateway reaches only a follower that has no link to the leader.
func TestGatewayTwoHopsFromTheLeaderPreconfirms(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, func(parameters *settings) { parameters.turnLength = 1000 })
	leader, _, distant := s.listByRole()
	gateway := s.drawNode(s.gateways)
	healProducers := s.cut(leader.toSet(), distant.toSet(), false)
	healGateway := s.cut(gateway.toSet(), s.producers&^distant.toSet(), false)
	s.advance(time.Second)
	since := s.now
	s.advance(4 * time.Second)
	s.requireP99(gateway.toSet(), since, since+3*time.Second, 100*millisecond)
	healProducers()
	healGateway()
	s.end()
}

// The gateway's link to the relay next to the leader works only toward the gateway, so both routes reach it.
func TestRefusalOverTwoHopsArrivesOnce(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, func(parameters *settings) { parameters.turnLength = 1000 })
	leader, relay, distant := s.listByRole()
	gateway, transfers := s.drawNode(s.gateways), s.newTransfers(s.newFundedWallet(), 2, 0)
	s.cut(leader.toSet(), distant.toSet()|gateway.toSet(), false)
	s.addLinkFault("one-way cut", linkFault{from: gateway.toSet(), to: relay.toSet(), lossPercent: 100})
	s.advance(time.Second)
	refusalCount := 0
	s.network.observeMessage = func(_ *node, to wire.Address, message wire.Message) {
		refusals, isRefusals := message.(*wire.Refusals)
		if isRefusals && to.Node == gateway.id && slices.ContainsFunc(refusals.Refusals, func(refusal wire.Refusal) bool {
			return refusal.Hash == transfers[1].Hash
		}) {
			refusalCount++
		}
	}
	s.submit(gateway, chainview.GoalConfirmed, 100*millisecond, transfers[1])
	s.advance(300 * millisecond)
	require.Equal(t, 1, refusalCount)
}
