package linkauth

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

const (
	changeHeight = 20
	// laterBlock is a block at which the keys that changeHeight replaces have retired.
	laterBlock = 30
)

var (
	faultyLink    = wire.Address{Node: wire.Gateway(0), Lane: wire.LaneClient}
	faultyLogLink = wire.Address{Node: wire.Gateway(0), Lane: wire.LaneLog}
)

// testNode is the key state of one node, with a clock.
type testNode struct {
	*KeyState
	now monotime.Time
}

// newRivalNetworks returns a chain that has replaced the keys of producers 0 and 1, and a longer list that only those two retired
// keys approve. That list replaces the key of producer 2 and those of three brokers.
func newRivalNetworks() (genuine, forged *chainfixture.Network) {
	genuine, forged = chainfixture.NewNetwork(1), chainfixture.NewNetwork(1)
	genuine.ReplaceKey(changeHeight, chain.SettingProducerKey, 0)
	genuine.ReplaceKey(changeHeight, chain.SettingProducerKey, 1)
	forged.Approvers = []uint8{0, 1}
	forged.ReplaceKey(1, chain.SettingProducerKey, 2)
	for broker := range uint8(3) {
		forged.ReplaceKey(1, chain.SettingBrokerKey, broker)
	}
	return genuine, forged
}

func newTestNode(t *testing.T, network *chainfixture.Network, node wire.NodeID) *testNode {
	state, err := NewKeyState(network.Genesis, node, nil, chainfixture.TLSKeys{})
	require.NoError(t, err)
	return &testNode{state, monotime.Origin}
}

func (n *testNode) admitMessage(from wire.Address, message wire.Message) wire.Message {
	return n.Admit(n.now, from, message, New(n.node.Role, n.Links).Admit)
}

// probeFrom delivers two probes of each of the gateways, which hold network at laterBlock.
func (n *testNode) probeFrom(network *chainfixture.Network, gateways ...uint16) {
	for range 2 {
		n.now += minAgreementDuration
		for _, index := range gateways {
			n.admitMessage(wire.Address{Node: wire.Gateway(index), Lane: wire.LaneClient}, &wire.Probe{KeyDigest: network.GetSchedule().ComputeKeyDigest(laterBlock)})
		}
	}
}

func (n *testNode) answerFromBrokers(network *chainfixture.Network, brokers ...uint8) {
	for _, index := range brokers {
		report := &wire.BrokerReport{Nonce: uint64(n.now), Tip: chain.Position{Block: laterBlock}, Changes: network.GetSchedule().Changes}
		n.admitMessage(wire.Address{Node: wire.Broker(index), Lane: wire.LanePeer}, report)
	}
}

// newLeaderHeartbeat returns an unsigned heartbeat of a quorum leader of network at laterBlock, which has just read the clock of broker 0.
func (n *testNode) newLeaderHeartbeat(network *chainfixture.Network) *wire.Heartbeat {
	position := chain.Position{Block: laterBlock}
	return &wire.Heartbeat{Live: true, Tip: position, Final: position, BrokerClocks: []uint64{uint64(n.now)}, KeyDigest: network.GetSchedule().ComputeKeyDigest(laterBlock)}
}

func (n *testNode) receiveLeaderHeartbeat(network *chainfixture.Network) {
	n.admitMessage(faultyLogLink, signHeartbeat(network, wire.Producer(0), n.newLeaderHeartbeat(network)))
}

// newAnnouncement returns the changes of network with the attestations of producers at block.
func newAnnouncement(network *chainfixture.Network, block uint64, producers ...uint8) *wire.KeyChanges {
	announcement := &wire.KeyChanges{Changes: network.GetSchedule().Changes}
	for _, producer := range producers {
		attestation := chain.KeyAttestation{Producer: producer, HeadHash: network.GetSchedule().ComputeHeadHash(), AttestedBlock: chain.AttestedBlock{Block: block}}
		attestation.Signature = network.Producers[producer].Sign(chain.DomainKeyAttestation, block, attestation.Statement())
		announcement.Attestations = append(announcement.Attestations, wire.KeyAttestation{KeyAttestation: attestation})
	}
	return announcement
}

