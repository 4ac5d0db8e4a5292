package sequencer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// executeTransfers executes the payments of sender 0 with those nonces as one draft.
func (l *leader) executeTransfers(nonces ...uint64) int {
	for _, nonce := range nonces {
		l.submitTransfer(0, nonce, 0)
	}
	return l.ExecuteBatch(l.now, UnlimitedRoom)
}

func TestOverlappedBatchesEqualSerialOnes(t *testing.T) {
	serial, overlapped := newLeader(), newLeader()
	var expected []*chain.Entry
	for _, nonces := range [][]uint64{{0, 1}, {2}} {
		serial.executeTransfers(nonces...)
		batch, _ := serial.TakeBatch()
		expected = append(expected, batch)
	}

	require.Equal(t, 2, overlapped.executeTransfers(0, 1))
	require.Nil(t, overlapped.TakeBuildTask(3), "a short batch is not worth a goroutine")
	task := overlapped.TakeBuildTask(2)
	require.True(t, overlapped.IsBuilding())
	go task()
	require.Equal(t, 1, overlapped.executeTransfers(2))
	require.False(t, overlapped.CanExecute())
	for _, expectedBatch := range expected {
		batch, _ := overlapped.TakeBatch()
		require.Equal(t, expectedBatch.Encoded, batch.Encoded)
	}
	require.Equal(t, serial.Seal(chain.Position{}).Encoded, overlapped.Seal(chain.Position{}).Encoded)
}

func TestRefusalWaitsForTheDraftThatCausedIt(t *testing.T) {
	l := newLeader()
	l.executeTransfers(0)
	require.Zero(t, l.executeTransfers(0))
	require.Empty(t, l.TakeRefused(l.now))
	batch, _ := l.TakeBatch()
	refused := l.TakeRefused(l.now)
	require.Len(t, refused, 1)
	require.Equal(t, wire.RefusalNonceTooLow, refused[0].Refusal.Code)
	require.Equal(t, batch.Position(), refused[0].Refusal.At)
}

func TestDroppedDraftsLeaveNoTrace(t *testing.T) {
	expected, l := newLeader(), newLeader()
	expected.executeTransfers(0, 1, 2)
	expectedBatch, _ := expected.TakeBatch()

	l.executeTransfers(0, 1, 0)
	go l.TakeBuildTask(0)()
	l.executeTransfers(2)
	l.DropDrafts()
	require.Empty(t, l.TakeRefused(l.now), "the payment that used the nonce is in no entry")
	require.Equal(t, 4, l.CountQueued())

	batch, _ := l.CutBatch(l.now)
	require.Equal(t, expectedBatch.Encoded, batch.Encoded)
	require.Len(t, l.TakeRefused(l.now), 1)
	require.Equal(t, expected.block.byteCount, l.block.byteCount)
	require.Equal(t, expected.Seal(chain.Position{}).Encoded, l.Seal(chain.Position{}).Encoded)
}
