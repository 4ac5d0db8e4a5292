package history

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

// provenChain has the blocks 1 to 3, each with two batches. Its finality certificates have three signatures.
type provenChain struct {
	blocks []*chain.Block
	// lesser certifies the first batch of each block. proofs is complete, and has a detached certificate.
	lesser, proofs []BlockProofs
}

var provenBlocks = Range{1, 3}

func newProvenChain() (built provenChain) {
	network := chainfixture.NewNetworkOfSize(1, 5)
	branch := network.NewBranch()
	branch.OpenQuorumEpoch()
	for range provenBlocks.Last {
		first := branch.AddTransfers(chainfixture.Transfer{Receiver: 1})
		second := branch.AddTransfers(chainfixture.Transfer{Receiver: 2})
		seal := branch.Seal()
		lesser, complete := NewBlockProofs(seal.Block), NewBlockProofs(seal.Block)
		lesser.Certificates.Attached = network.Certify(first, first)
		complete.Certificates.Attached = network.Certify(second, second)
		complete.Certificates.Detached = []*chain.DetachedCertificate{
			chain.DetachCertificate(lesser.Certificates.Attached, []*chain.Entry{first}),
		}
		complete.Finality = network.SignFinality(chain.SummarizeBlock(seal), 0, 2, 4)
		built.lesser, built.proofs = append(built.lesser, lesser), append(built.proofs, complete)
	}
	built.blocks = branch.Blocks[1:]
	return built
}

func openSegments(t testing.TB, directory string) *Segments {
	tail, err := OpenTail(directory, diskio.Disk{})
	require.NoError(t, err)
	return NewSegments(openBlocks(t, filepath.Join(directory, "blocks")), tail)
}

// seal returns a store whose only segment has the chain and proofs, and the path of that segment.
func (c provenChain) seal(t testing.TB, proofs []BlockProofs) (_ *Segments, path string) {
	store := openSegments(t, t.TempDir())
	require.NoError(t, store.WriteProofs(proofs))
	require.NoError(t, appendBlocks(t, store.blocks, c.blocks).Finish(t.Context()))
	require.NoError(t, store.Seal(t.Context(), SealOptions{}))
	require.Zero(t, store.tail.CountBlocks())
	path = filepath.Join(store.blocks.directory, FormatSegmentName(provenBlocks))
	require.Equal(t, []string{path}, listFiles(t, store.blocks.directory))
	return store, path
}

func requireProofs(t testing.TB, store *Segments, expected []BlockProofs) {
	t.Helper()
	actual, err := store.ReadProofs(provenBlocks)
	require.NoError(t, err)
	require.Equal(t, chain.MustEncodeRLP(expected), chain.MustEncodeRLP(actual))
}

func readFile(t testing.TB, path string) []byte {
	contents, err := os.ReadFile(path)
	require.NoError(t, err)
	return contents
}

func keepProofs(_ *chain.Block, proofs BlockProofs) (BlockProofs, error) { return proofs, nil }

func importSegment(store *Segments, blocks Range, contents []byte) error {
	return store.Import(blocks, func(output io.Writer) error {
		_, err := output.Write(contents)
		return err
	}, keepProofs)
}

func TestLateProofsGiveTheSameSegmentAsTimelyOnes(t *testing.T) {
	t.Parallel()
	built := newProvenChain()
	_, expectedPath := built.seal(t, built.proofs)
	store, path := built.seal(t, built.lesser)
	require.NoError(t, store.WriteProofs(built.proofs))
	require.NoError(t, store.WriteProofs(built.lesser))
	requireProofs(t, store, built.proofs)
	requireProofs(t, openSegments(t, filepath.Dir(store.blocks.directory)), built.proofs)

	require.NoError(t, store.Seal(t.Context(), SealOptions{CompleteDelay: time.Hour}))
	require.NotZero(t, store.tail.CountBlocks())
	require.NoError(t, store.Seal(t.Context(), SealOptions{}))
	require.Zero(t, store.tail.CountBlocks())
	require.Equal(t, readFile(t, expectedPath), readFile(t, path))
}

func TestFileThatLacksAProofWaitsLonger(t *testing.T) {
	t.Parallel()
	built, store := newProvenChain(), openSegments(t, t.TempDir())
	require.NoError(t, appendBlocks(t, store.blocks, built.blocks).Finish(t.Context()))
	for index, proofs := range built.proofs {
		require.NoError(t, store.WriteProofs([]BlockProofs{proofs}))
		require.NoError(t, store.Seal(t.Context(), SealOptions{IncompleteDelay: time.Hour}))
		require.Equal(t, index == len(built.proofs)-1, store.blocks.listFiles()[0].isSealed)
	}
}

func TestImportKeepsTheBetterProofsOfTheSegmentThatItReplaces(t *testing.T) {
	t.Parallel()
	built := newProvenChain()
	_, lesserPath := built.seal(t, built.lesser)
	store, _ := built.seal(t, built.proofs)
	require.NoError(t, importSegment(store, provenBlocks, readFile(t, lesserPath)))
	requireProofs(t, store, built.proofs)
}