// addTLSSignatures signs each attestation of announcement with the TLS key of its producer.
func addTLSSignatures(announcement *wire.KeyChanges) *wire.KeyChanges {
	for index := range announcement.Attestations {
		attestation := &announcement.Attestations[index]
		attestation.TLSSignature = chainfixture.TLSKeys{Node: wire.Producer(attestation.Producer)}.SignStatement(attestation.GetTLSStatement())
	}
	return announcement
}

func newSignedOpen(network *chainfixture.Network, producer uint8, block uint64) *chain.Entry {
	return chain.NewOpen(chain.EntryHeader{Kind: chain.KindOpen, Producer: producer, Block: block}, network.Producers[producer])
}

func (n *testNode) isEntryAdmitted(entry *chain.Entry) bool {
	if n.node.Role == wire.RoleBroker {
		return n.admitMessage(faultyLogLink, &wire.Append{Entry: entry}) != nil
	}
	return n.admitMessage(faultyLink, &wire.FetchResult{Entries: []*chain.Entry{entry}}) != nil
}

func TestBrokerTakesOnlyChangesThatAreProvenFinal(t *testing.T) {
	network := chainfixture.NewNetwork(1)
	broker := newTestNode(t, network, wire.Broker(0))
	broker.answerFromBrokers(network, 1, 2)
	broker.receiveLeaderHeartbeat(network)
	network.ReplaceKey(changeHeight, chain.SettingProducerKey, 1)
	otherList, otherBlock := newAnnouncement(network, 5, 0, 2), newAnnouncement(network, 5, 0, 2)
	otherList.Attestations = newAnnouncement(chainfixture.NewNetwork(1), 5, 0, 2).Attestations
	otherBlock.Attestations[1].Block++
	for name, announcement := range map[string]*wire.KeyChanges{
		"only approvals": newAnnouncement(network, 5), "one producer": newAnnouncement(network, 5, 0), "one producer twice": newAnnouncement(network, 5, 0, 0),
		"attestations of another list": otherList, "a changed attestation": otherBlock,
	} {
		require.ErrorIs(t, broker.LearnAnnouncement(broker.now, announcement), errUnprovenChanges, name)
	}
	require.Empty(t, broker.Final.GetSchedule().Changes)
	require.NoError(t, broker.LearnAnnouncement(broker.now, newAnnouncement(network, 5, 0, 2)))
	require.Len(t, broker.Final.GetSchedule().Changes, 1)
}

func TestRetiredKeysAttestNothing(t *testing.T) {
	network, _ := newRivalNetworks()
	broker := newTestNode(t, network, wire.Broker(0))
	broker.answerFromBrokers(network, 1, 2)
	broker.receiveLeaderHeartbeat(network)
	network.ReplaceKey(2*laterBlock, chain.SettingBrokerKey, 1)
	require.ErrorIs(t, broker.LearnAnnouncement(broker.now, newAnnouncement(network, changeHeight-1, 0, 1)), errUnprovenChanges)
	require.NoError(t, broker.LearnAnnouncement(broker.now, newAnnouncement(network, laterBlock, 0, 1)))
}

func TestEmptyBrokerBelievesNoRetiredKey(t *testing.T) {
	genuine, forged := newRivalNetworks()
	broker := newTestNode(t, genuine, wire.Broker(0))
	requireNoForgery := func(phase string) {
		broker.probeFrom(chainfixture.NewNetwork(1), 0)
		require.Error(t, broker.LearnAnnouncement(broker.now, addTLSSignatures(newAnnouncement(forged, laterBlock, 0, 1))), phase)
		require.Error(t, broker.LearnAnnouncement(broker.now, addTLSSignatures(newAnnouncement(chainfixture.NewNetwork(1), laterBlock, 0, 1, 2))), phase)
		require.False(t, broker.isEntryAdmitted(newSignedOpen(forged, 0, changeHeight-1)), phase)
	}
	requireNoForgery("before any other broker has answered")
	broker.answerFromBrokers(genuine, 1, 2)
	requireNoForgery("after two brokers have answered")
	require.True(t, broker.isEntryAdmitted(newSignedOpen(genuine, 0, laterBlock)))
}

