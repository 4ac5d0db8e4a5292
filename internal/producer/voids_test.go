package producer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

func (e *storageEnvironment) RequestArchivedBlock(number uint64) {
	e.blockReads = append(e.blockReads, number)
}

// newVoidedStore returns a store whose final blocks 1 and 2 are solo ones, and which holds a voided batch of block 2.
func newVoidedStore() (*forkedStore, []chain.Notice) {
	s := &forkedStore{network: chainfixture.NewNetwork(1)}
	s.final = s.network.NewBranch()
	fork := s.final.Fork(s.final.Head())
	fork.OpenQuorumEpoch()
	fork.Seal()
	voided := fork.AddTransfers(chainfixture.Transfer{Sender: 2, Value: 1})
	s.final.OpenSoloEpoch()
	for range 4 {
		s.final.Seal()
	}
	s.entries = append(fork.Entries[1:], s.final.Entries[1:]...)
	return s, []chain.Notice{{Hash: voided.Payments()[0].Hash, Voided: chain.Slot{Block: 2}}}
}

func TestVoidedBatchStaysOnDiskUntilItsNoticeIsFinal(t *testing.T) {
	s, notices := newVoidedStore()
	machine, environment := s.restore(t, s.final.Head())
	environment.resubmittedCount = 1
	machine.startWrite(monotime.Origin)

	machine, environment = s.restoreState(t, s.final.Head(), environment.state)
	machine.reportVoids(monotime.Origin)
	machine.HandleArchivedBlock(2, nil, false)
	machine.reportVoids(monotime.Origin + s.network.Genesis.Interval())
	require.Equal(t, []uint64{2, 2}, environment.blockReads, "a failed read is repeated")
	machine.HandleArchivedBlock(2, s.final.Blocks[2], false)
	require.Equal(t, notices, machine.sequencer.ListUnwrittenVoids())
}

func TestVoidOfALaterBlockThanTheOneThatAbandonedItsBatchGetsANotice(t *testing.T) {
	s, notices := newVoidedStore()
	machine, _ := s.restore(t, s.final.Entries[0])
	for _, block := range s.final.Blocks[1:3] {
		machine.chain.MoveTo(machine.tree, block.SealEntry())
		machine.sequencer.HandleFinalized(machine.chain.Finalize(block.SealEntry()), machine.tree.Finalize(block.SealEntry()))
	}
	require.Equal(t, notices, machine.sequencer.ListUnwrittenVoids())
}

func TestOnlyAPeerMayPassOnVoidNotices(t *testing.T) {
	s := newForkedStore()
	machine, _ := s.restore(t, s.final.Head())
	message := &wire.VoidNotices{Notices: []chain.Notice{{Voided: chain.Slot{Block: 1}}}}
	machine.HandleMessage(monotime.Origin, wire.Address{Node: wire.Gateway(0), Lane: wire.LaneClient}, message)
	require.Empty(t, machine.sequencer.ListUnwrittenVoids())
	machine.HandleMessage(monotime.Origin, getPeerAddress(1), message)
	require.Equal(t, message.Notices, machine.sequencer.ListUnwrittenVoids())
}
