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

func TestProducerBelievesNoHeartbeatOfARevokedKey(t *testing.T) {
	network := chainfixture.NewNetwork(1)
	survivor, heartbeat := newTestNode(t, network, wire.Producer(2)), newSignedHeartbeat(network, wire.Producer(0))
	survivor.FollowLedger(LedgerState{LogConfirmedAt: survivor.now})
	require.True(t, survivor.isHeartbeatAdmitted(heartbeat))
	survivor.tls = chainfixture.TLSKeys{Revoked: map[wire.NodeID]bool{wire.Producer(0): true, wire.Producer(1): true}}
	require.False(t, survivor.isHeartbeatAdmitted(heartbeat))
}
