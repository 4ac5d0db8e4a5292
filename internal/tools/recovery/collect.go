// Package recovery has the steps of "zanzibar recover", which continues a chain after a majority of its producers has
// lost its disks. Package planner makes the decisions.
//
// Each step works on one node and an evidence directory. It can be repeated, also after it was killed, and it deletes
// nothing that a node has stored.
package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/broker"
	"github.com/zamora-pay/zanzibar/internal/node/adminport"
	"github.com/zamora-pay/zanzibar/internal/node/config"
	"github.com/zamora-pay/zanzibar/internal/node/gatewayloop"
	"github.com/zamora-pay/zanzibar/internal/producer"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/backup"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/statefiles"
	"github.com/zamora-pay/zanzibar/internal/storage/changefile"
	"github.com/zamora-pay/zanzibar/internal/storage/datadir"
	"github.com/zamora-pay/zanzibar/internal/storage/entrystore"
	"github.com/zamora-pay/zanzibar/internal/storage/evidencefile"
	"github.com/zamora-pay/zanzibar/internal/storage/history"
	"github.com/zamora-pay/zanzibar/internal/storage/migration"
)

const (
	// gatewayTimeout and maxGatewayBytes bound the download of a gateway's memory.
	gatewayTimeout  = time.Minute
	maxGatewayBytes = 4 << 30
)

// Evidence is an evidence directory.
type Evidence struct {
	Directory string
	// Logger gets a line for each file that is damaged or unreadable.
	Logger *slog.Logger
}

// Collection describes a new evidence file.
type Collection struct {
	evidencefile.Summary
	FileName   string
	EntryCount int
	// GreatestBlock is that of the entries.
	GreatestBlock uint64
	// HasMemory is set if a running gateway has supplied its memory.
	HasMemory bool

	// greatestEpoch is that of the entries.
	greatestEpoch uint64
}

func (c *Collection) String() string {
	text := fmt.Sprintf("%d entries up to block %d", c.EntryCount, c.GreatestBlock)
	if c.EntryCount == 0 {
		text = "no entries"
	}
	if c.Snapshot.Block > 0 {
		text += fmt.Sprintf(", the snapshot of block %d", c.Snapshot.Block)
	}
	if c.HasMemory {
		text += ", with its memory"
	}
	if c.HasFailedRead {
		text += ", without what was unreadable"
	}
	return fmt.Sprintf("Collected %s into %s: %s.", c.Source, c.FileName, text)
}

// collector writes one evidence file.
type collector struct {
	Evidence
	*Collection
	ctx     context.Context
	genesis *chain.Genesis
	writer  *evidencefile.Writer
}

func (e Evidence) collect(
	ctx context.Context, genesis *chain.Genesis, source string, fill func(*collector) error,
) (_ *Collection, err error) {
	c := &collector{Evidence: e, Collection: new(Collection), ctx: ctx, genesis: genesis}
	c.GenesisHash, c.Source = genesis.ComputeHash(), source
	c.FileName, err = evidencefile.Create(e.Directory,
		func(writer *evidencefile.Writer) (*evidencefile.Summary, error) {
			c.writer = writer
			return &c.Summary, errors.Join(fill(c), ctx.Err())
		})
	if err != nil {
		return nil, fmt.Errorf("collect %s: %w", source, err)
	}
	return c.Collection, nil
}

// CollectNode copies what a node holds, whether or not it runs. It changes nothing on the node.
func (e Evidence) CollectNode(ctx context.Context, node *config.Node) (*Collection, error) {
	directory, err := datadir.Inspect(node.DataDirectory, node.ID, node.Genesis.ComputeHash())
	if err != nil {
		return nil, err
	}
	return e.collect(ctx, node.Genesis, node.ID.String(),
		func(c *collector) error { return c.addNode(node, directory) })
}

// CollectBackup copies the newest state of the backup at path.
func (e Evidence) CollectBackup(ctx context.Context, genesis *chain.Genesis, path string) (*Collection, error) {
	return e.collect(ctx, genesis, evidencefile.BackupSource, func(c *collector) error {
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		defer file.Close()
		defer context.AfterFunc(ctx, func() { _ = file.Close() })()
		extracted, err := os.MkdirTemp(e.Directory, "backup-*.tmp")
		if err != nil {
			return err
		}
		defer os.RemoveAll(extracted)
		if c.Blocks, err = backup.ExtractNewest(file, c.GenesisHash, extracted); err != nil {
			return err
		}
		if err := c.addSnapshot(statefiles.ListSnapshotPaths(extracted)); err != nil {
			return err
		}
		return c.addArchive(extracted)
	})
}

