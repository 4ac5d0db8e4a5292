package producer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/state/entrytree"
)

type fixedArchive struct {
	Environment
	height uint64
}

func (a fixedArchive) GetArchivedHeight() uint64 { return a.height }
func (fixedArchive) IsArchiveFull() bool         { return false }

func TestArchiveLagIsBoundedInBlocksAndBytes(t *testing.T) {
	const finalBlock = 100
	for paymentCount, expectedLag := range map[uint32]uint64{1000: maxArchiveLagBlocks, 20_000_000: entrytree.RetainedFinalBlockCount} {
		machine := &Machine{tree: entrytree.NewRooted(&chain.Entry{EntryHeader: chain.EntryHeader{Block: finalBlock, Count: paymentCount}})}
		machine.environment = fixedArchive{height: finalBlock - expectedLag}
		require.False(t, machine.isArchiveBehind(), "%d payments in memory", paymentCount)
		machine.environment = fixedArchive{height: finalBlock - expectedLag - 1}
		require.True(t, machine.isArchiveBehind(), "%d payments in memory", paymentCount)
	}
}
