package linkauth

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

// afterLoss is a block of the generation that follows a loss of two disks.
var afterLoss = chain.AttestedBlock{Generation: 1, Block: laterBlock}

// keyFile is the Keyring of a producer that holds its newest key in each of networks.
type keyFile struct {
	producer uint8
	networks []*chainfixture.Network
}

// newestKeySigner signs every block with the newest key of a producer.
type newestKeySigner struct{ chain.Signer }

func (s newestKeySigner) Sign(domain chain.Domain, _ uint64, statement []byte) chain.Signature {
	return s.Signer.Sign(domain, chain.NewestBlock, statement)
}

func (f keyFile) ListKeys() (keys []chain.PublicKey) {
	for _, network := range f.networks {
		keys = append(keys, network.GetSchedule().GetKey(chain.SettingProducerKey, f.producer, chain.NewestBlock))
	}
	return keys
}

func (f keyFile) FindSigner(key chain.PublicKey) chain.Signer {
	if index := slices.Index(f.ListKeys(), key); index >= 0 {
		return newestKeySigner{f.networks[index].Producers[f.producer]}
	}
	return nil
}

// collectAttestations returns the changes of network with the answers of its three producers at attested. Their key files
// also hold the keys of others.
func collectAttestations(t *testing.T, network *chainfixture.Network, attested chain.AttestedBlock, others ...*chainfixture.Network) *wire.KeyChanges {
	announcement := &wire.KeyChanges{Changes: network.GetSchedule().Changes}
	for index := range uint8(chain.ProducerCount) {
		producer, err := NewKeyState(network.Genesis, wire.Producer(index), keyFile{index, append(others, chainfixture.NewNetwork(1), network)}, chainfixture.TLSKeys{Node: wire.Producer(index)})
		require.NoError(t, err)
		producer.FollowLedger(LedgerState{Changes: announcement.Changes, FinalCount: len(announcement.Changes), FinalBlock: attested.Block, Generation: attested.Generation})
		announcement.Attestations = append(announcement.Attestations, *producer.AttestChanges())
	}
	return announcement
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

func TestBrokerDropsLostKeyChangesOfTwoProducers(t *testing.T) {
	lost, _ := newRivalNetworks()
	broker, current := newConfirmedBroker(t, lost), chainfixture.NewNetwork(1)
	require.NoError(t, broker.LearnAnnouncement(broker.now, collectAttestations(t, current, afterLoss, lost)))
	broker.answerFromBrokers(lost, 1, 2, 3, 4)
	require.True(t, broker.isEntryAdmitted(newSignedOpen(current, 1, laterBlock)))
}

func TestTwoRetiredKeysAndACurrentOneUndoNoChangeWithALaterGeneration(t *testing.T) {
	genuine, forged := newRivalNetworks()
	broker := newConfirmedBroker(t, genuine)
	for _, rival := range []*chainfixture.Network{chainfixture.NewNetwork(1), forged} {
		announcement := collectAttestations(t, rival, chain.AttestedBlock{Generation: math.MaxUint32, Block: laterBlock})
		require.ErrorIs(t, broker.LearnAnnouncement(broker.now, announcement), errUnprovenChanges)
	}
	broker.requireChanges(t, genuine)
}

func TestRetiredKeysCannotRaiseTheGenerationOfABroker(t *testing.T) {
	genuine, _ := newRivalNetworks()
	broker := newTestNode(t, genuine, wire.Broker(0))
	broker.answerFromBrokers(chainfixture.NewNetwork(1), 1, 2)
	broker.receiveLeaderHeartbeat(chainfixture.NewNetwork(1))
	// The changes are pending, so the replaced keys still sign blocks.
	announcement := newAnnouncement(genuine, 5, 0, 1)
	for index := range announcement.Attestations {
		attestation := &announcement.Attestations[index]
		attestation.Generation = math.MaxUint32
		attestation.Signature = genuine.Producers[index].Sign(chain.DomainKeyAttestation, attestation.Block, attestation.Statement())
	}
	require.NoError(t, broker.LearnAnnouncement(broker.now, announcement))
	genuine.ReplaceKey(laterBlock, chain.SettingBrokerKey, 1)
	require.NoError(t, broker.LearnAnnouncement(broker.now, newAnnouncement(genuine, changeHeight, 0, 1)))
	broker.requireChanges(t, genuine)
}

func TestBrokerDropsALostChangeAfterAnotherProducerIsRotated(t *testing.T) {
	for _, lostHeight := range []uint64{changeHeight, 100 * laterBlock} {
		lost, current := newNetworkWithRotation(lostHeight, 1), newNetworkWithRotation(changeHeight-1, 0)
		broker := newConfirmedBroker(t, lost)
		require.NoError(t, broker.LearnAnnouncement(broker.now, collectAttestations(t, current, afterLoss)), "height %d", lostHeight)
		broker.requireChanges(t, current)
		require.False(t, broker.isEntryAdmitted(newSignedOpen(chainfixture.NewNetwork(1), 0, laterBlock)), "the retired key")
	}
}

func TestBrokerDropsAnUrgentLostChangeThatFollowsADistantOne(t *testing.T) {
	lost, current := newNetworkWithRotation(100*laterBlock, 1), chainfixture.NewNetwork(1)
	lost.ReplaceKey(changeHeight, chain.SettingBrokerKey, 3)
	broker := newConfirmedBroker(t, lost)
	require.NoError(t, broker.LearnAnnouncement(broker.now, collectAttestations(t, current, afterLoss)))
	broker.requireChanges(t, current)
}

func TestReturningBrokerDropsALostChangeThatItsPeersHaveReplaced(t *testing.T) {
	lost, current := newNetworkWithRotation(changeHeight, 1), newNetworkWithRotation(changeHeight+1, 1)
	announcement := collectAttestations(t, current, afterLoss)
	newReturningBroker := func() *testNode {
		broker := newConfirmedBroker(t, lost)
		broker.now += 2 * ConfirmationLease
		broker.probeFrom(current, 0, 1)
		return broker
	}

	broker := newReturningBroker()
	broker.answerFromBrokers(current, 1)
	require.ErrorIs(t, broker.LearnAnnouncement(broker.now, announcement), errUnconfirmedKeys, "one peer")
	broker.answerFromBrokers(lost, 2)
	require.NoError(t, broker.LearnAnnouncement(broker.now, announcement), "one peer with each list")
	broker.requireChanges(t, current)

	broker = newReturningBroker()
	broker.answerFromBrokers(current, 1, 2)
	broker.requireChanges(t, lost, "two peers, and no announcement")
	_, forged := newRivalNetworks()
	require.ErrorIs(t, broker.LearnAnnouncement(broker.now, collectAttestations(t, forged, afterLoss)), errUnconfirmedKeys, "a list that the peers contradict")
	broker.answerFromBrokers(current, 3)
	broker.requireChanges(t, current, "three peers, and no announcement")
}

func TestBrokersThatAreBehindUndoNoChange(t *testing.T) {
	genuine, _ := newRivalNetworks()
	broker := newConfirmedBroker(t, genuine)
	broker.answerFromBrokers(chainfixture.NewNetwork(1), 1, 2, 3, 4)
	broker.requireChanges(t, genuine)
}

// The new generation restarts below the blocks of the old one, whose attestations a gateway can replay.
func TestAttestationsOfAnEarlierGenerationUndoNoChange(t *testing.T) {
	current, beforeLoss := newNetworkWithRotation(changeHeight, 1), chain.AttestedBlock{Block: 100 * laterBlock}
	running := newConfirmedBroker(t, chainfixture.NewNetwork(1))
	require.NoError(t, running.LearnAnnouncement(running.now, collectAttestations(t, chainfixture.NewNetwork(1), beforeLoss)))
	require.NoError(t, running.LearnAnnouncement(running.now, collectAttestations(t, current, afterLoss)))
	restarted := newConfirmedBroker(t, current)
	restarted.RestoreGeneration(afterLoss.Generation)
	wiped := newTestNode(t, current, wire.Broker(0))
	for _, peer := range []uint8{1, 2} {
		report := &wire.BrokerReport{Nonce: uint64(wiped.now)}
		report.Changes, report.Attested = running.GetAttestedChanges()
		wiped.admitMessage(wire.Address{Node: wire.Broker(peer), Lane: wire.LanePeer}, report)
	}
	for name, broker := range map[string]*testNode{"running": running, "restarted": restarted, "wiped": wiped} {
		for _, lost := range []*chainfixture.Network{chainfixture.NewNetwork(1), newNetworkWithRotation(changeHeight+1, 1)} {
			require.ErrorIs(t, broker.LearnAnnouncement(broker.now, collectAttestations(t, lost, beforeLoss)), errOutdatedChanges, name)
		}
		broker.requireChanges(t, current, name)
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
