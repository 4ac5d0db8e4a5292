package archive

import (
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/storage/datadir"
	"github.com/zamora-pay/zanzibar/internal/storage/history"
	"github.com/zamora-pay/zanzibar/internal/testing/archivetest"
)

const (
	surplusBackupHeight = 10
	// surplusIndexHeight is the last block of the first index file.
	surplusIndexHeight = 128
)

// newSurplusArchive returns a directory as an earlier release restored it, and the chain that restarts from it. Its blocks end at
// surplusBackupHeight. It has later certificates of the lost chain, and that chain's first index file in the subdirectory indexName.
func newSurplusArchive(t *testing.T, indexName string) (directory string, restarted *archivetest.Chain) {
	lost := startProducer(t, archivetest.NewChain(t, 130), Options{RetentionBlocks: 1}).advance(surplusBackupHeight).takeSnapshot()
	directory = t.TempDir()
	copyDirectory := func(name string) {
		require.NoError(t, os.CopyFS(filepath.Join(directory, name), os.DirFS(lost.getPath(name))))
	}
	copyDirectory(datadir.SnapshotsName)
	copyDirectory(datadir.BlocksName)
	lost.advance(surplusIndexHeight)
	archivetest.WaitUntil(t, func() bool { return lost.index.GetDurableCoverage().Covers(1, surplusIndexHeight) })
	if indexName == datadir.PrunedIndexName {
		lost.advance(129).takeSnapshot().advance(130).takeSnapshot()
		archivetest.WaitUntil(t, func() bool { return lost.prunedIndex.GetCoverage().Covers(1, surplusIndexHeight) })
	}
	lost.stop()
	copyDirectory(indexName)
	copyDirectory(datadir.CertificatesName)
	return directory, archivetest.NewForkedChain(t, 300, surplusBackupHeight+1)
}

// runWithoutRepair runs use with a producer that leaves the surplus, as an earlier release does.
func runWithoutRepair(t *testing.T, final *archivetest.Chain, options Options, use func(*testProducer)) {
	path := filepath.Join(options.Directory, verifiedName)
	require.NoError(t, os.WriteFile(path, nil, diskio.FileMode))
	producer := startProducer(t, final, options)
	use(producer)
	producer.stop()
	require.NoError(t, os.Remove(path))
}

func (p *testProducer) waitUntilVerified() *testProducer {
	archivetest.WaitUntil(p.t, func() bool { return !p.surplusRepair.isPending.Load() })
	require.FileExists(p.t, p.getPath(verifiedName))
	p.waitUntilComplete()
	return p
}

func TestSurplusAboveTheNewestBlockIsDeleted(t *testing.T) {
	t.Parallel()
	for _, indexName := range []string{datadir.IndexName, datadir.PrunedIndexName} {
		t.Run(indexName, func(t *testing.T) {
			t.Parallel()
			directory, final := newSurplusArchive(t, indexName)
			producer := startProducer(t, final, Options{Directory: directory}).waitUntilVerified().advance(30)
			final.CheckReader(t, producer, 1, 30)
		})
	}
}

func TestSurplusBelowTheNewestBlockIsRepaired(t *testing.T) {
	t.Parallel()
	for _, indexName := range []string{datadir.IndexName, datadir.PrunedIndexName} {
		// The chain is within the surplus, or has passed it.
		for _, height := range []uint64{20, 140} {
			t.Run(fmt.Sprint(indexName, height), func(t *testing.T) {
				t.Parallel()
				directory, final := newSurplusArchive(t, indexName)
				runWithoutRepair(t, final, Options{Directory: directory}, func(earlier *testProducer) { earlier.advance(height) })
				// The certificates that the surplus displaced are lost, unless a peer has them.
				peer := startProducer(t, final, Options{}).advance(height)
				producer := startProducer(t, final, Options{Directory: directory, Remote: newClient(final, peer.endpoint)}).waitUntilVerified()
				require.NoError(t, producer.copyBetterCertificates(t.Context(), diskio.NewPacer(scrubBytesPerSecond, 1)))
				producer.stop()

				producer = startProducer(t, final, Options{Directory: directory}).advance(150)
				producer.waitUntilComplete()
				final.CheckReader(t, producer, 1, 150)
			})
		}
	}
}

func TestSurplusCertificatesOfAPeerAreNotCopied(t *testing.T) {
	t.Parallel()
	directory, final := newSurplusArchive(t, datadir.IndexName)
	runWithoutRepair(t, final, Options{Directory: directory}, func(peer *testProducer) {
		uncertified := *final
		uncertified.Certificates = nil
		producer := startProducer(t, &uncertified, Options{Remote: newClient(final, peer.advance(30).endpoint)}).advance(30)
		require.NoError(t, producer.copyBetterCertificates(t.Context(), diskio.NewPacer(scrubBytesPerSecond, 1)))
		for _, block := range final.Blocks[1:31] {
			stored, err := producer.certificates.Read(block.Number())
			require.NoError(t, err)
			for _, copied := range []*chain.Certificate{stored.Attached, producer.copyCertificates(t.Context(), block).Attached} {
				if copied != nil || block.Number() <= surplusBackupHeight {
					require.Equal(t, final.Certificates[block.Number()], copied)
				}
			}
		}
	})
}

func TestCertificatesOfStoredEntriesAreNoSurplus(t *testing.T) {
	t.Parallel()
	final, directory := archivetest.NewChain(t, 30), t.TempDir()
	open := final.Blocks[surplusBackupHeight+1]
	for final.Certificates[open.Number()] == nil {
		open = final.Blocks[open.Number()+1]
	}
	runWithoutRepair(t, final, Options{Directory: directory}, func(earlier *testProducer) {
		earlier.advance(open.Number() - 1).PutCertificates(chain.BlockCertificates{Block: open.Number(), Attached: final.Certificates[open.Number()]})
	})
	held, err := restoreProducer(t, final, Options{Directory: directory}, StoredEntries{Entries: open.Entries}).certificates.Read(open.Number())
	require.NoError(t, err)
	require.Equal(t, final.Certificates[open.Number()], held.Attached)
}

