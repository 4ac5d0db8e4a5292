package rotation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// offerProposal makes producer 1 a responsive voter that proposes epoch at now, and lets m answer.
func offerProposal(m *Machine, now monotime.Time, epoch uint64) {
	for offset := range uint64(2) {
		m.HandleStatus(now, 1, &wire.PeerStatus{
			Clock: uint64(now) + offset, EchoToken: m.getPeer(1).token, EchoClock: uint64(now), HearsReceiver: true, Voter: true, Leader: wire.NoProducer, Proposal: epoch,
		})
	}
	m.answerProposals(now)
}

// The candidate opens on what the promise reported, so a lost block that became final afterwards would fork the two.
func TestLostBlockDoesNotBecomeFinalAfterThePromiseOfANewGeneration(t *testing.T) {
	m, root := newMachine()
	m.recovery.isVoter = true
	epoch := chain.GetNextGenerationEpoch(0, 0)
	for chain.GetEpochOwner(epoch) != 1 {
		epoch++
	}
	other, _ := newMachine()
	lost := extendChain(other.tree, root, 1, "Oss").Position()
	m.ObservePositions(lost, lost)

	offerProposal(m, monotime.Origin+m.timing.Interval, epoch)
	require.Less(t, m.State().Promised, epoch, "a node may still supply the block")
	offerProposal(m, monotime.Origin+(lostBlockIntervalCount+1)*m.timing.Interval, epoch)
	require.Equal(t, epoch, m.State().Promised)

	require.Equal(t, lost, extendChain(m.tree, root, 1, "Oss").Position())
	m.ObservePositions(lost, lost)
	m.ObserveGatewayFinal(lost)
	require.Nil(t, m.GetNewFinal())
}
