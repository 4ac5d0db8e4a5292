package linkauth

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
	"github.com/zamora-pay/zanzibar/internal/testing/knownbug"
)

// newBrokerWithLostChange returns a confirmed broker that holds a rotation of producer 1, which no other network records.
func newBrokerWithLostChange(t *testing.T) *testNode {
	lost := chainfixture.NewNetwork(1)
	lost.ReplaceKey(changeHeight, chain.SettingProducerKey, 1)
	broker := newTestNode(t, lost, wire.Broker(0))
	broker.answerFromBrokers(lost, 1, 2)
	require.Len(t, broker.Final.GetSchedule().Changes, 1)
	return broker
}

func TestBrokerDropsALostChangeAfterAnotherProducerIsRotated(t *testing.T) {
	broker, current := newBrokerWithLostChange(t), chainfixture.NewNetwork(1)
	current.Approvers = []uint8{0, 2}
	current.ReplaceKey(changeHeight-1, chain.SettingProducerKey, 0)
	announcement := newAnnouncement(current, laterBlock, 0, 1, 2)

	control := newTestNode(t, current, wire.Broker(0))
	control.answerFromBrokers(chainfixture.NewNetwork(1), 1, 2)
	require.NoError(t, control.LearnAnnouncement(control.now, announcement), "a broker without the lost change")
	knownbug.ExpectFailure(t, "promise-26", func() error { return broker.LearnAnnouncement(broker.now, announcement) })
}

func TestReturningBrokerDropsALostChangeThatItsPeersHaveReplaced(t *testing.T) {
	current := chainfixture.NewNetwork(1)
	current.ReplaceKey(changeHeight+1, chain.SettingProducerKey, 1)
	announcement := newAnnouncement(current, laterBlock, 0, 1, 2)

	control := newBrokerWithLostChange(t)
	require.NoError(t, control.LearnAnnouncement(control.now, announcement), "a broker that was not down")

	broker := newBrokerWithLostChange(t)
	broker.now += 2 * confirmationLease
	broker.answerFromBrokers(current, 1, 2, 3, 4)
	broker.probeFrom(current, 0, 1)
	knownbug.ExpectFailure(t, "promise-26", func() error { return broker.LearnAnnouncement(broker.now, announcement) })
}
