package linkauth

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

// isStoredHeartbeatAdmitted passes heartbeat in a valid view with the key digest of network, which must itself be admitted.
func (n *testNode) isStoredHeartbeatAdmitted(t *testing.T, network *chainfixture.Network, heartbeat *wire.Heartbeat) bool {
	view := &wire.LogView{ReadBlock: laterBlock, Stored: heartbeat, KeyDigest: network.GetSchedule().ComputeKeyDigest(laterBlock)}
	view.Signature = network.Brokers[0].Sign(chain.DomainLogView, laterBlock, view.Statement())
	admitted, isView := n.admitMessage(faultyLogLink, view).(*wire.LogView)
	require.True(t, isView)
	return admitted.Stored != nil
}

func TestStoredHeartbeatNeedsConfirmedKeysAndATLSSignature(t *testing.T) {
	network := chainfixture.NewNetwork(1)
	producer, heartbeat := newTestNode(t, network, wire.Producer(2)), newSignedHeartbeat(network, wire.Producer(0))
	require.False(t, producer.isStoredHeartbeatAdmitted(t, network, heartbeat))
	producer.probeFrom(network, 0, 1)
	require.True(t, producer.isStoredHeartbeatAdmitted(t, network, heartbeat))
	require.False(t, producer.isStoredHeartbeatAdmitted(t, network, newSignedHeartbeat(network, wire.Gateway(0))))
}

func TestStoredHeartbeatOfARetiredKeyIsRemovedFromAViewWithTheCurrentKeys(t *testing.T) {
	genuine, forged := newRivalNetworks()
	producer, changes := newTestNode(t, genuine, wire.Producer(2)), genuine.GetSchedule().Changes
	producer.FollowLedger(LedgerState{Changes: changes, FinalCount: len(changes), FinalBlock: laterBlock, ConfirmedAt: producer.now})
	require.True(t, producer.isStoredHeartbeatAdmitted(t, genuine, newSignedHeartbeat(genuine, wire.Producer(0))))
	require.False(t, producer.isStoredHeartbeatAdmitted(t, genuine, newSignedHeartbeat(forged, wire.Producer(0))))

	backdated := &wire.Heartbeat{Tip: chain.Position{Block: changeHeight - 1}, Final: chain.Position{Block: 2 * laterBlock}}
	backdated.Signature = forged.Producers[0].Sign(chain.DomainHeartbeat, backdated.Tip.Block, backdated.Statement())
	require.False(t, producer.isStoredHeartbeatAdmitted(t, genuine, backdated), "for a block that the key could sign")
}
