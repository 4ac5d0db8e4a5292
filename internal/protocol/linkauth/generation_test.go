package linkauth

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

// afterLoss is a block of the generation that follows a loss of two disks.
var afterLoss = chain.AttestedBlock{Generation: 1, Block: laterBlock}

// attestAt returns the changes of network with the attestations of its three producers at attested.
func attestAt(network *chainfixture.Network, attested chain.AttestedBlock) *wire.KeyChanges {
	announcement := newAnnouncement(network, attested.Block, 0, 1, 2)
	for index := range announcement.Attestations {
		attestation := &announcement.Attestations[index]
		attestation.Generation = attested.Generation
		signer := network.Producers[index]
		attestation.Signature = signer.Sign(chain.DomainKeyAttestation, attested.Block, attestation.Statement())
	}
	return addTLSSignatures(announcement)
}

// receiveReportOf delivers the report of sender, under the name of the broker with that index.
func (n *testNode) receiveReportOf(sender *testNode, index uint8) {
	report := &wire.BrokerReport{Nonce: uint64(n.now), Tip: chain.Position{Block: laterBlock}}
	report.Changes, report.ChangesGeneration = sender.GetInstalledChanges()
	n.admitMessage(wire.Address{Node: wire.Broker(index), Lane: wire.LanePeer}, report)
}

func newNetworkWithRotation(height uint64, producer uint8) *chainfixture.Network {
	network := chainfixture.NewNetwork(1)
	network.ReplaceKey(height, chain.SettingProducerKey, producer)
	return network
}

// newConfirmedBroker returns a broker that has the changes of network from two others.
func newConfirmedBroker(t *testing.T, network *chainfixture.Network) *testNode {
	broker := newTestNode(t, network, wire.Broker(0))
	broker.answerFromBrokers(network, 1, 2)
	broker.requireChanges(t, network)
	return broker
}

func (n *testNode) requireChanges(t *testing.T, network *chainfixture.Network, messageAndArguments ...any) {
	t.Helper()
	require.True(t, network.GetSchedule().HasSameChanges(n.Final.GetSchedule()), messageAndArguments...)
}

func TestBrokerTakesTheInstalledListOfAPeerAndNeverALostChangeAgain(t *testing.T) {
	lost, _ := newRivalNetworks()
	for name, current := range map[string]*chainfixture.Network{
		"a shorter list": chainfixture.NewNetwork(1), "a conflicting list": newNetworkWithRotation(changeHeight+1, 2),
	} {
		installed, returning := newConfirmedBroker(t, current), newConfirmedBroker(t, lost)
		installed.RestoreGeneration(afterLoss.Generation)
		installed.now += ConfirmationLease
		installed.receiveReportOf(returning, 1)
		installed.receiveReportOf(returning, 2)
		installed.requireChanges(t, current, name)
		require.False(t, installed.IsConfirmed(installed.now), name)

		returning.receiveReportOf(installed, 1)
		returning.answerFromBrokers(lost, 2, 3, 4)
		returning.requireChanges(t, current, name)
		require.True(t, returning.isEntryAdmitted(newSignedOpen(current, 1, laterBlock)), name)
	}
}

func TestNoAttestationUndoesAChangeOrRaisesTheGenerationOfABroker(t *testing.T) {
	genuine, forged := newRivalNetworks()
	broker := newConfirmedBroker(t, genuine)
	greatest := chain.AttestedBlock{Generation: math.MaxUint32, Block: laterBlock}
	require.Error(t, broker.LearnAnnouncement(broker.now, attestAt(chainfixture.NewNetwork(1), greatest)))
	require.Error(t, broker.LearnAnnouncement(broker.now, attestAt(forged, greatest)))
	require.NoError(t, broker.LearnAnnouncement(broker.now, attestAt(genuine, greatest)))
	broker.requireChanges(t, genuine)

	genuine.ReplaceKey(2*laterBlock, chain.SettingBrokerKey, 1)
	require.NoError(t, broker.LearnAnnouncement(broker.now, attestAt(genuine, chain.AttestedBlock{Block: laterBlock})))
	broker.requireChanges(t, genuine)
}

func TestBrokersThatAreBehindUndoNoChange(t *testing.T) {
	genuine, _ := newRivalNetworks()
	broker := newConfirmedBroker(t, genuine)
	broker.answerFromBrokers(chainfixture.NewNetwork(1), 1, 2, 3, 4)
	broker.requireChanges(t, genuine)
}

// The new generation restarts below the blocks of the old one, whose attestations a gateway can replay.
func TestAttestationsOfAnEarlierGenerationAddNoLostChange(t *testing.T) {
	current, lost := chainfixture.NewNetwork(1), newNetworkWithRotation(changeHeight, 1)
	installed, wiped := newConfirmedBroker(t, current), newConfirmedBroker(t, current)
	installed.RestoreGeneration(afterLoss.Generation)
	wiped.receiveReportOf(installed, 1)
	for name, broker := range map[string]*testNode{"installed": installed, "wiped": wiped} {
		replayed := attestAt(lost, chain.AttestedBlock{Block: 100 * laterBlock})
		require.ErrorIs(t, broker.LearnAnnouncement(broker.now, replayed), errOutdatedChanges, name)
		broker.requireChanges(t, current, name)
		require.NoError(t, broker.LearnAnnouncement(broker.now, attestAt(lost, afterLoss)), "%s: recorded again", name)
	}
}

func TestProducerDropsAnAnnouncedChangeOfAnEarlierGeneration(t *testing.T) {
	lost, current := newNetworkWithRotation(changeHeight, 1), chainfixture.NewNetwork(1)
	producer, announcement := newTestNode(t, lost, wire.Producer(2)), newAnnouncement(lost, 5, 0, 1)
	require.NoError(t, producer.LearnAnnouncement(producer.now, announcement))
	producer.FollowLedger(LedgerState{FinalBlock: afterLoss.Block, Generation: afterLoss.Generation, ConfirmedAt: producer.now})
	require.ErrorIs(t, producer.LearnAnnouncement(producer.now, newAnnouncement(lost, laterBlock, 0, 1)), errOutdatedChanges)
	require.True(t, producer.isEntryAdmitted(newSignedOpen(current, 1, laterBlock)))
}
