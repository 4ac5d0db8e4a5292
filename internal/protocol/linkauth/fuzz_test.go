package linkauth

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// FuzzGatewayWithRetiredKeys requires that no bytes of a gateway panic a node, or change the keys that it uses. The seeds
// are signed with retired keys, and with those of a list that they approve.
func FuzzGatewayWithRetiredKeys(f *testing.F) {
	genuine, forged := newRivalNetworks()
	entry, heartbeat := newSignedOpen(forged, 0, 1), &wire.Heartbeat{Tip: chain.Position{Block: 1}, BrokerClocks: []uint64{1}}
	heartbeat.Signature = forged.Producers[0].Sign(chain.DomainHeartbeat, 1, heartbeat.Statement())
	view := &wire.LogView{Broker: 4, Heartbeats: []wire.AgedHeartbeat{{Heartbeat: heartbeat}}}
	view.Signature = forged.Brokers[4].Sign(chain.DomainLogView, 0, view.Statement())
	for _, message := range []wire.Message{
		newAnnouncement(forged, laterBlock, 0, 1, 2), newAnnouncement(genuine, laterBlock, 0, 1), &wire.ConfigProposal{Change: forged.GetSchedule().Changes[0]},
		&wire.Append{Entry: entry}, &wire.FetchResult{Entries: []*chain.Entry{entry}}, heartbeat, view, &wire.BrokerReport{Changes: forged.GetSchedule().Changes},
		&wire.Probe{Heartbeat: heartbeat, Certificates: []*chain.Certificate{forged.Certify(entry, entry, entry, entry)}},
	} {
		f.Add(wire.AppendEncoding(nil, message))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		message, err := wire.Decode(encoded)
		if err != nil {
			return
		}
		broker, producer, changes := newTestNode(t, genuine, wire.Broker(0)), newTestNode(t, genuine, wire.Producer(2)), genuine.GetSchedule().Changes
		broker.answerFromBrokers(genuine, 1, 2)
		producer.FollowLedger(LedgerState{Changes: changes, FinalCount: len(changes), FinalBlock: laterBlock, ConfirmedAt: producer.now})
		for _, node := range []*testNode{broker, producer} {
			if announcement, isAnnouncement := message.(*wire.KeyChanges); isAnnouncement {
				_ = node.LearnAnnouncement(node.now, announcement)
			}
			for _, link := range []wire.Address{faultyLink, faultyLogLink} {
				switch admitted := node.admitMessage(link, message).(type) {
				case *wire.Append, *wire.Heartbeat, *wire.ConfigProposal, *wire.BrokerReport:
					t.Fatalf("%s admits the forged %T", node.node, admitted)
				case *wire.FetchResult:
					require.Empty(t, admitted.Entries)
				case *wire.Probe:
					require.Nil(t, admitted.Heartbeat)
				case *wire.LogView:
					require.Empty(t, admitted.Heartbeats)
				}
			}
			require.Equal(t, genuine.GetSchedule().ComputeKeyDigest(laterBlock), node.Links.GetKeyDigest())
		}
	})
}