func TestProducerPrefersItsLedgerToALongerAnnouncement(t *testing.T) {
	genuine, forged := newRivalNetworks()
	producer, changes := newTestNode(t, genuine, wire.Producer(2)), genuine.GetSchedule().Changes
	require.NoError(t, producer.LearnAnnouncement(producer.now, newAnnouncement(forged, laterBlock, 0, 1)))
	producer.FollowLedger(LedgerState{Changes: changes, FinalCount: len(changes), FinalBlock: laterBlock, ConfirmedAt: producer.now})
	require.ErrorIs(t, producer.LearnAnnouncement(producer.now, newAnnouncement(forged, laterBlock, 0, 1)), errConflictingChanges)

	require.False(t, producer.isEntryAdmitted(newSignedOpen(forged, 2, laterBlock)), "a key of the announcement")
	require.False(t, producer.isEntryAdmitted(newSignedOpen(forged, 0, changeHeight-1)), "a retired key, for a block that it could sign")
	require.True(t, producer.isEntryAdmitted(newSignedOpen(genuine, 0, laterBlock)))
}

func TestProducerBehindAChangeBelievesNoRetiredKey(t *testing.T) {
	genuine, forged := newRivalNetworks()
	producer := newTestNode(t, genuine, wire.Producer(2))
	heartbeat := &wire.Heartbeat{Tip: chain.Position{Block: 1}}
	heartbeat.Signature = forged.Producers[0].Sign(chain.DomainHeartbeat, 1, heartbeat.Statement())
	view := &wire.LogView{Tip: heartbeat.Tip, Heartbeats: []wire.AgedHeartbeat{{Heartbeat: heartbeat}}, KeyDigest: forged.GetSchedule().ComputeKeyDigest(laterBlock)}
	view.Signature = forged.Brokers[0].Sign(chain.DomainLogView, 1, view.Statement())
	requireNoForgery := func(phase string) {
		require.False(t, producer.isEntryAdmitted(newSignedOpen(forged, 0, 1)), phase)
		require.Nil(t, producer.admitMessage(faultyLink, &wire.Probe{Heartbeat: heartbeat}).(*wire.Probe).Heartbeat, phase)
	}
	producer.probeFrom(genuine, 1, 2)
	producer.probeFrom(chainfixture.NewNetwork(1), 0)
	requireNoForgery("with the keys of the genesis")

	misled := newTestNode(t, genuine, wire.Producer(2))
	require.NoError(t, misled.LearnAnnouncement(misled.now, newAnnouncement(forged, laterBlock, 0, 1)))
	misled.probeFrom(genuine, 1, 2)
	misled.probeFrom(forged, 0)
	require.False(t, misled.isEntryAdmitted(newSignedOpen(forged, 2, laterBlock)), "with the forged list")
	admitted := misled.admitMessage(faultyLogLink, view).(*wire.LogView)
	require.True(t, admitted.HasOtherKeys, "a broker key of the forged list")
	require.Empty(t, admitted.Heartbeats)

	require.NoError(t, producer.LearnAnnouncement(producer.now, newAnnouncement(genuine, laterBlock, 0, 1)))
	producer.probeFrom(genuine, 1, 2)
	requireNoForgery("with the genuine list")
	require.True(t, producer.isEntryAdmitted(newSignedOpen(genuine, 0, laterBlock)))
}

func TestProbesFromBeforeAPauseConfirmNothing(t *testing.T) {
	network := chainfixture.NewNetwork(1)
	producer, entry := newTestNode(t, network, wire.Producer(2)), newSignedOpen(network, 0, 1)
	producer.probeFrom(network, 1, 2)
	require.True(t, producer.isEntryAdmitted(entry))
	producer.now += chain.MinNoticeBlockCount * time.Second
	for _, index := range slices.Repeat([]uint16{1, 2}, 10) {
		producer.admitMessage(wire.Address{Node: wire.Gateway(index), Lane: wire.LaneClient}, &wire.Probe{})
	}
	require.False(t, producer.isEntryAdmitted(entry))
}

// newSignedHeartbeat returns a heartbeat of producer 0 with a TLS signature by tlsSigner.
func newSignedHeartbeat(network *chainfixture.Network, tlsSigner wire.NodeID) *wire.Heartbeat {
	return signHeartbeat(network, tlsSigner, &wire.Heartbeat{Tip: chain.Position{Block: laterBlock}, Final: chain.Position{Block: laterBlock}})
}

func signHeartbeat(network *chainfixture.Network, tlsSigner wire.NodeID, heartbeat *wire.Heartbeat) *wire.Heartbeat {
	heartbeat.TLSSignature = chainfixture.TLSKeys{Node: tlsSigner}.SignStatement(heartbeat.GetTLSStatement())
	heartbeat.Signature = network.Producers[0].Sign(chain.DomainHeartbeat, laterBlock, heartbeat.Statement())
	return heartbeat
}