func (c *collector) addNode(node *config.Node, directory *datadir.Directory) (err error) {
	c.Changes, err = changefile.Read(directory.ConfigChangesPath())
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		c.Logger.Warn("the stored configuration changes are left out", "error", err)
		c.recordFailure(err)
	}
	switch node.ID.Role {
	case wire.RoleProducer:
		return c.addProducer(node, directory)
	case wire.RoleBroker:
		return c.addBroker(directory)
	case wire.RoleGateway:
		return c.addGateway(node, directory)
	}
	return errors.New("a verifier holds no evidence")
}

// recordFailure takes the reason for which something is left out, or nil.
func (c *collector) recordFailure(err error) {
	if errors.Is(err, diskio.ErrReadFailed) || diskio.IsUnreadable(err) || errors.Is(err, fs.ErrPermission) {
		c.HasFailedRead = true
	}
}

func (c *collector) addEntry(entry *chain.Entry) {
	c.writer.AddEntry(entry)
	c.EntryCount++
	c.GreatestBlock = max(c.GreatestBlock, entry.Block)
	c.greatestEpoch = max(c.greatestEpoch, entry.Epoch)
}

// addProducer reads the entry store first. A running producer moves blocks from there to its archive.
func (c *collector) addProducer(node *config.Node, directory *datadir.Directory) error {
	contents, err := entrystore.Visit(directory.EntriesPath(), c.Logger, c.addEntry)
	if err != nil {
		return err
	}
	c.HasStorage = node.HistoryURL != ""
	c.recordFailure(contents.ReadFailure)
	stored := producer.Stored{State: contents.State, IsDamaged: contents.IsDamaged}
	state, err := stored.Summarize()
	if err != nil {
		return err
	}
	c.Promised, c.Accepted, c.Final, c.IsIntact = state.Promised, state.Accepted, state.Final, !state.NeedsRecovery
	for _, certificate := range state.Certificates {
		c.writer.AddCertificate(certificate)
	}
	finalityCertificates, err := stored.ListFinalityCertificates()
	if err != nil {
		return err
	}
	for _, certificate := range finalityCertificates {
		c.writer.AddFinalityCertificate(certificate)
	}
	snapshots := append(statefiles.ListSnapshotPaths(directory.ArchivePath()), node.GenesisAccountsFile)
	if err := c.addSnapshot(snapshots); err != nil {
		return err
	}
	if err := c.addArchive(directory.ArchivePath()); err != nil {
		return err
	}
	c.RetentionFloor, c.RetentionBlocks = c.findRetentionFloor(directory), node.RetentionBlocks
	return nil
}

// findRetentionFloor follows addArchive. A producer without a final block says nothing about the history.
func (c *collector) findRetentionFloor(directory *datadir.Directory) uint64 {
	if c.Final.Block == 0 {
		return 0
	}
	// Without a floor, as after a restore, the blocks before the oldest count as pruned.
	manifest, _ := history.OpenManifest(directory.ArchivePath(), diskio.Disk{}, history.Manifest{})
	return cmp.Or(manifest.Get().Floor, c.OldestBlock, c.Snapshot.Block+1)
}

// addSnapshot copies the first of paths that is intact.
func (c *collector) addSnapshot(paths []string) (err error) {
	err = errors.New("there is no snapshot")
	for _, path := range paths {
		c.Snapshot, err = evidencefile.AddSnapshot(c.Directory, path, c.genesis)
		if err == nil || diskio.IsDiskFull(err) {
			break
		}
		c.Logger.Warn("a snapshot is left out", "path", path, "error", err)
		c.recordFailure(err)
	}
	c.Final = chain.MaxPosition(c.Final, c.Snapshot)
	return err
}

