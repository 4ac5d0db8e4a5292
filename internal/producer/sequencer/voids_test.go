package sequencer

import (
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

func TestManyFinalVoidsAreWrittenOnceAndCheckedInSteps(t *testing.T) {
	l := newLeader()
	var expected, written []chain.Notice
	for index := range uint32(2*maxCheckedVoidCount + 1) {
		expected = append(expected, chain.Notice{Hash: common.BigToHash(big.NewInt(int64(index))), Voided: chain.Slot{Block: 1, Index: index}})
	}
	l.finalVoids = append(l.finalVoids, expected...)
	written = append(written, l.CutNotices().Notices()...)
	require.Len(t, l.voids, maxCheckedVoidCount-chain.MaxNoticesPerEntry)

	// The first notices become final while the others are still queued or unchecked.
	l.HandleFinalized(l.chain.Finalize(l.Seal(l.chain.Head().Position())), nil)
	for entry := l.CutNotices(); entry != nil; entry = l.CutNotices() {
		written = append(written, entry.Notices()...)
	}
	require.Equal(t, expected, written)

	l.HandleFinalized(l.chain.Finalize(l.Seal(l.chain.Head().Position())), nil)
	require.Len(t, l.finalVoids, len(expected)-chain.MaxNoticesPerEntry-maxCheckedVoidCount)
	l.HandleFinalized(l.chain.Finalize(l.Seal(l.chain.Head().Position())), nil)
	require.Empty(t, l.finalVoids)
}
