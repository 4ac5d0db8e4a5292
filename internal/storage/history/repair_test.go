package history

import (
	"bytes"
	"io"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

func TestBlocksOfAFailedSyncCountOnlyOnceTheyAreWrittenAgain(t *testing.T) {
	blocks := buildBlocks(4)[1:]
	for _, committedCount := range []int{0, 2} {
		directory := t.TempDir()
		store := openBlocks(t, directory)
		writer := appendBlocks(t, store, blocks[:committedCount])
		require.NoError(t, writer.Append(t.Context(), blocks[committedCount]))
		store.syncData = func(*os.File) error { return syscall.EIO }
		require.ErrorIs(t, writer.Commit(), syscall.EIO)

		// As on Linux, the next sync succeeds without writing the lost pages.
		store.syncData = diskio.SyncData
		require.NoError(t, writer.Commit())
		require.NoError(t, writer.Finish(t.Context()))
		require.EqualValues(t, committedCount, store.GetCoverage().GetHeight())
		require.EqualValues(t, committedCount, openBlocks(t, directory).GetCoverage().GetHeight())

		appendBlocks(t, store, blocks[committedCount:])
		for _, block := range blocks {
			require.True(t, checkBlock(t, store, block))
		}
	}
}

func TestCorruptHeaderInTheActiveFileLosesNoBlock(t *testing.T) {
	blocks := buildBlocks(4)[1:]
	for index := range blocks {
		directory := t.TempDir()
		writer := appendBlocks(t, openBlocks(t, directory), blocks)
		flipByte(t, listFiles(t, directory)[0], int(writer.offsets[index])+57)
		for range 2 {
			store := openBlocks(t, directory)
			require.Equal(t, Coverage{{1, 4}}, store.GetCoverage())
			for _, block := range blocks {
				require.True(t, checkBlock(t, store, block))
			}
		}
	}
}

func TestSalvageSkipsABlockWithoutAValidSignature(t *testing.T) {
	blocks := buildBlocks(3)
	forged := chain.MustEncodeRLP(blocks[2])
	signature := blocks[2].SealEntry().Signature()
	forged[bytes.Index(forged, signature[:])]++
	decoded, _ := decodeLeadingBlock(forged)
	require.NotNil(t, decoded)
	store := openBlocks(t, t.TempDir())
	require.NoError(t, store.salvageBlocks(append(forged, chain.MustEncodeRLP(blocks[3])...), 1, newVerifier(t)))
	require.Equal(t, Coverage{{3, 3}}, store.GetCoverage())
}

func TestScrubFindsCorruptionAtEveryOffset(t *testing.T) {
	directory := t.TempDir()
	store := openBlocks(t, directory)
	require.NoError(t, appendBlocks(t, store, buildBlocks(2)[1:]).Finish(t.Context()))
	contents, err := os.ReadFile(listFiles(t, directory)[0])
	require.NoError(t, err)
	isDamaged := func() bool {
		_, corrupt, isTableCorrupt := store.mu.files[0].findDamage(bytes.NewReader(contents), int64(len(contents)))
		require.LessOrEqual(t, len(corrupt), 1)
		return len(corrupt) > 0 || isTableCorrupt
	}
	require.False(t, isDamaged())
	for offset := range contents {
		contents[offset] ^= 0x10
		require.True(t, isDamaged(), "offset %d", offset)
		contents[offset] ^= 0x10
	}

	path := listFiles(t, directory)[0]
	flipByte(t, path, len(contents)-1)
	_, err = store.VisitFiles(2, func(string, int64, func(io.Writer) error) error { return nil })
	require.ErrorIs(t, err, errCorrupt)
	require.NoError(t, store.RewriteDamagedFiles(t.Context(), func(file io.Writer) io.Writer { return file }))
	repaired, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, contents, repaired)
}

func openPrunedIndex(t testing.TB) PrunedIndex {
	index, err := OpenPrunedIndex(t.TempDir(), discardLogger)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, index.Close()) })
	return index
}

// exportPrunedIndex returns the export of the pruned index of blocks.
func exportPrunedIndex(t testing.TB, blocks []*chain.Block) []byte {
	source, pruned := openIndex(t, t.TempDir()), openPrunedIndex(t)
	for _, block := range blocks {
		source.Add(block)
	}
	require.NoError(t, pruned.TakeRuns(t.Context(), source, uint64(len(blocks))+1))
	require.Empty(t, source.GetCoverage())
	var exported bytes.Buffer
	require.NoError(t, pruned.Export(&exported, Range{1, 1}))
	return exported.Bytes()
}

func TestImportOfAPartOfACondensedFileHidesNoPayment(t *testing.T) {
	blocks, index := buildBlocks(20)[1:], openPrunedIndex(t)
	exported := exportPrunedIndex(t, blocks)
	corrupt := bytes.Clone(exported)
	corrupt[100]++
	require.Error(t, index.Import(t.Context(), bytes.NewReader(corrupt), Range{3, 8}))
	require.Empty(t, listFiles(t, index.directory))

	require.NoError(t, index.Import(t.Context(), bytes.NewReader(exported), Range{3, 8}))
	require.Equal(t, Coverage{{3, 8}}, index.GetCoverage())
	for _, block := range blocks[2:8] {
		for paymentIndex, payment := range block.Payments() {
			for _, key := range []Key{GetPaymentKey(payment.Hash), GetAddressKey(payment.Sender), GetAddressKey(payment.To)} {
				slots, _, err := index.Lookup(key, chain.Slot{Block: block.Number(), Index: paymentIndex}, 8, 10)
				require.NoError(t, err)
				require.Len(t, slots, 1)
			}
		}
	}
}

func FuzzImport(f *testing.F) {
	f.Add(exportPrunedIndex(f, buildBlocks(3)[1:]))
	f.Fuzz(func(t *testing.T, exported []byte) {
		index := openPrunedIndex(t)
		err := index.Import(t.Context(), bytes.NewReader(exported), Range{2, 5})
		require.Equal(t, err == nil, len(index.GetCoverage()) > 0)
	})
}

func FuzzSalvageBlocks(f *testing.F) {
	blocks, verifier := buildBlocks(1), newVerifier(f)
	f.Add(chain.MustEncodeRLP(blocks[1]))
	f.Fuzz(func(t *testing.T, data []byte) {
		store := openBlocks(t, t.TempDir())
		require.NoError(t, store.salvageBlocks(data, 0, verifier))
		if len(store.GetCoverage()) > 0 {
			require.Equal(t, Coverage{{1, 1}}, store.GetCoverage())
		}
	})
}