func TestCorruptionAtEveryOffsetOfASegmentIsFoundAndLosesAtMostOneRecord(t *testing.T) {
	t.Parallel()
	built := newProvenChain()
	store, path := built.seal(t, built.proofs)
	contents := readFile(t, path)
	file := bytes.NewReader(contents)
	ignoreBlock := func(*chain.Block, BlockProofs) error { return nil }
	require.NoError(t, VerifySegment(file, file.Size(), provenBlocks, ignoreBlock))
	for offset := range contents {
		contents[offset] ^= 0x10
		corrupt, isTrailerCorrupt := store.blocks.listFiles()[0].findDamage(file, file.Size())
		require.True(t, len(corrupt) > 0 || isTrailerCorrupt, "offset %d", offset)
		require.ErrorIs(t, VerifySegment(file, file.Size(), provenBlocks, ignoreBlock), errCorrupt, "offset %d", offset)
		salvaged, _ := segmentReader{file, file.Size(), provenBlocks}.salvageProofs()
		lostCount := len(corrupt) + len(salvaged) - len(slices.DeleteFunc(salvaged, BlockProofs.IsEmpty))
		require.LessOrEqual(t, lostCount, 1, "offset %d", offset)
		contents[offset] ^= 0x10
	}
}

func TestSegmentWithACorruptTableIsRewrittenWithoutAPeer(t *testing.T) {
	t.Parallel()
	built := newProvenChain()
	store, path := built.seal(t, built.proofs)
	expected := readFile(t, path)
	require.NoError(t, os.Truncate(path, int64(len(expected)-4*tableItemBytes-1)))
	requireProofs(t, store, built.proofs)
	require.EqualValues(t, 1, store.blocks.CountDamagedFiles())
	require.NoError(t, store.Seal(t.Context(), SealOptions{}))
	require.Equal(t, expected, readFile(t, path))
}

func TestImportRefusesBlocksThatDoNotLink(t *testing.T) {
	t.Parallel()
	built := newProvenChain()
	built.blocks[1] = buildBlocks(2)[2]
	_, path := built.seal(t, nil)
	store := openSegments(t, t.TempDir())
	require.ErrorContains(t, importSegment(store, provenBlocks, readFile(t, path)), "block 2 does not match")
	require.Empty(t, listFiles(t, store.blocks.directory))
}

func TestTornWriteOfTheTailLosesOnlyItself(t *testing.T) {
	t.Parallel()
	built, directory := newProvenChain(), t.TempDir()
	store := openSegments(t, directory)
	for _, proofs := range append([][]BlockProofs{built.lesser}, slices.Collect(slices.Chunk(built.proofs, 1))...) {
		require.NoError(t, store.WriteProofs(proofs))
	}
	flipByte(t, store.tail.path, len(readFile(t, store.tail.path))-2*diskio.PageBytes+100)
	requireProofs(t, openSegments(t, directory), []BlockProofs{built.proofs[0], built.lesser[1], built.proofs[2]})

	for _, expected := range []bool{true, false} {
		isDamaged, err := store.tail.Scrub(t.Context(), nil)
		require.NoError(t, err)
		require.Equal(t, expected, isDamaged)
	}
	requireProofs(t, openSegments(t, directory), built.proofs)
}

func TestProofsOfAFailedSyncCountOnlyOnceTheyAreWrittenAgain(t *testing.T) {
	t.Parallel()
	built, store := newProvenChain(), openSegments(t, t.TempDir())
	require.NoError(t, store.WriteProofs(built.lesser))
	store.tail.disk.Device = failingSync{}
	require.ErrorIs(t, store.WriteProofs(built.proofs), syscall.EIO)
	requireProofs(t, store, built.lesser)
	require.ErrorIs(t, store.WriteProofs(built.proofs), syscall.EIO, "the retry must write again")
	store.tail.disk.Device = nil
	require.NoError(t, store.WriteProofs(built.proofs))
	requireProofs(t, store, built.proofs)
}

func FuzzImportSegment(f *testing.F) {
	built := newProvenChain()
	_, path := built.seal(f, built.proofs)
	f.Add(readFile(f, path))
	f.Fuzz(func(t *testing.T, contents []byte) {
		store := openSegments(t, t.TempDir())
		err := importSegment(store, provenBlocks, contents)
		require.Equal(t, err == nil, len(listFiles(t, store.blocks.directory)) == 1)
		segmentReader{bytes.NewReader(contents), int64(len(contents)), provenBlocks}.salvageProofs()
	})
}

func FuzzTailAndManifest(f *testing.F) {
	f.Add(encodeTailRecord(newProvenChain().proofs))
	f.Add(encodeCheckedRecord(&storedManifest{Version: manifestVersion}))
	f.Fuzz(func(t *testing.T, contents []byte) {
		directory := t.TempDir()
		for _, name := range []string{TailName, ManifestName} {
			require.NoError(t, os.WriteFile(filepath.Join(directory, name), contents, diskio.FileMode))
		}
		_, err := OpenTail(directory, diskio.Disk{})
		require.NoError(t, err)
		if manifest, damage := OpenManifest(directory, diskio.Disk{}, Manifest{Floor: 7}); damage != nil {
			require.EqualValues(t, 7, manifest.Get().Floor)
		}
	})
}
