package linkauth

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

func (n *testNode) isAppendQuarantined(network *chainfixture.Network) bool {
	return n.admitMessage(faultyLogLink, &wire.Append{Entry: newSignedOpen(network, 0, laterBlock)}).(*wire.Append).IsUnconfirmed
}

func TestBrokersThatAllMissedAChangeBelieveNoRetiredKey(t *testing.T) {
	network := chainfixture.NewNetwork(1)
	_, forged := newRivalNetworks()
	broker := newConfirmedBroker(t, network)
	require.Nil(t, broker.admitMessage(faultyLogLink, signHeartbeat(network, wire.Gateway(0), broker.newLeaderHeartbeat(network))))
	require.True(t, broker.isAppendQuarantined(network))
	require.ErrorIs(t, broker.LearnAnnouncement(broker.now, newAnnouncement(forged, laterBlock, 0, 1)), errUnprovenChanges)
}

func TestOnlyARecentHeartbeatOfAQuorumLeaderWithTheSameKeysEndsTheQuarantine(t *testing.T) {
	network := chainfixture.NewNetwork(1)
	otherDigest := newNetworkWithRotation(changeHeight, 1).GetSchedule().ComputeKeyDigest(laterBlock)
	for name, modify := range map[string]func(*wire.Heartbeat){
		"a solo leader":    func(heartbeat *wire.Heartbeat) { heartbeat.Live, heartbeat.Solo = false, true },
		"other keys":       func(heartbeat *wire.Heartbeat) { heartbeat.KeyDigest = otherDigest },
		"no clock reading": func(heartbeat *wire.Heartbeat) { heartbeat.BrokerClocks = nil },
		"an old reading":   func(heartbeat *wire.Heartbeat) { heartbeat.BrokerClocks[0] -= uint64(ConfirmationLease) },
		"a future reading": func(heartbeat *wire.Heartbeat) { heartbeat.BrokerClocks[0]++ },
	} {
		broker := newConfirmedBroker(t, network)
		heartbeat := broker.newLeaderHeartbeat(network)
		modify(heartbeat)
		require.NotNil(t, broker.admitMessage(faultyLogLink, signHeartbeat(network, wire.Producer(0), heartbeat)), name)
		require.True(t, broker.isAppendQuarantined(network), name)
		broker.receiveLeaderHeartbeat(network)
		require.False(t, broker.isAppendQuarantined(network), name)
	}
}

func TestReplayedOrForgedHeartbeatExtendsNoLease(t *testing.T) {
	network := chainfixture.NewNetwork(1)
	broker := newConfirmedBroker(t, network)
	replayed := signHeartbeat(network, wire.Producer(0), broker.newLeaderHeartbeat(network))
	broker.admitMessage(faultyLogLink, replayed)
	broker.now += ConfirmationLease - 1
	broker.answerFromBrokers(network, 1, 2)
	broker.admitMessage(faultyLogLink, replayed)
	broker.admitMessage(faultyLogLink, signHeartbeat(network, wire.Gateway(0), broker.newLeaderHeartbeat(network)))
	require.False(t, broker.isAppendQuarantined(network))
	broker.now++
	require.True(t, broker.isAppendQuarantined(network))
}

func TestProducerThatBrokersConfirmBelievesOnlyTLSSignatures(t *testing.T) {
	network := chainfixture.NewNetwork(1)
	producer := newTestNode(t, network, wire.Producer(2))
	producer.FollowLedger(LedgerState{LogConfirmedAt: producer.now})
	require.True(t, producer.isHeartbeatAdmitted(newSignedHeartbeat(network, wire.Producer(0))))
	require.False(t, producer.isHeartbeatAdmitted(newSignedHeartbeat(network, wire.Gateway(0))))

	result := &wire.FetchResult{Entries: []*chain.Entry{newSignedOpen(network, 0, laterBlock)}, Broker: 3}
	isQuarantined := func() bool { return producer.admitMessage(faultyLogLink, result).(*wire.FetchResult).IsUnconfirmed }
	result.TLSSignature = chainfixture.TLSKeys{Node: wire.Gateway(3)}.SignStatement(result.GetTLSStatement())
	require.True(t, isQuarantined(), "the signature of a gateway")
	result.TLSSignature = chainfixture.TLSKeys{Node: wire.Broker(3)}.SignStatement(result.GetTLSStatement())
	require.False(t, isQuarantined(), "the signature of the broker")
	result.Entries = []*chain.Entry{newSignedOpen(network, 1, laterBlock)}
	require.True(t, isQuarantined(), "the broker's signature of another entry")
}

func TestRevokedKeyCountsOnlyAfterTheLossOfBothPeers(t *testing.T) {
	const cutoff, finalUnixTime = 1000, 1000 + maxOperatorClockLagSeconds
	network, first, second := chainfixture.NewNetwork(1), wire.Producer(0), wire.Producer(1)
	revocationTimes, heartbeat := map[wire.NodeID]uint64{}, newSignedHeartbeat(network, first)
	newSurvivor := func() *testNode {
		revocationTimes[first], revocationTimes[second] = cutoff, finalUnixTime+1
		survivor := newTestNode(t, network, wire.Producer(2))
		survivor.tls = chainfixture.TLSKeys{RevocationTimes: revocationTimes}
		survivor.FollowLedger(LedgerState{FinalUnixTime: finalUnixTime, LogConfirmedAt: survivor.now})
		return survivor
	}
	receiveStatus := func(n *testNode, status *wire.PeerStatus) {
		n.admitMessage(wire.Address{Node: second, Lane: wire.LanePeer}, status)
	}
	for name, modify := range map[string]func(*testNode){
		"one revocation":              func(*testNode) { delete(revocationTimes, second) },
		"an old revocation":           func(*testNode) { revocationTimes[second] = cutoff - 1 },
		"a revocation without a time": func(*testNode) { revocationTimes[second] = 0 },
		"a later final block": func(n *testNode) {
			n.FollowLedger(LedgerState{FinalUnixTime: finalUnixTime + 1, LogConfirmedAt: n.now})
		},
		"the recovery flag":        func(n *testNode) { n.FollowLedger(LedgerState{LogConfirmedAt: n.now}) },
		"a replacement that votes": func(n *testNode) { receiveStatus(n, &wire.PeerStatus{Voter: true}) },
		"only gateways confirm":    func(n *testNode) { n.now += ConfirmationLease; n.probeFrom(network, 0, 1) },
	} {
		survivor := newSurvivor()
		receiveStatus(survivor, &wire.PeerStatus{NeedsRecovery: true})
		require.True(t, survivor.isHeartbeatAdmitted(heartbeat), name)
		modify(survivor)
		require.True(t, survivor.IsConfirmed(survivor.now), name)
		require.False(t, survivor.isHeartbeatAdmitted(heartbeat), name)
	}
	besideNewBrokers := newSurvivor()
	besideNewBrokers.now += ConfirmationLease
	besideNewBrokers.probeFrom(network, 0, 1)
	besideNewBrokers.FollowLedger(LedgerState{FinalUnixTime: finalUnixTime, NoNewerKeysAt: besideNewBrokers.now})
	require.True(t, besideNewBrokers.isHeartbeatAdmitted(heartbeat), "two gateways confirm, and the brokers know no key change")
	require.False(t, newSurvivor().isHeartbeatAdmitted(newSignedHeartbeat(network, wire.Gateway(0))), "the TLS key of another node")
}
