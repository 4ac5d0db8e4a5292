package recovery

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/base/keyfile"
	"github.com/zamora-pay/zanzibar/internal/network/clusterca"
	"github.com/zamora-pay/zanzibar/internal/network/transport"
	"github.com/zamora-pay/zanzibar/internal/node/config"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/backup"
	"github.com/zamora-pay/zanzibar/internal/storage/coldstore"
	"github.com/zamora-pay/zanzibar/internal/storage/datadir"
	"github.com/zamora-pay/zanzibar/internal/storage/history"
	"github.com/zamora-pay/zanzibar/internal/storage/keyring"
	"github.com/zamora-pay/zanzibar/internal/tools/recovery/planner"
)

// writeBlocks writes blocks to one finished file in directory.
func (d *disks) writeBlocks(directory string, blocks []*chain.Block) *history.Segments {
	stored, err := history.OpenBlocks(directory, history.BlocksOptions{Logger: d.evidence.Logger})
	require.NoError(d, err)
	writer := stored.NewWriter()
	for _, block := range blocks {
		require.NoError(d, writer.Append(d.Context(), block))
	}
	require.NoError(d, writer.Finish(d.Context()))
	tail, err := history.OpenTail(d.TempDir(), diskio.Disk{})
	require.NoError(d, err)
	return history.NewSegments(stored, tail)
}

// writeBackup returns the path of a backup of the whole branch.
func (d *disks) writeBackup() string {
	var contents, snapshot bytes.Buffer
	seal, accounts := d.branch.Head(), d.branch.CloneAccounts()
	require.NoError(d, accounts.WriteSnapshot(&snapshot, seal, accounts.Checkpoint()))
	stream, err := backup.NewWriter(&contents, d.network.Genesis.ComputeHash(), seal.Block)
	require.NoError(d, err)
	name := "snapshots/" + fmt.Sprintf(datadir.SnapshotNameFormat, seal.Block)
	require.NoError(d, stream.AddFile(name, int64(snapshot.Len()), func(output io.Writer) error {
		_, err := snapshot.WriteTo(output)
		return err
	}))
	segments := d.writeBlocks(d.TempDir(), d.branch.Blocks[1:])
	_, err = segments.VisitFiles(seal.Block, func(name string, byteCount int64, write func(io.Writer) error) error {
		return stream.AddFile("blocks/"+name, byteCount, write)
	})
	require.NoError(d, errors.Join(err, stream.Finish()))
	path := filepath.Join(d.TempDir(), "backup")
	require.NoError(d, os.WriteFile(path, contents.Bytes(), 0o600))
	return path
}

// loadKeys gives producer-0 its signing key.
func (d *disks) loadKeys() *config.Node {
	node, path := d.nodes["producer-0"], filepath.Join(d.TempDir(), "signing.key")
	// This is the seed of that key in chainfixture.NewNetwork(1).
	seed := [ed25519.SeedSize]byte{1, 0}
	require.NoError(d, keyfile.Append(path, keyfile.Block{Key: ed25519.NewKeyFromSeed(seed[:])}))
	node.Producers = []string{"127.0.0.1:0", "127.0.0.1:0", "127.0.0.1:0"}
	authority, err := clusterca.Create(filepath.Join(d.TempDir(), "ca"))
	require.NoError(d, err)
	files, err := authority.Issue(d.TempDir(), node.ID, time.Hour)
	require.NoError(d, err)
	node.Credentials, err = transport.LoadCredentials(node.ID, node.Genesis.ComputeHash(), files)
	require.NoError(d, err)
	node.Keyring, err = keyring.Load(path, node.ID, node.Genesis)
	require.NoError(d, err)
	return node
}

func TestStartedReplacementMustBeRestoredFromTheCollectedBackup(t *testing.T) {
	d := createDisks(t)
	node, backupPath := d.loadKeys(), d.writeBackup()
	d.writeBlocks(filepath.Join(node.DataDirectory, "archive", "blocks"), d.branch.Blocks[1:2])
	_, err := d.evidence.CollectBackup(t.Context(), node.Genesis, backupPath)
	require.NoError(t, err)
	d.fenceAndPlan()
	_, err = d.evidence.Apply(t.Context(), node, testTime)
	require.ErrorContains(t, err, "only a backup has the blocks 2 to 3")

	node.DataDirectory = t.TempDir()
	file, err := os.Open(backupPath)
	require.NoError(t, err)
	defer file.Close()
	_, err = backup.Restore(t.Context(), file, node.DataDirectory, node.ID, node.Genesis)
	require.NoError(t, err)
	_, err = d.evidence.Apply(t.Context(), node, testTime)
	require.NoError(t, err)
}

