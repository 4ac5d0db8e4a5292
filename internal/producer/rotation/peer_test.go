package rotation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

type statusRecorder struct{ last *wire.PeerStatus }

func (r *statusRecorder) Send(_ wire.Address, message wire.Message) {
	r.last = message.(*wire.PeerStatus)
}

func TestStatusOmitsAnAbandonedSoloTip(t *testing.T) {
	m, _ := newMachine()
	m.HandleDurable(Checkpoint{solo: chain.Position{Block: 4, Sequence: 31, Hash: [32]byte{9}}})
	var recorder statusRecorder
	m.SendStatuses(monotime.Origin, &recorder)
	require.Zero(t, recorder.last.Solo)
}
