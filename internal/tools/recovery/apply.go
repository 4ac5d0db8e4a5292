package recovery

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/broker"
	"github.com/zamora-pay/zanzibar/internal/network/transport"
	"github.com/zamora-pay/zanzibar/internal/node/brokernode"
	"github.com/zamora-pay/zanzibar/internal/node/config"
	"github.com/zamora-pay/zanzibar/internal/node/producernode"
	"github.com/zamora-pay/zanzibar/internal/producer"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/storage/archive"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveapi"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveclient"
	"github.com/zamora-pay/zanzibar/internal/storage/datadir"
	"github.com/zamora-pay/zanzibar/internal/storage/entrystore"
	"github.com/zamora-pay/zanzibar/internal/storage/evidencefile"
	"github.com/zamora-pay/zanzibar/internal/storage/keyring"
	"github.com/zamora-pay/zanzibar/internal/tools/recovery/planner"
)

// peerTimeout bounds the wait for the other producers, which are normally stopped.
const peerTimeout = 2 * time.Second

// Apply prepares a stopped producer or broker for the generation of the plan in the directory. node has its keys.
// A broker needs only the plan file.
func (e Evidence) Apply(ctx context.Context, node *config.Node, unixTime uint64) (_ *planner.Report, err error) {
	file, err := e.readPlan(node.Genesis)
	if err != nil {
		return nil, err
	}
	directory, err := openStoppedNode(node)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, directory.Close()) }()
	if node.ID.Role == wire.RoleBroker {
		err = e.applyToBroker(node, directory, &file.Report)
	} else {
		err = e.usePlan(node.Genesis, file, func(plan *planner.Plan) error {
			if err := checkSameReport(&plan.Report, &file.Report); err != nil {
				return err
			}
			return e.applyToProducer(ctx, node, directory, plan, unixTime)
		})
	}
	if err != nil {
		return nil, fmt.Errorf("apply the plan to %s: %w", node.ID, err)
	}
	return &file.Report, nil
}

func checkSameReport(computed, stored *planner.Report) error {
	computedJSON, computedError := json.Marshal(computed)
	storedJSON, storedError := json.Marshal(stored)
	if err := errors.Join(computedError, storedError); err != nil || bytes.Equal(computedJSON, storedJSON) {
		return err
	}
	return fmt.Errorf("%s differs from what its evidence gives; plan again with this program", PlanName)
}

func (e Evidence) applyToBroker(node *config.Node, directory *datadir.Directory, report *planner.Report) error {
	if _, err := (chain.Schedule{Genesis: node.Genesis}).Merge(report.Changes); err != nil {
		return fmt.Errorf("%s: %w", PlanName, err)
	}
	disk, err := e.inspectBroker(directory)
	if err != nil {
		return err
	}
	if generation := chain.GetGeneration(disk.greatestEpoch); generation >= report.Generation {
		return fmt.Errorf("%w: the broker holds entries of generation %d", planner.ErrAlreadyVoted, generation)
	}
	if disk.fence > report.Generation {
		return fmt.Errorf("its fence is generation %d, and the plan has only %d; add its evidence and plan again",
			disk.fence, report.Generation)
	}
	request := broker.FenceRequest{Generation: report.Generation, IsPlanned: true}
	if err := brokernode.Fence(directory, request, e.Logger); err != nil {
		return err
	}
	return brokernode.InstallChanges(directory, report.Changes, report.Generation)
}