func TestPlanAccountsForTheStorageOfACollectedProducer(t *testing.T) {
	d := createDisks(t)
	d.nodes["producer-0"].HistoryURL = "file:///absent"
	for name := range d.nodes {
		d.fence(name, testTime)
	}
	_, err := d.evidence.WritePlan(d.network.Genesis, d.statement)
	require.ErrorIs(t, err, planner.ErrUnreadSource)
}

func TestAllBlocksAfterALostObjectAreCollected(t *testing.T) {
	const height = detachedPageBlockCount + 10
	d := createDisks(t)
	d.branch.SealUntil(height + 1)
	// The brokers have the first blocks.
	d.uploadBlocks(d.createStorage(), 3)
	_, err := d.evidence.CollectHistory(t.Context(), d.nodes["producer-0"])
	require.NoError(t, err)
	require.EqualValues(t, height, d.fenceAndPlan().KeptBlock)
}

// createStorage gives producer-0 an object storage with the opening balances.
func (d *disks) createStorage() *coldstore.Store {
	node := d.nodes["producer-0"]
	node.HistoryURL = "file://" + d.TempDir()
	storage, err := node.OpenHistory()
	require.NoError(d, err)
	withoutLimit := func(output io.Writer) io.Writer { return output }
	require.NoError(d, storage.PutSnapshot(d.Context(), node.GenesisAccountsFile, withoutLimit))
	return storage
}

// uploadBlocks stores the blocks of the branch from first on, with one finality signature each.
func (d *disks) uploadBlocks(storage *coldstore.Store, first uint64) {
	segments := d.writeBlocks(d.TempDir(), d.branch.Blocks[first:])
	for _, block := range d.branch.Blocks[first:] {
		only := history.Range{First: block.Number(), Last: block.Number()}
		copied, err := segments.PlanCopy(only, func(proofs []history.BlockProofs) {
			proofs[0].Finality = d.network.SignFinality(chain.SummarizeBlock(block.SealEntry()), 0)
		})
		require.NoError(d, err)
		require.NoError(d, storage.PutBlock(d.Context(), copied, ""))
	}
}

func TestPlanIsNotAppliedWhileAnotherClusterWritesTheStorage(t *testing.T) {
	d := createDisks(t)
	node, storage := d.loadKeys(), d.createStorage()
	d.uploadBlocks(storage, 1)
	_, err := d.evidence.CollectHistory(t.Context(), node)
	require.NoError(t, err)
	d.fenceAndPlan()
	d.branch.SealUntil(10)
	d.uploadBlocks(storage, 4)
	_, err = d.evidence.Apply(t.Context(), node, testTime)
	require.ErrorContains(t, err, "another cluster writes it")

	_, err = d.evidence.CollectHistory(t.Context(), node)
	require.NoError(t, err)
	require.EqualValues(t, 9, d.fenceAndPlan().KeptBlock)
	_, err = d.evidence.Apply(t.Context(), node, testTime)
	require.NoError(t, err)
}

// planFromStorage uploads a chain and its snapshot at height, deletes the objects of lostBlocks, and plans without any
// producer. The brokers have only the first blocks.
func (d *disks) planFromStorage(height uint64, lostBlocks ...uint64) (*planner.Report, error) {
	return d.planFromDamagedStorage(height, os.Remove, lostBlocks...)
}

