package migration

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/node/config"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/storage/datadir"
	"github.com/zamora-pay/zanzibar/internal/storage/history"
	"github.com/zamora-pay/zanzibar/internal/testing/faultydisk"
)

const fixtureDirectory = "../../../test/compatibility/testdata"

// fixtureBlocks includes all blocks of every fixture.
var fixtureBlocks = history.Range{First: 1, Last: 64}

// archiveContents is all that a migration must keep.
type archiveContents struct {
	Blocks      [][]byte
	Proofs      []history.BlockProofs
	PrunedIndex history.Coverage
	Floor       uint64
}

// extractFixture returns the options for the archive of a release.
func extractFixture(t *testing.T, name string) Options {
	root, bundle := t.TempDir(), "./nodes/producer-0"
	output, err := exec.Command(
		"tar",
		"-xzf",
		filepath.Join(fixtureDirectory, name),
		"-C",
		root,
		bundle,
	).CombinedOutput()
	require.NoError(t, err, "%s", output)
	genesis, err := config.ReadGenesis(filepath.Join(root, bundle, "genesis.json"))
	require.NoError(t, err)
	verifier, err := chain.NewVerifier(genesis)
	require.NoError(t, err)
	return Options{
		Directory: filepath.Join(root, bundle, "data", "archive"), Genesis: genesis, Verifier: verifier,
		Logger: slog.New(slog.DiscardHandler),
	}
}

func readBlocks(t *testing.T, options Options) (_ *history.Blocks, encoded [][]byte) {
	blocks, err := history.InspectBlocks(options.getPath(datadir.BlocksName), options.Logger)
	require.NoError(t, err)
	for number := fixtureBlocks.First; number <= fixtureBlocks.Last; number++ {
		if block, err := blocks.ReadEncodedBlock(number); err == nil {
			encoded = append(encoded, block)
		}
	}
	return blocks, encoded
}

func readEarlierContents(t *testing.T, options Options) (contents archiveContents) {
	var proofsErr, floorErr error
	_, contents.Blocks = readBlocks(t, options)
	contents.Proofs, proofsErr = InspectEarlierProofs(options.Directory, options.Genesis).Read(fixtureBlocks)
	contents.Floor, floorErr = readCheckedFile[uint64](options.getPath(floorName))
	files, err := listRangeFiles(options.getPath(datadir.PrunedIndexName), indexSuffix)
	require.NoError(t, errors.Join(proofsErr, floorErr, err))
	for _, blocks := range files {
		contents.PrunedIndex = contents.PrunedIndex.Merge(history.Coverage{blocks})
	}
	return contents
}

func readMigratedContents(t *testing.T, options Options) (contents archiveContents) {
	for _, name := range append([]string{floorName, voidsName, verifiedName}, EarlierDirectoryNames...) {
		_, err := os.Stat(options.getPath(name))
		require.ErrorIs(t, err, fs.ErrNotExist)
	}
	var blocks *history.Blocks
	blocks, contents.Blocks = readBlocks(t, options)
	tail, err := history.OpenTail(options.Directory, diskio.Disk{})
	require.NoError(t, err)
	contents.Proofs, err = history.NewSegments(blocks, tail).ReadProofs(fixtureBlocks)
	require.NoError(t, err)
	manifest, err := history.OpenManifest(options.Directory, diskio.Disk{}, history.Manifest{})
	require.NoError(t, err)
	contents.Floor = manifest.Get().Floor
	index, err := (&conversion{Options: options}).openIndex(datadir.PrunedIndexName)
	require.NoError(t, err)
	defer index.Close()
	contents.PrunedIndex = index.GetCoverage()
	return contents
}

// migrateWithFault returns the directory after a fault that follows operationCount writes and syncs, and after a power
// loss. It reports whether the fault came too late to matter.
func migrateWithFault(
	t *testing.T, options Options, fault faultydisk.Fault, operationCount int,
) (directory string, hasSucceeded bool) {
	copied, image := t.TempDir(), t.TempDir()
	require.NoError(t, os.CopyFS(copied, os.DirFS(options.Directory)))
	device, err := faultydisk.New(copied, image, uint64(operationCount))
	require.NoError(t, err)
	defer device.Close()
	device.Inject(fault, operationCount)
	options.Directory, options.Disk = copied, diskio.Disk{Device: device}
	err = MigrateArchive(t.Context(), options)
	require.NoError(t, device.CutPower())
	return image, err == nil
}

func TestMigrationOfEachReleaseSurvivesAFaultAtEveryWrite(t *testing.T) {
	for _, name := range []string{"v0.1.0.tar.gz", "d2651fa.tar.gz", "872b478.tar.gz", "pruned/872b478.tar.gz"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := extractFixture(t, name)
			expected := readEarlierContents(t, options)
			require.NotEmpty(t, expected.Blocks)
			require.True(t, slices.ContainsFunc(expected.Proofs, func(proofs history.BlockProofs) bool {
				return proofs.Certificates.Attached != nil
			}))
			for _, fault := range []faultydisk.Fault{faultydisk.PowerLoss, faultydisk.FullDisk, faultydisk.FailedSync} {
				operationCount := 0
				for hasSucceeded := false; !hasSucceeded; operationCount++ {
					resumed := options
					resumed.Directory, hasSucceeded = migrateWithFault(t, options, fault, operationCount)
					require.NoError(t, MigrateArchive(t.Context(), resumed))
					require.Equal(
						t,
						chain.MustEncodeRLP(expected),
						chain.MustEncodeRLP(readMigratedContents(t, resumed)),
						"fault %d after %d operations",
						fault,
						operationCount,
					)
				}
				require.Greater(t, operationCount, 8)
			}
		})
	}
}

func FuzzEarlierFiles(f *testing.F) {
	f.Add(make([]byte, finalitySlotBytes))
	f.Fuzz(func(t *testing.T, contents []byte) {
		c := &conversion{Options: Options{Directory: t.TempDir(), Logger: slog.New(slog.DiscardHandler)}}
		if len(contents) >= finalitySlotBytes {
			// A valid checksum lets the input reach the decoder.
			binary.BigEndian.PutUint32(contents, diskio.ComputeChecksum(contents[4:finalitySlotBytes]))
		}
		path := c.getPath("file")
		require.NoError(t, os.WriteFile(path, contents, diskio.FileMode))
		require.NoError(
			t,
			visitSlots(path, finalitySlotBytes, history.Range{}, func(uint64, *chain.FinalityCertificate) {}),
		)
		_, err := readCheckedFile[history.VoidSet](path)
		require.NoError(t, err)
		if err := c.convertIndexFile(path, fixtureBlocks); err != nil {
			require.ErrorIs(t, err, errCorruptPage)
		}
	})
}