// applyToProducer writes the entry store last and by a rename. Until then the producer has only gained final blocks.
func (e Evidence) applyToProducer(
	ctx context.Context, node *config.Node, directory *datadir.Directory, plan *planner.Plan, unixTime uint64,
) (err error) {
	entries := entryStorePaths{directory.EntriesPath(), plan.Generation}
	contents, err := entrystore.Read(entries.findNewest(), e.Logger)
	if err != nil {
		return err
	}
	if contents.ReadFailure != nil {
		return fmt.Errorf("%w; try again, or move %s away", contents.ReadFailure, entries.findNewest())
	}
	target := planner.Producer{
		Index: uint8(node.ID.Index), UnixTime: unixTime,
		Stored: &producer.Stored{Entries: contents.Entries, State: contents.State, IsDamaged: contents.IsDamaged},
	}
	if target.Archived, err = archive.InspectNewestSeal(directory.ArchivePath(), node.Genesis, e.Logger); err != nil {
		return err
	}
	if target.Archived.IsZero() && plan.BaseSource.Node.Role != wire.RoleProducer {
		if err := checkHistoryIsStored(ctx, node, plan.Base); err != nil {
			return err
		}
	}
	if target.Signer, err = newSigner(node, plan); err != nil {
		return err
	}
	disk, err := plan.BuildProducerDisk(target)
	if errors.Is(err, planner.ErrAlreadyApplied) {
		return nil
	} else if err != nil {
		return err
	}
	if err := e.checkRequiredBlocks(ctx, node, directory, plan); err != nil {
		return err
	}
	if err := checkPeers(ctx, node, plan.Generation); err != nil {
		return err
	}
	if err := checkStorageIsIdle(ctx, node, plan); err != nil {
		return err
	}
	if err := errors.Join(directory.RaiseVersion(), directory.Invalidate()); err != nil {
		return err
	}
	if err := e.importFinalChain(ctx, node, directory, plan); err != nil {
		return err
	}
	// The note may hold a vote that the plan gives up.
	if err := os.Remove(producernode.GetVoteNotePath(node)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return e.replaceEntryStore(entries, disk)
}

// newSigner fails unless the producer can sign the blocks that it must start with.
func newSigner(node *config.Node, plan *planner.Plan) (chain.Signer, error) {
	schedule := chain.Schedule{Genesis: node.Genesis, Changes: plan.Changes}
	if block, isMissing := node.Keyring.FindMissingKey(schedule, plan.Final.Block+1); isMissing &&
		block <= plan.Height+1 {
		return nil, fmt.Errorf("%s lacks key %s, with which %s signs block %d",
			node.Keyring.Path, keyring.GetKey(schedule, node.ID, block), node.ID, block)
	}
	return &chain.ScheduledSigner{
		Setting: chain.SettingProducerKey, Index: uint8(node.ID.Index), Keyring: node.Keyring,
		GetSchedule: func() chain.Schedule { return schedule }, Fallback: chain.NullSigner{},
	}, nil
}

// checkPeers fails if a running producer has built on generation. Safety does not depend on it: a disk that joins late
// has no vote note, so its peers' answers expose it like any old disk.
func checkPeers(ctx context.Context, node *config.Node, generation uint64) error {
	options := archiveclient.Options{Genesis: node.Genesis}
	for index := range node.Genesis.Members().Peers(uint8(node.ID.Index)) {
		peer := wire.Producer(index)
		client, baseURL := transport.NewArchiveClient(node.Credentials, peer, node.Producers[index])
		options.Producers = append(options.Producers, archiveapi.Endpoint{Node: peer, Client: client, BaseURL: baseURL})
	}
	peers := archiveclient.New(options)
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	var group errgroup.Group
	for index, peer := range options.Producers {
		group.Go(func() error {
			answer, err := peers.CompareBlock(ctx, index, archiveapi.IdentifyBlock(node.Genesis.BuildSeal()))
			if err != nil || answer.TipGeneration < generation {
				return nil
			}
			return fmt.Errorf("%w: %s runs in generation %d; start this producer with an empty disk instead",
				planner.ErrAlreadyVoted, peer.Node, answer.TipGeneration)
		})
	}
	return group.Wait()
}

func (e Evidence) importFinalChain(
	ctx context.Context, node *config.Node, directory *datadir.Directory, plan *planner.Plan,
) error {
	verifier, err := chain.NewVerifier(node.Genesis)
	if err != nil {
		return err
	}
	verifier.SetChanges(plan.Changes)
	store, err := archive.Open(archive.Options{
		Directory: directory.ArchivePath(), Genesis: node.Genesis, GenesisAccountsFile: node.GenesisAccountsFile,
		Logger: e.Logger, Verifier: verifier, EntriesDirectory: directory.EntriesPath(),
	})
	if err != nil {
		return err
	}
	err = store.ImportRecovered(diskio.WithoutRetry(ctx), archive.RecoveredChain{
		SnapshotPath: evidencefile.GetSnapshotPath(e.Directory, plan.Base), SnapshotHeight: plan.Base.Block,
		VisitBlocks: plan.VisitFinalBlocks, Certificates: plan.ListCertificates(),
		FinalityCertificates: plan.ListFinalityCertificates(), OldestBlock: plan.OldestBlock,
	})
	return errors.Join(err, store.Close())
}

// entryStorePaths names a producer's entry store, and those that the plans of one generation have replaced.
type entryStorePaths struct {
	current    string
	generation uint64
}

func (p entryStorePaths) getReplaced(number int) string {
	return fmt.Sprintf("%s.before-%d.%d", p.current, p.generation, number)
}

func (p entryStorePaths) countReplaced() (count int) {
	for exists(p.getReplaced(count + 1)) {
		count++
	}
	return count
}

// findNewest returns the current store, unless a run was killed between its two renames.
func (p entryStorePaths) findNewest() string {
	if count := p.countReplaced(); count > 0 && !exists(p.current) {
		return p.getReplaced(count)
	}
	return p.current
}

func exists(path string) bool {
	_, err := os.Lstat(path)
	return err == nil
}

func (e Evidence) replaceEntryStore(paths entryStorePaths, disk *planner.ProducerDisk) error {
	pending := paths.current + ".tmp"
	if err := os.RemoveAll(pending); err != nil {
		return err
	}
	store, _, err := entrystore.Open(pending, entrystore.Options{Logger: e.Logger, FailsIfFull: true})
	if err != nil {
		return err
	}
	if err := errors.Join(store.Write(disk.Entries, disk.State), store.Close()); err != nil {
		return err
	}
	if exists(paths.current) {
		if err := diskio.RenameDurably(paths.current, paths.getReplaced(paths.countReplaced()+1)); err != nil {
			return err
		}
	}
	return diskio.RenameDurably(pending, paths.current)
}