// planFromDamagedStorage is planFromStorage with damageObject in place of the deletion.
func (d *disks) planFromDamagedStorage(
	height uint64, damageObject func(path string) error, lostBlocks ...uint64,
) (*planner.Report, error) {
	node, storage := d.loadKeys(), d.createStorage()
	d.branch.SealUntil(height + 1)
	path, accounts := filepath.Join(d.TempDir(), "snapshot"), d.branch.CloneAccounts()
	require.NoError(d, diskio.WriteFile(path, func(file io.Writer) error {
		return accounts.WriteSnapshot(file, d.branch.Head(), accounts.Checkpoint())
	}))
	withoutLimit := func(output io.Writer) io.Writer { return output }
	require.NoError(d, storage.SignSnapshot(d.Context(), path, 0, d.network.Producers[0], withoutLimit))
	require.NoError(d, storage.PutSnapshot(d.Context(), path, withoutLimit))
	d.branch.SealUntil(height + 3)
	d.uploadBlocks(storage, 1)
	for _, number := range lostBlocks {
		name := history.FormatSegmentName(history.Range{First: number, Last: number})
		paths, err := filepath.Glob(filepath.Join(strings.TrimPrefix(node.HistoryURL, "file://"), "*/blocks/*", name))
		require.NoError(d, err)
		require.NoError(d, damageObject(paths[0]))
	}
	node.DataDirectory = d.TempDir()
	_, err := d.evidence.CollectHistory(d.Context(), node)
	require.NoError(d, err)
	d.statement.Lost = []string{"producer-0", "producer-1", "producer-2", "broker-3", "broker-4"}
	for name := range d.nodes {
		d.fence(name, testTime)
	}
	return d.evidence.WritePlan(d.network.Genesis, d.statement)
}

func TestPlanRefusesAGapBelowTheSnapshotOfTheStorage(t *testing.T) {
	_, err := createDisks(t).planFromStorage(20, 10, 11)
	require.ErrorContains(t, err, "no source has the final blocks 10 to 11")
}

func TestBackupIsRequiredForAGapInsideTheStorage(t *testing.T) {
	d := createDisks(t)
	d.branch.SealUntil(16)
	_, err := d.evidence.CollectBackup(t.Context(), d.network.Genesis, d.writeBackup())
	require.NoError(t, err)
	_, err = d.planFromStorage(20, 10)
	require.NoError(t, err)
	_, err = d.evidence.Apply(t.Context(), d.nodes["producer-0"], testTime)
	require.ErrorContains(t, err, "only a backup has the blocks 10 to 10")
}

func TestPlanWithoutAProducerRegainsABlockThatTheStorageLacks(t *testing.T) {
	report, err := createDisks(t).planFromStorage(3, 2)
	require.NoError(t, err)
	require.Equal(t, history.Coverage{{First: 2, Last: 2}}, report.RegainedBlocks)
}

func TestPlanIsAppliedWithoutTheObjectOfItsSnapshotsBlock(t *testing.T) {
	d := createDisks(t)
	_, err := d.planFromStorage(3, 3)
	require.NoError(t, err)
	_, err = d.evidence.Apply(t.Context(), d.nodes["producer-0"], testTime)
	require.NoError(t, err)
}

func truncateObject(path string) error { return os.Truncate(path, 0) }

func TestPlanRegainsABlockWhoseObjectIsCorrupt(t *testing.T) {
	report, err := createDisks(t).planFromDamagedStorage(3, truncateObject, 2)
	require.NoError(t, err)
	require.Equal(t, history.Coverage{{First: 2, Last: 2}}, report.RegainedBlocks)
}

func TestPlanRefusesACorruptObjectWithoutAnotherCopy(t *testing.T) {
	_, err := createDisks(t).planFromDamagedStorage(20, func(path string) error {
		contents, err := os.ReadFile(path)
		return errors.Join(err, os.WriteFile(path, make([]byte, len(contents)), 0o600))
	}, 10)
	require.ErrorContains(t, err, "no source has the final blocks 10 to 10")
}

func TestBackupIsRequiredForACorruptObject(t *testing.T) {
	d := createDisks(t)
	d.branch.SealUntil(16)
	_, err := d.evidence.CollectBackup(t.Context(), d.network.Genesis, d.writeBackup())
	require.NoError(t, err)
	_, err = d.planFromDamagedStorage(20, truncateObject, 10)
	require.NoError(t, err)
	_, err = d.evidence.Apply(t.Context(), d.nodes["producer-0"], testTime)
	require.ErrorContains(t, err, "only a backup has the blocks 10 to 10")
}

func TestCollectionIgnoresSnapshotsAboveTheMaximum(t *testing.T) {
	d := createDisks(t)
	_, err := d.planFromStorage(20)
	require.NoError(t, err)
	for maxSnapshotBlock, expectedBlock := range map[uint64]uint64{19: 0, 20: 20} {
		collection, err := d.evidence.CollectHistoryFromSnapshot(t.Context(), d.nodes["producer-0"], maxSnapshotBlock)
		require.NoError(t, err)
		require.Equal(t, expectedBlock, collection.Snapshot.Block)
		require.EqualValues(t, 22, collection.GreatestBlock)
	}
}
