package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/producer/rotation"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

func TestRandomSeedsWithLightGateways(t *testing.T) {
	runSeedRange(t, FirstLightGatewaySeed, 300)
	runSeedRange(t, FirstLightGatewaySeed+FirstPaymentTypesSeed, 40)
	for _, first := range []uint64{FirstChangeSeed, FirstActivationSeed, FirstRecoverySeed, FirstFiveProducerSeed} {
		runSeedRange(t, FirstLightGatewaySeed+first, 4)
	}
}

func TestLightGatewayGetsOnlyItsOwnPaymentsAndHandsOffRepeats(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, func(parameters *settings) { parameters.hasLightGateways = true })
	s.advance(time.Second)
	full, light := s.getNode(wire.NodeID{Role: wire.RoleGateway}), s.getNode(wire.NodeID{Role: wire.RoleGateway, Index: 1})
	s.clients.isStopped = true
	s.advanceToSeal(50 * millisecond)
	own, foreign := s.newTransfer(s.clients.wallets[0], 0), s.newTransfer(s.clients.wallets[1], 0)
	s.submit(light, chainview.GoalConfirmed, time.Second, own)
	s.submit(full, chainview.GoalConfirmed, time.Second, foreign)
	s.advance(50 * millisecond)
	require.Equal(t, chainview.StatusPreconfirmed, own.calls[0].record.Status)
	require.False(t, own.calls[0].record.IsRepeat)
	sequenced, _ := full.follower.machine.Replica().GetPayment(own.Hash, true)
	require.Equal(t, sequenced.Payment, own.calls[0].record.Payment)
	_, isInView := light.follower.machine.Replica().FindSlot(foreign.Hash)
	require.False(t, isInView)

	handOffCount := s.clients.handOffCount
	s.submit(light, chainview.GoalConfirmed, time.Second, own, foreign)
	s.advance(50 * millisecond)
	require.Equal(t, handOffCount+1, s.clients.handOffCount)
	for _, repeated := range []*call{own.calls[1], foreign.calls[1]} {
		require.Equal(t, chainview.StatusPreconfirmed, repeated.record.Status)
		require.True(t, repeated.record.IsRepeat)
	}
	s.endWithLoad()
}

// The survivor seals alone for longer than voidTimeout, so no notice reports the voids in time. Only light gateways
// have given preconfirmations, and the full one answers their clients' reads.
func TestFullGatewayReportsTheVoidsOfLightOnes(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, func(parameters *settings) {
		allowVoids(parameters)
		parameters.hasLightGateways, parameters.irregularPercent = true, 0
	})
	full := s.getFullGateway()
	s.clients.avoided = s.producers | full.toSet()
	s.advanceToSeal(200 * millisecond)
	survivor, lacked, start := s.strandSurvivor(s.gateways)
	healLog := s.cut(survivor.toSet(), s.gateways, false)
	startBrokers := s.applyToEach(s.brokers, (*node).stop)
	s.waitUntil("the survivor goes solo", time.Second, func() bool {
		return survivor.getProducerStatus().Role == rotation.RoleSolo
	})
	healLog()
	s.advance(voidTimeout + 3*time.Second)

	require.NotEmpty(t, lacked.Payments())
	for _, content := range lacked.Payments() {
		first := s.clients.byHash[content.Hash].calls[0]
		require.True(t, first.node.isLight())
		require.Equal(t, chainview.StatusPreconfirmed, first.record.Status)
		record, _ := full.follower.machine.Replica().GetPayment(content.Hash, false)
		require.Contains(t, record.Voided, first.record.Slot)
	}
	start()
	startBrokers()
	s.end()
}

func TestLightGatewayWithoutAQuorumWaitsOnlyOnce(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, func(parameters *settings) { parameters.hasLightGateways, parameters.allowsVoids = true, true })
	start := s.applyToEach(s.producers&^s.findLeader().toSet(), (*node).stop)
	s.advance(3 * time.Second)
	s.clients.isStopped = true
	p, sentAt := s.newTransfer(s.clients.wallets[0], 0), s.now
	s.submit(s.getNode(wire.Gateway(1)), chainview.GoalConfirmed, 200*millisecond, p)
	s.advance(time.Second)
	require.ErrorIs(t, p.calls[0].err, chainview.ErrUnavailable)
	require.Less(t, p.calls[0].endedAt-sentAt, minCallTimeout+maxCallOverrun)
	s.clients.isStopped = false
	start()
	s.end()
}
