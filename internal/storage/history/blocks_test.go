package history

import (
	"bytes"
	"encoding/binary"
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

func newVerifier(t testing.TB) *chain.Verifier {
	verifier, err := chain.NewVerifier(chainfixture.NewNetwork(1).Genesis)
	require.NoError(t, err)
	return verifier
}

func newBlocksOptions(t testing.TB) BlocksOptions {
	return BlocksOptions{Verifier: newVerifier(t), Logger: discardLogger}
}

func openBlocks(t testing.TB, directory string) *Blocks {
	blocks, err := OpenBlocks(directory, newBlocksOptions(t))
	require.NoError(t, err)
	return blocks
}

func appendBlocks(t testing.TB, store *Blocks, blocks []*chain.Block) *BlockWriter {
	writer := store.NewWriter()
	t.Cleanup(writer.Close)
	for _, block := range blocks {
		require.NoError(t, writer.Append(t.Context(), block))
	}
	require.NoError(t, writer.Commit())
	return writer
}

// checkBlock reads block in every way. Each read must be right, or else report ErrMissing.
func checkBlock(t testing.TB, store *Blocks, block *chain.Block) (isComplete bool) {
	isComplete = true
	check := func(err error, isRight func() bool) {
		if errors.Is(err, ErrMissing) {
			isComplete = false
		} else if err != nil || !isRight() {
			t.Fatalf("block %d: wrong answer, or error %v", block.Number(), err)
		}
	}
	for index, payment := range block.Payments() {
		locations, err := store.ReadPayments([]chain.Slot{{Block: block.Number(), Index: index}})
		check(err, func() bool {
			return locations[0].Payment.Hash == payment.Hash && locations[0].Payment.Sender == payment.Sender &&
				locations[0].BlockHash == block.SealEntry().Seal().BlockHash && locations[0].BlockTime == block.SealEntry().Seal().Header.Time
		})
	}
	seal, err := store.ReadSeal(block.Number())
	check(err, func() bool { return bytes.Equal(seal.Encoded, block.SealEntry().Encoded) })
	encoded, err := store.ReadEncodedBlock(block.Number())
	check(err, func() bool { return bytes.Equal(encoded, chain.MustEncodeRLP(block)) })
	return isComplete
}

func TestBlocksSpanFilesAndRestarts(t *testing.T) {
	directory, blocks := t.TempDir(), buildBlocks(maxFileBlocks+20)
	store := openBlocks(t, directory)
	appendBlocks(t, store, append(blocks[1:5:5], blocks[10:]...))
	for _, store := range []*Blocks{store, nil} {
		if store == nil {
			store = openBlocks(t, directory)
		}
		require.Equal(t, Coverage{{1, 4}, {10, maxFileBlocks + 20}}, store.GetCoverage())
		for _, block := range blocks[1:] {
			require.Equal(t, block.Number() < 5 || block.Number() >= 10, checkBlock(t, store, block))
		}
	}
	store = openBlocks(t, directory)
	require.NoError(t, store.Prune(11))
	require.Equal(t, Coverage{{10, maxFileBlocks + 20}}, store.GetCoverage())
	require.Len(t, listFiles(t, directory), 2)
}

func TestTornBlockFileKeepsItsWholeRecords(t *testing.T) {
	directory, blocks := t.TempDir(), buildBlocks(3)[1:]
	writer := appendBlocks(t, openBlocks(t, directory), blocks)
	path := listFiles(t, directory)[0]
	contents, err := os.ReadFile(path)
	require.NoError(t, err)
	for index, end := range append(writer.offsets[1:], writer.end) {
		for _, torn := range [][]byte{contents[:end-1], append(bytes.Clone(contents[:end-100]), make([]byte, 200)...)} {
			require.NoError(t, os.RemoveAll(directory))
			require.NoError(t, diskio.CreateDirectory(directory))
			require.NoError(t, os.WriteFile(path, torn, diskio.FileMode))
			store := openBlocks(t, directory)
			require.Equal(t, uint64(index), store.GetCoverage().GetHeight())
			for _, block := range blocks[:index] {
				require.True(t, checkBlock(t, store, block))
			}
		}
	}
}

func TestActiveFileOfANewerFormatIsKept(t *testing.T) {
	directory := t.TempDir()
	appendBlocks(t, openBlocks(t, directory), buildBlocks(2)[1:])
	path := listFiles(t, directory)[0]
	contents, err := os.ReadFile(path)
	require.NoError(t, err)
	contents[len(blockMagic)]++
	binary.BigEndian.PutUint32(contents[blockHeaderBytes-4:], diskio.ComputeChecksum(contents[:blockHeaderBytes-4]))
	require.NoError(t, os.WriteFile(path, contents, diskio.FileMode))
	_, err = OpenBlocks(directory, newBlocksOptions(t))
	require.ErrorContains(t, err, "format version 3")
	require.FileExists(t, path)
}

func TestCorruptionAtEveryOffsetLosesAtMostOneBlock(t *testing.T) {
	directory, blocks := t.TempDir(), buildBlocks(2)[1:]
	store := openBlocks(t, directory)
	writer := appendBlocks(t, store, blocks)
	require.NoError(t, writer.Finish(t.Context()))
	path := listFiles(t, directory)[0]
	for offset := range int(writer.end) + len(blocks)*tableItemBytes {
		flipByte(t, path, offset)
		store.mu.files[0].corrupt = nil
		store.rebuildCoverage()
		isInFirst, isInTable := offset < int(writer.offsets[1]), offset >= int(writer.end)
		require.Equal(t, !isInFirst, checkBlock(t, store, blocks[0]), "offset %d", offset)
		require.Equal(t, isInFirst || isInTable, checkBlock(t, store, blocks[1]), "offset %d", offset)
		require.Equal(t, isInTable, store.GetCoverage().Covers(1, 2), "offset %d", offset)
		flipByte(t, path, offset)
	}
}

func TestCorruptBlockCanBeStoredAgain(t *testing.T) {
	for _, height := range []int{1, 3} {
		directory, blocks := t.TempDir(), buildBlocks(height)[1:]
		store := openBlocks(t, directory)
		require.NoError(t, appendBlocks(t, store, blocks).Finish(t.Context()))
		flipByte(t, listFiles(t, directory)[0], 200)
		require.False(t, checkBlock(t, store, blocks[0]))
		require.NoError(t, appendBlocks(t, store, blocks[:1]).Finish(t.Context()))
		for _, store := range []*Blocks{store, openBlocks(t, directory)} {
			for _, block := range blocks {
				require.True(t, checkBlock(t, store, block))
			}
			require.Equal(t, Coverage{{1, uint64(height)}}, store.GetCoverage())
		}
	}
}

func FuzzBlockRecord(f *testing.F) {
	var buffer bytes.Buffer
	require.NoError(f, encodeBlockRecord(&buffer, buildBlocks(1)[1]))
	f.Add(buffer.Bytes())
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, record := range scanBlockRecords(bytes.NewReader(data), int64(len(data)), 1) {
			directory, err := record.readDirectory()
			for index := 0; err == nil && index < int(record.entryCount); index++ {
				var entry *chain.Entry
				if entry, err = record.readEntry(directory, index); err == nil {
					require.True(t, bytes.Contains(data, entry.Encoded))
				}
			}
			if err != nil {
				require.ErrorIs(t, err, errCorrupt)
			}
		}
	})
}
