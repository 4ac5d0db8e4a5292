package ledger

import (
	"bytes"
	"io"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSnapshotSuppliesTheChunksThatTheJournalTakes(t *testing.T) {
	const spareChunkCount = 4
	ledger := newFundedLedger(t, spareChunkCount*elementsPerSpareChunk)
	mustApply(t, ledger, makePayment(0, 1, 0, 1))
	ledger.Release(ledger.Checkpoint())
	before := encodeState(t, ledger, makeSealOfVersion2(ledger))
	reader := ledger.Share()
	snapshot := ledger.PrepareSnapshot(before.seal, before.version)

	var file bytes.Buffer
	nextSender := uint64(1)
	require.NoError(t, reader.WriteSnapshot(writerFunc(func(frame []byte) (int, error) {
		spareLength := reader.suppliedEnd.Load() - ledger.journal.end
		require.Greater(t, spareLength, uint64((spareChunkCount-1)*chunkLength))
		_, _ = reader.newChunkSupplier(io.Discard, snapshot).Write(nil)
		require.LessOrEqual(t, reader.suppliedEnd.Load()-ledger.journal.end, uint64(spareChunkCount*chunkLength),
			"a second snapshot adds no chunk")
		for range chunkLength {
			mustApply(t, ledger, makePayment(nextSender, 0, 0, 1))
			ledger.Checkpoint()
			nextSender++
		}
		return file.Write(frame)
	}), snapshot))
	require.True(t, bytes.Equal(before.snapshot, file.Bytes()))
}