// The retention has deleted the only copies of the blocks that the surplus kept out of the index.
func TestPaymentThatWasPrunedUnderASurplusIsNotDenied(t *testing.T) {
	t.Parallel()
	directory, final := newSurplusArchive(t, datadir.PrunedIndexName)
	options := Options{Directory: directory, RetentionBlocks: 5}
	runWithoutRepair(t, final, options, func(earlier *testProducer) { earlier.advance(200) })
	// A restart ends a block file, which the retention can then delete.
	runWithoutRepair(t, final, options, func(earlier *testProducer) {
		earlier.advance(290).takeSnapshot().advance(300).takeSnapshot()
		archivetest.WaitUntil(t, func() bool { return !earlier.blocks.GetCoverage().Covers(surplusBackupHeight+1, surplusBackupHeight+1) })
	})
	convertIndexToVersion1(t, directory)
	producer := startProducer(t, final, options).waitUntilVerified()
	// A replaced producer copies the pruned index, and must not trust it either.
	replaced := startProducer(t, final, Options{RetentionBlocks: 5, Remote: newClient(final, producer.endpoint)})
	replaced.waitForHistory()
	block := final.Blocks[surplusBackupHeight+1]
	require.NotZero(t, block.SealEntry().Count)
	for _, reader := range []*testProducer{producer, replaced} {
		for _, payment := range block.Payments() {
			_, err := reader.FindLocalPayment(payment.Hash, 300)
			require.ErrorIs(t, err, chainview.ErrPaymentMaybePruned)
		}
		_, err := reader.FindLocalBlock(block.SealEntry().Seal().BlockHash, 300)
		require.ErrorIs(t, err, chainview.ErrPruned)
		_, err = reader.ReadPaymentPage(common.Address{1}, chain.Slot{}, 300, 1)
		require.ErrorIs(t, err, chainview.ErrPruned)
	}
}

func TestAbsenceIsReportedUnlessAnEarlierIndexMayHaveASurplus(t *testing.T) {
	t.Parallel()
	final := archivetest.NewChain(t, 300)
	options := Options{Directory: t.TempDir(), RetentionBlocks: 5}
	findUnknownPayment := func(options Options, use func(*testProducer)) error {
		producer := startProducer(t, final, options)
		defer producer.stop()
		use(producer)
		producer.waitUntilComplete()
		location, err := producer.FindLocalPayment(common.Hash{1}, producer.DurableHeight())
		require.Nil(t, location)
		return err
	}
	require.NoError(t, findUnknownPayment(options, func(producer *testProducer) { producer.advance(200) }))
	convertIndexToVersion1(t, options.Directory)
	require.NoError(t, findUnknownPayment(options, func(*testProducer) {}), "the blocks are still stored")
	require.ErrorIs(t, findUnknownPayment(options, func(producer *testProducer) {
		producer.advance(290).takeSnapshot().advance(300).takeSnapshot()
		archivetest.WaitUntil(t, func() bool { return !producer.blocks.GetCoverage().Covers(1, 1) })
	}), chainview.ErrPaymentMaybePruned)
	options.WasNeverRestored = true
	require.NoError(t, findUnknownPayment(options, func(*testProducer) {}))
}

// convertIndexToVersion1 rewrites the index files of a stopped archive without the items that version 2 has added.
func convertIndexToVersion1(t *testing.T, directory string) {
	const pageHeaderBytes, itemBytes, footerBytes, currentFooterBytes = 16, 16, 44, 56
	const itemsPerPage = (diskio.PageBytes - pageHeaderBytes) / itemBytes
	paths, err := filepath.Glob(filepath.Join(directory, "*index", "*.index"))
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		contents, err := os.ReadFile(path)
		require.NoError(t, err)
		var items, converted []byte
		// The file has one group, which ends with its fence page.
		leafBytes := len(contents)/diskio.PageBytes*diskio.PageBytes - diskio.PageBytes
		for page := range slices.Chunk(contents[:leafBytes], diskio.PageBytes) {
			for item := range slices.Chunk(page[pageHeaderBytes:][:binary.BigEndian.Uint32(page[4:])*itemBytes], itemBytes) {
				if history.Key(binary.BigEndian.Uint64(item)) <= history.VoidKey {
					items = append(items, item...)
				}
			}
		}
		for pageItems := range slices.Chunk(items, itemsPerPage*itemBytes) {
			page := make([]byte, diskio.PageBytes)
			binary.BigEndian.PutUint32(page[4:], uint32(len(pageItems)/itemBytes))
			binary.BigEndian.PutUint64(page[8:], uint64(len(converted)/diskio.PageBytes))
			copy(page[pageHeaderBytes:], pageItems)
			binary.BigEndian.PutUint32(page, diskio.ComputeChecksum(page[4:]))
			converted = append(converted, page...)
		}
		footer := contents[len(contents)-currentFooterBytes:][:footerBytes]
		binary.BigEndian.PutUint64(footer[8:], 1)
		binary.BigEndian.PutUint64(footer[32:], uint64(len(items)/itemBytes))
		binary.BigEndian.PutUint32(footer[40:], diskio.ComputeChecksum(footer[:40]))
		require.NoError(t, os.WriteFile(path, append(converted, footer...), diskio.FileMode))
	}
}
