package history

import (
	"bytes"
	"os"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

// failingSync is a diskio.Device whose writes reach only the page cache.
type failingSync struct{}

func (failingSync) WriteAt(file *os.File, data []byte, offset int64) error {
	return diskio.Disk{}.WriteAt(file, data, offset)
}

func (failingSync) Sync(*os.File) error { return syscall.EIO }

func (failingSync) CheckRead(*os.File, int64, int) error { return nil }

func TestBlocksOfAFailedSyncCountOnlyOnceTheyAreWrittenAgain(t *testing.T) {
	blocks := buildBlocks(4)[1:]
	for _, committedCount := range []int{0, 2} {
		directory := t.TempDir()
		store := openBlocks(t, directory)
		writer := appendBlocks(t, store, blocks[:committedCount])
		require.NoError(t, writer.Append(t.Context(), blocks[committedCount]))
		store.disk.Device = failingSync{}
		require.ErrorIs(t, writer.Commit(), syscall.EIO)

		// As on Linux, the next sync succeeds without writing the lost pages.
		store.disk.Device = nil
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

// newCertifiedOptions returns options with the finality certificates of certified.
func newCertifiedOptions(t testing.TB, certified ...*chain.Block) BlocksOptions {
	options := newBlocksOptions(t)
	options.ReadProofs = func(number uint64) (proofs BlockProofs) {
		for _, block := range certified {
			if block.Number() == number {
				proofs.Finality = chainfixture.NewNetwork(1).SignFinality(chain.SummarizeBlock(block.SealEntry()), 0, 1)
			}
		}
		return proofs
	}
	return options
}

func TestSalvageSkipsABlockWithoutAValidSignature(t *testing.T) {
	blocks := buildBlocks(3)
	forged := chain.MustEncodeRLP(blocks[2])
	signature := blocks[2].SealEntry().Signature()
	forged[bytes.Index(forged, signature[:])]++
	decoded, _ := decodeLeadingBlock(forged)
	require.NotNil(t, decoded)
	store, err := OpenBlocks(t.TempDir(), newCertifiedOptions(t, blocks[2:]...))
	require.NoError(t, err)
	_, err = store.salvageBlocks(append(forged, chain.MustEncodeRLP(blocks[3])...), 1)
	require.NoError(t, err)
	require.Equal(t, Coverage{{3, 3}}, store.GetCoverage())
}

func TestSalvageSkipsAnAbandonedBlockInAMemo(t *testing.T) {
	final := chainfixture.NewNetwork(1).NewBranch()
	abandoned := final.Fork(final.Seal())
	abandoned.OpenSoloEpoch()
	abandoned.Seal()
	var memo bytes.Buffer
	require.NoError(t, encodeBlockRecord(&memo, abandoned.Blocks[2]))
	final.AddTransfers(chainfixture.Transfer{Sender: 1, Receiver: 2, Value: 1, Memo: memo.Bytes()})
	final.Seal()
	final.Seal()

	for name, scenario := range map[string]struct {
		damage   func(contents []byte, recordOffset, memoOffset int) []byte
		expected Coverage
	}{
		"torn after the memo": {func(contents []byte, _, memoOffset int) []byte { return contents[:memoOffset+memo.Len()] }, Coverage{{1, 1}}},
		"zeroed before the memo": {func(contents []byte, recordOffset, memoOffset int) []byte {
			clear(contents[recordOffset:memoOffset])
			return contents
		}, Coverage{{1, 1}, {3, 3}}},
	} {
		root := t.TempDir()
		writer := appendBlocks(t, openBlocks(t, root), final.Blocks[1:])
		contents, err := os.ReadFile(writer.file.Name())
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(writer.file.Name(), scenario.damage(contents, int(writer.offsets[1]), bytes.Index(contents, memo.Bytes())), diskio.FileMode))
		reopened, err := OpenBlocks(root, newCertifiedOptions(t, final.Blocks[1:]...))
		require.NoError(t, err)
		require.Equal(t, scenario.expected, reopened.GetCoverage(), name)
	}
}

func openPrunedIndex(t testing.TB) PrunedIndex {
	index, err := OpenPrunedIndex(t.TempDir(), IndexOptions{Logger: discardLogger})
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
	blocks := buildBlocks(1)
	var record bytes.Buffer
	require.NoError(f, encodeBlockRecord(&record, blocks[1]))
	f.Add(record.Bytes())
	f.Fuzz(func(t *testing.T, data []byte) {
		store := openBlocks(t, t.TempDir())
		_, err := store.salvageBlocks(data, 0)
		require.NoError(t, err)
		if len(store.GetCoverage()) > 0 {
			require.Equal(t, Coverage{{1, 1}}, store.GetCoverage())
		}
	})
}

func TestTornRecordIsNotSearched(t *testing.T) {
	branch := chainfixture.NewNetwork(1).NewBranch()
	branch.Seal()
	// A search would decode this block at each copy, and ask for its certificate.
	memo := bytes.Repeat(chain.MustEncodeRLP(branch.Blocks[1]), 10)
	branch.AddTransfers(chainfixture.Transfer{Sender: 1, Receiver: 2, Value: 1, Memo: memo})
	branch.Seal()
	directory := t.TempDir()
	writer := appendBlocks(t, openBlocks(t, directory), branch.Blocks[2:])
	contents, err := os.ReadFile(writer.file.Name())
	require.NoError(t, err)
	options := newBlocksOptions(t)
	options.ReadProofs = func(number uint64) BlockProofs {
		t.Errorf("the search has found block %d in a memo", number)
		return BlockProofs{}
	}
	clear(contents[len(contents)-10:])
	for _, torn := range [][]byte{contents, contents[:len(contents)-10]} {
		require.Empty(t, slices.Collect(options.findBlocks(torn, 0)))
	}
}
