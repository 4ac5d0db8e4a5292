package archive

import (
	"archive/tar"
	"encoding/binary"
	"errors"
	"fmt"
	"hash"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/storage/datadir"
	"github.com/zamora-pay/zanzibar/internal/storage/entrystore"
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
	downgradeArchive(t, lost.chain, lost.options.Directory)
	copyDirectory(indexName)
	copyDirectory(earlierCertificatesName)
	return directory, archivetest.NewForkedChain(t, 300, surplusBackupHeight+1)
}

// runWithoutRepair runs use with a producer that leaves the surplus, as an earlier release does.
func runWithoutRepair(t *testing.T, final *archivetest.Chain, options Options, use func(*testProducer)) {
	require.NoError(t, os.WriteFile(filepath.Join(options.Directory, "verified"), nil, diskio.FileMode))
	producer := startProducer(t, final, options)
	use(producer)
	producer.stop()
	downgradeArchive(t, final, options.Directory)
}

const earlierCertificatesName = "certificates"

// downgradeArchive gives a stopped archive the layout of a release before 872b478: it has no manifest, and its attached
// certificates are in a slot file.
func downgradeArchive(t *testing.T, final *archivetest.Chain, directory string) {
	const blockCount, slotHeaderBytes = 4096, 8
	store := openStore(t, final, Options{Directory: directory})
	proofs, err := store.segments.ReadProofs(history.Range{Last: blockCount - 1})
	require.NoError(t, errors.Join(err, store.Close()))
	var contents []byte
	for _, held := range proofs[:400] {
		slot := make([]byte, slotHeaderBytes+192*(len(final.Network.Brokers)+1))
		if held.Certificates.Attached != nil {
			length := copy(slot[slotHeaderBytes:], chain.MustEncodeRLP(held.Certificates.Attached))
			binary.BigEndian.PutUint32(slot[4:], 1<<16|uint32(length))
			binary.BigEndian.PutUint32(slot, diskio.ComputeChecksum(slot[4:]))
		}
		contents = append(contents, slot...)
	}
	path := filepath.Join(directory, earlierCertificatesName, "000000000000-000000004095.certificates")
	require.NoError(
		t,
		errors.Join(diskio.CreateDirectory(filepath.Dir(path)), os.WriteFile(path, contents, diskio.FileMode)),
	)
	for _, name := range []string{history.ManifestName, history.TailName} {
		require.NoError(t, os.RemoveAll(filepath.Join(directory, name)))
	}
	segmentPaths, err := filepath.Glob(filepath.Join(directory, datadir.BlocksName, "*"+history.SegmentSuffix))
	require.NoError(t, err)
	for _, path := range segmentPaths {
		// A block file may have bytes after its table.
		require.NoError(t, os.Rename(path, strings.TrimSuffix(path, history.SegmentSuffix)+".blocks"))
	}
}

// earlierBackupWriter writes a backup of format version 2.
type earlierBackupWriter struct {
	t        *testing.T
	tar      *tar.Writer
	checksum hash.Hash32
}

func newEarlierBackupWriter(
	t *testing.T,
	output io.Writer,
	final *archivetest.Chain,
	height uint64,
) earlierBackupWriter {
	writer := earlierBackupWriter{t, tar.NewWriter(output), crc32.NewIEEE()}
	writer.addFile("manifest.json", fmt.Appendf(nil, `{"formatVersion": 2, "genesisHash": "%s", "height": %d}`,
		final.Network.Genesis.ComputeHash(), height))
	return writer
}

func (w earlierBackupWriter) addFile(name string, contents []byte) {
	require.NoError(w.t, w.tar.WriteHeader(&tar.Header{Name: name, Size: int64(len(contents))}))
	w.checksum.Write(append([]byte(name), contents...))
	_, err := w.tar.Write(contents)
	require.NoError(w.t, err)
}

func (w earlierBackupWriter) finish() {
	w.addFile("checksum.json", fmt.Append(nil, w.checksum.Sum32()))
	require.NoError(w.t, w.tar.Close())
}

func TestSurplusAboveTheNewestBlockIsDeleted(t *testing.T) {
	t.Parallel()
	for _, indexName := range []string{datadir.IndexName, datadir.PrunedIndexName} {
		t.Run(indexName, func(t *testing.T) {
			t.Parallel()
			directory, final := newSurplusArchive(t, indexName)
			producer := startProducer(t, final, Options{Directory: directory}).advance(30)
			producer.waitUntilComplete()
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
				producer := startProducer(
					t,
					final,
					Options{Directory: directory, Remote: newClient(final, peer.endpoint)},
				)
				producer.waitUntilComplete()
				require.NoError(t, producer.copyBetterCertificates(t.Context(), producer.load.NewScrubPacer(1)))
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
		require.NoError(t, producer.copyBetterCertificates(t.Context(), producer.load.NewScrubPacer(1)))
		replaced := openWithoutHistory(t, peer, 0, peer.endpoint)
		require.NoError(t, replaced.fillGap(t.Context(), history.Range{First: 1, Last: 30}))
		for _, block := range final.Blocks[1:31] {
			for _, store := range []*Store{producer.Store, replaced} {
				stored, err := store.segments.ReadCertificates(block.Number())
				require.NoError(t, err)
				if stored.Attached != nil || block.Number() <= surplusBackupHeight {
					require.Equal(t, final.Certificates[block.Number()], stored.Attached)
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
	options := Options{Directory: directory, EntriesDirectory: t.TempDir()}
	entries, _, err := entrystore.Open(options.EntriesDirectory, entrystore.Options{SegmentBytes: 64 << 10})
	require.NoError(t, err)
	require.NoError(t, errors.Join(entries.Write(open.Entries, nil), entries.Close()))
	held, err := restoreProducer(
		t,
		final,
		options,
		StoredEntries{Entries: open.Entries},
	).segments.ReadCertificates(
		open.Number(),
	)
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
	producer := startProducer(t, final, options)
	producer.waitUntilComplete()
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
	require.NoError(t, os.RemoveAll(filepath.Join(directory, history.ManifestName)))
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
