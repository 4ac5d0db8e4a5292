package producer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/state/groupcommit"
)

// writeRecorder records the entries that reach the disk.
type writeRecorder struct {
	Environment
	written []*chain.Entry
}

func (*writeRecorder) Send(wire.Address, wire.Message) {}

func (r *writeRecorder) Write(entries []*chain.Entry, _ []byte) {
	r.written = append(r.written, entries...)
}

// A peer built on a solo open that this producer lost with its disk, and now writes again.
func TestOwnEntryThatConnectsReceivedOnesStoresThem(t *testing.T) {
	store := newForkedStore()
	machine, environment := store.restore(t, store.final.Blocks[4].SealEntry())
	recorder := &writeRecorder{Environment: environment}
	machine.environment, machine.storage.queue = recorder, groupcommit.NewQueue(recorder)
	own, received := store.final.OpenSoloEpoch(), store.final.OpenQuorumEpoch()

	machine.HandleMessage(monotime.Origin, getPeerAddress(1), &wire.Append{Entry: received})
	machine.emitEntry(monotime.Origin, own)
	machine.startWrite(monotime.Origin)
	require.Equal(t, []*chain.Entry{own, received}, recorder.written)
}