// The nodes hold the keys of the genesis. The forged heartbeat has such a key, and the TLS key of a faulty gateway.
func TestTwoFaultyGatewaysMisleadNoNodeThatMissedAChange(t *testing.T) {
	network := chainfixture.NewNetwork(1)
	producer, broker := newTestNode(t, network, wire.Producer(2)), newTestNode(t, network, wire.Broker(0))
	producer.probeFrom(network, 0, 1)
	broker.probeFrom(network, 0, 1)
	for tlsSigner, isAuthentic := range map[wire.NodeID]bool{wire.Producer(0): true, wire.Gateway(0): false} {
		heartbeat := newSignedHeartbeat(network, tlsSigner)
		require.Equal(t, isAuthentic, broker.admitMessage(faultyLogLink, heartbeat) != nil, "heartbeat to a broker")

		probe := producer.admitMessage(faultyLink, &wire.Probe{Heartbeat: heartbeat, EarlierHeartbeat: heartbeat}).(*wire.Probe)
		require.Equal(t, isAuthentic, probe.Heartbeat != nil, "Probe.Heartbeat")
		require.Equal(t, isAuthentic, probe.EarlierHeartbeat != nil, "Probe.EarlierHeartbeat")

		view := &wire.LogView{Tip: heartbeat.Tip, Heartbeats: []wire.AgedHeartbeat{{Heartbeat: heartbeat}}}
		view.Signature = network.Brokers[0].Sign(chain.DomainLogView, laterBlock, view.Statement())
		require.Equal(t, isAuthentic, len(producer.admitMessage(faultyLogLink, view).(*wire.LogView).Heartbeats) > 0, "LogView.Heartbeats")
	}
	entry := newSignedOpen(network, 0, laterBlock)
	require.True(t, broker.admitMessage(faultyLogLink, &wire.Append{Entry: entry}).(*wire.Append).IsUnconfirmed)
	require.True(t, producer.admitMessage(faultyLink, &wire.FetchResult{Entries: []*chain.Entry{entry}}).(*wire.FetchResult).IsUnconfirmed)
	broker.receiveLeaderHeartbeat(network)
	require.False(t, broker.admitMessage(faultyLogLink, &wire.Append{Entry: entry}).(*wire.Append).IsUnconfirmed, "after a heartbeat of the leader")
}

func (n *testNode) receivePeerStatus(peer uint8, status wire.PeerStatus) {
	n.admitMessage(wire.Address{Node: wire.Producer(peer), Lane: wire.LanePeer}, &status)
}

func (n *testNode) isHeartbeatAdmitted(heartbeat *wire.Heartbeat) bool {
	return n.admitMessage(faultyLink, &wire.Probe{Heartbeat: heartbeat}).(*wire.Probe).Heartbeat != nil
}

func TestSurvivorOfTwoLostDisksBelievesNoRetiredKey(t *testing.T) {
	network := chainfixture.NewNetwork(1)
	producer := newTestNode(t, network, wire.Producer(2))
	producer.probeFrom(network, 0, 1)
	producer.receivePeerStatus(0, wire.PeerStatus{NeedsRecovery: true})
	producer.receivePeerStatus(1, wire.PeerStatus{NeedsRecovery: true})
	require.False(t, producer.isHeartbeatAdmitted(newSignedHeartbeat(network, wire.Gateway(0))))
	require.True(t, producer.isHeartbeatAdmitted(newSignedHeartbeat(network, wire.Producer(0))))
}

func TestBrokerThatOnlyGatewaysConfirmStoresNoChangeOfRetiredKeys(t *testing.T) {
	genuine, forged := newRivalNetworks()
	broker := newTestNode(t, genuine, wire.Broker(0))
	broker.probeFrom(chainfixture.NewNetwork(1), 0, 1)
	require.ErrorIs(t, broker.LearnAnnouncement(broker.now, newAnnouncement(forged, laterBlock, 0, 1)), errUnprovenChanges)
	require.NoError(t, broker.LearnAnnouncement(broker.now, addTLSSignatures(newAnnouncement(genuine, laterBlock, 0, 1, 2))))
	require.Equal(t, genuine.GetSchedule().Changes, broker.Final.GetSchedule().Changes)
}