// addArchive copies the blocks after Snapshot from an archive, with their certificates.
func (c *collector) addArchive(archivePath string) error {
	// A running producer moves proofs from the tail to its segments, so the tail is read first.
	tail, err := history.OpenTail(archivePath, diskio.Disk{})
	if err != nil {
		return err
	}
	c.recordFailure(tail.CheckFullyRead())
	blocks, err := history.InspectBlocks(filepath.Join(archivePath, datadir.BlocksName), c.Logger)
	if err != nil {
		return err
	}
	segments, earlier := history.NewSegments(blocks, tail), migration.InspectEarlierProofs(archivePath, c.genesis)
	readProofs := func(number uint64) history.BlockProofs {
		current, currentErr := segments.ReadProofs(history.Range{First: number, Last: number})
		unmigrated, err := earlier.Read(history.Range{First: number, Last: number})
		if err := errors.Join(currentErr, err); err != nil {
			c.Logger.Warn("certificates are left out", "block", number, "error", err)
			c.recordFailure(err)
		}
		return unmigrated[0].Merge(current[0])
	}
	err = c.addBlocks(blocks, func(seal *chain.Entry) {
		finality := readProofs(seal.Block).Finality
		if !c.IsStorage || finality.IsComplete() {
			c.Final = chain.MaxPosition(c.Final, seal.Position())
		}
		c.writer.AddFinalityCertificate(finality)
	})
	if err != nil {
		return err
	}
	c.Blocks = c.Blocks.Merge(blocks.GetKeptCoverage().Intersect(history.Coverage{{Last: c.Final.Block}}))
	// The archive also has certificates of blocks that are not final.
	for number := c.Snapshot.Block + 1; number <= c.GreatestBlock && c.ctx.Err() == nil; number++ {
		c.writer.AddBlockCertificates(readProofs(number).Certificates)
	}
	return nil
}

// addBlocks copies the readable blocks after Snapshot, and passes the seal of each to handleSeal.
func (c *collector) addBlocks(blocks *history.Blocks, handleSeal func(*chain.Entry)) error {
	if coverage := blocks.GetCoverage(); len(coverage) > 0 {
		c.OldestBlock = coverage[0].First
	}
	for _, stored := range blocks.GetCoverage() {
		for number := max(stored.First, c.Snapshot.Block+1); number <= stored.Last && c.ctx.Err() == nil; number++ {
			block, err := blocks.ReadUndecodedBlock(number)
			if errors.Is(err, history.ErrMissing) {
				continue
			} else if err != nil {
				return err
			}
			for _, entry := range block.Entries {
				c.addEntry(entry)
			}
			handleSeal(block.SealEntry())
		}
	}
	if blocks.GetUnreadableCoverage().GetHeight() > c.Snapshot.Block {
		c.HasFailedRead = true
	}
	return nil
}

func (c *collector) addBroker(directory *datadir.Directory) error {
	contents, err := entrystore.Visit(directory.EntriesPath(), c.Logger, c.addEntry)
	if err != nil {
		return err
	}
	c.recordFailure(contents.ReadFailure)
	state, err := broker.DecodeState(contents.State)
	if err != nil {
		return err
	}
	c.Summary.Fence = state.FenceGeneration
	c.IsIntact = !contents.IsDamaged && !state.MayLackAckedEntries && c.EntryCount > 0
	if state.Finality != nil {
		c.writer.AddFinalityCertificate(*state.Finality)
	}
	return nil
}

func (c *collector) addGateway(node *config.Node, directory *datadir.Directory) (err error) {
	if c.HasMemory, err = directory.IsInUse(); err != nil {
		return err
	}
	if c.HasMemory {
		if err := c.addGatewayMemory(node); err != nil {
			return fmt.Errorf("read the memory of the running gateway, which a restart would lose: %w", err)
		}
	}
	for _, name := range []string{datadir.BlocksName, datadir.LaterBlocksName} {
		blocks, err := history.InspectBlocks(filepath.Join(directory.StatePath(), name), c.Logger)
		if err != nil {
			return err
		}
		if err := c.addBlocks(blocks, func(*chain.Entry) {}); err != nil {
			return err
		}
	}
	return nil
}

func (c *collector) addGatewayMemory(node *config.Node) error {
	client, err := adminport.NewClient(node.CredentialFiles)
	if err != nil {
		return err
	}
	client.Timeout = gatewayTimeout
	url := "https://" + node.AdminListen + gatewayloop.EvidencePath
	request, err := http.NewRequestWithContext(c.ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	response, err := client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s answers %s", url, response.Status)
	}
	_, err = evidencefile.Read(io.LimitReader(response.Body, maxGatewayBytes), evidencefile.Visitor{
		VisitEntry: func(entry *chain.Entry, _ int64) error {
			c.addEntry(entry)
			return nil
		},
		VisitCertificate: c.writer.AddCertificate, VisitFinalityCertificate: c.writer.AddFinalityCertificate,
	})
	return err
}
