package linkauth

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

// loggedChange is a chain whose entries record a change of the key of producer 0, and a producer that has missed the change.
type loggedChange struct {
	network  *chainfixture.Network
	producer *testNode
	// record holds the change. rotated is its child, and has the new key.
	record, rotated *chain.Entry
}

func newLoggedChange(t *testing.T, height uint64) loggedChange {
	network := chainfixture.NewNetwork(1)
	producer, branch := newTestNode(t, network, wire.Producer(2)), network.NewBranch()
	producer.probeFrom(network, 0, 1)
	branch.OpenQuorumEpoch()
	record := branch.AddConfigChange(network.ReplaceKey(height, chain.SettingProducerKey, 0))
	header := chain.EntryHeader{Kind: chain.KindOpen, Parent: record.Hash, Block: laterBlock}
	return loggedChange{network, producer, record, chain.NewOpen(header, network.Producers[0])}
}

func (n *testNode) isResultAdmitted(tlsSigner wire.NodeID, entries ...*chain.Entry) bool {
	result := &wire.FetchResult{Entries: entries}
	result.TLSSignature = chainfixture.TLSKeys{Node: tlsSigner}.SignStatement(result.GetTLSStatement())
	return n.admitMessage(faultyLogLink, result) != nil
}

func TestChangeInABrokersResultVerifiesOnlyWhatABrokerHasSigned(t *testing.T) {
	c := newLoggedChange(t, changeHeight)
	heartbeat := newSignedHeartbeat(c.network, wire.Producer(0))
	require.False(t, c.producer.isResultAdmitted(wire.Gateway(0), c.record, c.rotated))
	require.False(t, c.producer.isResultAdmitted(wire.Broker(0), c.record, newSignedOpen(c.network, 0, laterBlock)), "record is no ancestor")
	require.False(t, c.producer.isResultAdmitted(wire.Broker(0), c.rotated), "no result has proven the change")
	require.False(t, c.producer.isStoredHeartbeatAdmitted(t, c.network, heartbeat))

	require.True(t, c.producer.isResultAdmitted(wire.Broker(0), c.record, c.rotated))
	require.True(t, c.producer.isResultAdmitted(wire.Broker(0), c.rotated), "a later result")
	require.True(t, c.producer.isStoredHeartbeatAdmitted(t, c.network, heartbeat))
	require.False(t, c.producer.isStoredHeartbeatAdmitted(t, c.network, newSignedHeartbeat(c.network, wire.Gateway(0))))
	require.False(t, c.producer.isResultAdmitted(wire.Gateway(0), c.rotated))
	require.Empty(t, c.producer.Links.GetSchedule().Changes)

	encoded := slices.Clone(c.rotated.Encoded)
	encoded[len(encoded)-1] ^= 1
	corrupted := &chain.Entry{EntryHeader: c.rotated.EntryHeader, Hash: c.rotated.Hash, Encoded: encoded}
	require.False(t, c.producer.isResultAdmitted(wire.Broker(0), c.record, corrupted), "a replaced signature")
}

func TestLoggedChangeOfAnAbandonedForkBlocksNoOther(t *testing.T) {
	abandoned, c := newLoggedChange(t, 2*laterBlock), newLoggedChange(t, changeHeight)
	require.True(t, c.producer.isResultAdmitted(wire.Broker(0), abandoned.record))
	require.True(t, c.producer.isResultAdmitted(wire.Broker(0), c.record, c.rotated))
}
