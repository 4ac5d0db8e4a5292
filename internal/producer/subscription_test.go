package producer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// appendRecorder records the receiver of each entry.
type appendRecorder struct {
	Environment
	receivers []wire.NodeID
}

func (r *appendRecorder) Send(to wire.Address, message wire.Message) {
	if _, isEntry := message.(*wire.Append); isEntry {
		r.receivers = append(r.receivers, to.Node)
	}
}

func TestOnlyTheEmbeddedGatewayGetsEntriesAfterClientTimeout(t *testing.T) {
	store := newForkedStore()
	machine, environment := store.restore(t, store.final.Blocks[4].SealEntry())
	recorder := &appendRecorder{Environment: environment}
	machine.environment = recorder
	for _, node := range []wire.NodeID{wire.Gateway(0), wire.Producer(0), wire.Producer(1)} {
		machine.HandleMessage(monotime.Origin, wire.Address{Node: node, Lane: wire.LaneClient}, &wire.Probe{Subscribe: true})
	}

	machine.HandleMessage(monotime.Origin+2*clientTimeout, getPeerAddress(1), &wire.Append{Entry: store.final.OpenQuorumEpoch()})
	require.Equal(t, []wire.NodeID{wire.Producer(0)}, recorder.receivers)
}
