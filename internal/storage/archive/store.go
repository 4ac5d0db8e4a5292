package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common/lru"
	"golang.org/x/sync/errgroup"

	"github.com/zamora-pay/zanzibar/internal/base/broadcast"
	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/linkauth"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/state/ledger"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveapi"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveclient"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/certupload"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/scrub"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/statefiles"
	"github.com/zamora-pay/zanzibar/internal/storage/coldstore"
	"github.com/zamora-pay/zanzibar/internal/storage/datadir"
	"github.com/zamora-pay/zanzibar/internal/storage/history"
	"github.com/zamora-pay/zanzibar/internal/storage/migration"
)

// maxCommitBlocks bounds the blocks of one sync, so that a backlog frees its memory as it drains.
const maxCommitBlocks = 16

// Options configures a Store.
type Options struct {
	Directory string
	// EntriesDirectory is described at migration.Options.
	EntriesDirectory string
	Genesis          *chain.Genesis
	// GenesisAccountsFile is the path of the ledger snapshot at block 0.
	GenesisAccountsFile string
	// RetentionBlocks is the number of newest blocks that stay readable. 0 keeps all.
	RetentionBlocks uint64
	// WasNeverRestored is the operator's statement that no release with index format 1 has restored this chain.
	WasNeverRestored bool
	// Logger defaults to slog.Default.
	Logger *slog.Logger
	// Remote reads from the other producers. It may be nil.
	Remote *archiveclient.Client
	// Storage receives all final blocks, and serves those that the retention has deleted. It may be nil.
	Storage *coldstore.Store
	// NeedsSnapshot is described at statefiles.Options.
	NeedsSnapshot bool
	// Signer signs final blocks as the producer with ProducerIndex. It may be nil.
	Signer        chain.Signer
	ProducerIndex uint8
	// Verifier knows the key changes of all stored blocks. If it is nil, the keys of the genesis apply.
	Verifier *chain.Verifier

	// minSnapshotCost and minFastForwardCost replace their defaults in tests.
	minSnapshotCost, minFastForwardCost int64
	// These replace their defaults in tests.
	scrubPause, inventoryPeriod, sealDelay, snapshotCheckPeriod time.Duration
	// storageScrubPause replaces its default in tests.
	storageScrubPause time.Duration
	// disk is the zero value, except in the simulation.
	disk diskio.Disk
}

// Store is a producer's archive. It is safe for concurrent use.
type Store struct {
	options Options
	// state holds the snapshots and the height. It shares blocks.
	state        *statefiles.Files
	blocks       *history.Blocks
	genesisSeal  *chain.Entry
	segments     *history.Segments
	tail         *history.Tail
	manifest     *history.ManifestFile
	index        *history.Index
	prunedIndex  history.PrunedIndex
	load         *history.Load
	scrubber     *scrub.Scrubber
	pruningHolds pruningHolds
	// cold is nil without Options.Storage.
	cold *coldHistory
	// uploader is nil without Options.Remote.
	uploader      *certupload.Uploader
	authenticator *linkauth.Authenticator
	verifier      *chain.Verifier
	// finalityVotes holds the signatures that peers sent ahead of finality, or with a downloaded block. They are not verified.
	finalityVotes *lru.Cache[finalityVoteKey, chain.Signature]

	// unavailable holds the retained blocks that are not stored, and that every peer has refused as pruned. Only the backfill sets it.
	unavailable atomic.Pointer[history.Coverage]
	// unoffered holds the blocks that no peer offered when all of them last answered. Only the backfill sets it.
	unoffered atomic.Pointer[history.Coverage]
	// backfillInventoryAt is when the backfill last had the peers' inventories.
	backfillInventoryAt time.Time
	// deletedFloor is the block after the newest one that has expired, at any time, and is not stored.
	deletedFloor atomic.Uint64
	// initialDeletedFloor is the value of deletedFloor at Open.
	initialDeletedFloor uint64
	// lostIndex holds the pruned blocks whose index every peer lacked at the last attempt to copy it.
	lostIndex atomic.Pointer[history.Coverage]
	// isPeerRetentionLonger is set if a peer retained more blocks than this producer when it last answered.
	isPeerRetentionLonger atomic.Bool
	proofCopy             proofCopy
	storedEntries         StoredEntries
	exchange              finalityExchange
	upperTrees            *upperTreeCache
	// queued is notified when mu changes.
	queued broadcast.Signal
	// newestFinal is the newest block that the producer knows to be final, whether or not it is stored.
	newestFinal atomic.Pointer[archiveapi.BlockID]
	// tipGeneration is the generation of the last argument of SetTip.
	tipGeneration atomic.Uint64
	// isRestored is set once Restore has succeeded.
	isRestored atomic.Bool
	// waitingReaderCount counts the reads that wait for a queued block.
	waitingReaderCount atomic.Int32
	// queueSummary describes mu.blocks.
	queueSummary atomic.Pointer[queueSummary]

	// mu is never held during I/O. An element leaves it only once it is on disk.
	mu struct {
		sync.Mutex
		// blocks ascend. Those that Restore has queued may have gaps.
		blocks       []*chain.Block
		certificates map[uint64]chain.BlockCertificates
	}
}

// Open opens the archive in options.Directory, which it creates if it is missing. Call Restore, then Run.
func Open(options Options) (*Store, error) {
	options.scrubPause = cmp.Or(options.scrubPause, defaultScrubPause)
	options.inventoryPeriod = cmp.Or(options.inventoryPeriod, defaultInventoryPeriod)
	options.sealDelay = cmp.Or(options.sealDelay, defaultSealDelay)
	options.Logger = cmp.Or(options.Logger, slog.Default())
	store := &Store{options: options, genesisSeal: options.Genesis.BuildSeal(), load: history.NewLoad()}
	store.mu.certificates = map[uint64]chain.BlockCertificates{}
	store.queueSummary.Store(new(queueSummary))
	store.lostIndex.Store(new(history.Coverage))
	store.unavailable.Store(new(history.Coverage))
	store.unoffered.Store(new(history.Coverage))
	store.exchange.store = store
	store.upperTrees = newUpperTreeCache()
	verifier, err := archiveclient.SelectVerifier(options.Verifier, options.Genesis)
	if err != nil {
		return nil, err
	}
	store.authenticator, store.verifier = linkauth.New(wire.RoleProducer, verifier), verifier
	store.finalityVotes = lru.NewCache[finalityVoteKey, chain.Signature](
		options.Genesis.Members().QuorumSize() * keptFinalityBlockCount,
	)
	if options.Remote != nil {
		store.uploader = certupload.NewUploader(options.Remote, options.Genesis.Members())
		if options.Signer != nil {
			options.Remote.SetFinalityHandler(store.addDownloadedSignatures)
		}
	}
	if err := store.openFiles(options, verifier); err != nil {
		return nil, fmt.Errorf("open archive %s: %w", options.Directory, err)
	}
	if options.Storage != nil {
		store.cold = newColdHistory(store)
	}
	store.scrubber = scrub.Open(store.getPath(scrubProgressName))
	store.newestFinal.Store(new(store.findNewestStored()))
	store.initialDeletedFloor = store.findDeletedFloor()
	store.deletedFloor.Store(store.initialDeletedFloor)
	return store, nil
}

func (s *Store) openFiles(options Options, verifier *chain.Verifier) error {
	err := migration.MigrateArchive(context.Background(), migration.Options{
		Directory: options.Directory, EntriesDirectory: options.EntriesDirectory, Genesis: options.Genesis,
		Verifier: verifier, Logger: options.Logger, Disk: options.disk,
	})
	if err != nil {
		return err
	}
	if err := s.openManifest(); err != nil {
		return err
	}
	if s.tail, err = history.OpenTail(options.Directory, options.disk); err != nil {
		return err
	}
	s.state, err = statefiles.Open(statefiles.Options{
		Directory: options.Directory, Genesis: options.Genesis, GenesisAccountsFile: options.GenesisAccountsFile,
		Logger: options.Logger, Remote: options.Remote, Verifier: verifier, CheckSnapshot: s.checkSnapshot,
		NeedsSnapshot: options.NeedsSnapshot, HandleDownload: s.copyVoidsBeforeSnapshot, ReadProofs: s.tail.Read,
		Disk: options.disk, MinSnapshotCost: options.minSnapshotCost, MinFastForwardCost: options.minFastForwardCost,
		HasEntriesFrom: func(seal *chain.Entry) bool { return s.storedEntries.reachesBackTo(seal) },
	})
	if err != nil {
		return err
	}
	s.blocks = s.state.Blocks
	s.segments = history.NewSegments(s.blocks, s.tail)
	indexOptions := history.IndexOptions{Logger: options.Logger, Load: s.load, Disk: options.disk}
	if s.prunedIndex, err = history.OpenPrunedIndex(s.getPath(datadir.PrunedIndexName), indexOptions); err != nil {
		return err
	}
	s.index, err = history.OpenIndex(s.getPath(datadir.IndexName), indexOptions)
	return err
}

// openManifest follows the migration, so only a new archive has none.
func (s *Store) openManifest() error {
	if err := diskio.CreateDirectory(s.options.Directory); err != nil {
		return err
	}
	var damage error
	s.manifest, damage = history.OpenManifest(s.options.Directory, s.options.disk, history.Manifest{LacksProofs: true})
	if errors.Is(damage, fs.ErrNotExist) {
		err := s.manifest.Update(func(created *history.Manifest) { created.LacksProofs = false })
		if !diskio.IsDiskFull(err) {
			return err
		}
	} else if damage != nil {
		s.options.Logger.Error("the manifest is unreadable; it will be written again", "error", damage)
	}
	return nil
}

// SetStoredEntries gives the next Restore the producer's entry store. Without it, that store counts as empty.
func (s *Store) SetStoredEntries(stored StoredEntries) { s.storedEntries = stored }

// Restore is statefiles.Files.Restore. It also queues the final blocks up to its result that only the stored entries hold.
// It fails with ErrOtherChain if the peers promptly show that the local final chain has been replaced.
func (s *Store) Restore(ctx context.Context) (*ledger.Ledger, *chain.Entry, error) {
	stored := s.storedEntries
	defer func() { s.storedEntries = StoredEntries{} }()
	s.beginProofCopy(stored.IsReplaced)
	if seal := stored.findFinalSeal(); seal != nil {
		s.recordFinal(seal)
	}
	s.SetTip(stored.findTip())
	var comparing errgroup.Group
	if own := *s.newestFinal.Load(); s.options.Remote != nil && own.Number > 0 {
		comparing.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, statefiles.PeerStatusTimeout)
			defer cancel()
			return s.checkNotReplaced(ctx, own)
		})
	}
	accounts, seal, err := s.state.Restore(ctx)
	if err != nil {
		return nil, nil, errors.Join(err, comparing.Wait())
	} else if err := comparing.Wait(); err != nil {
		accounts.Close()
		return nil, nil, err
	}
	s.queueStoredBlocks(stored, seal)
	s.state.Height.Store(seal.Block)
	s.recordFinal(seal)
	s.isRestored.Store(true)
	return accounts, seal, nil
}

func (s *Store) getPath(name string) string { return filepath.Join(s.options.Directory, name) }

// Close releases the files. Call it after Run has returned.
func (s *Store) Close() error {
	if s.cold != nil {
		s.cold.close()
	}
	return errors.Join(s.index.Close(), s.prunedIndex.Close())
}

// Run writes blocks, certificates and snapshots, applies the retention, scrubs and fills gaps. It returns
// nil once ctx has ended and the queued blocks are written, or the first I/O error of the writer.
func (s *Store) Run(ctx context.Context, source archiveapi.SnapshotSource) error {
	group, groupCtx := errgroup.WithContext(ctx)
	// The index is flushed while the next blocks are written. The writer waits for the previous flush, which bounds the memory.
	flushRequests := make(chan struct{})
	group.Go(func() error { return s.writeQueue(groupCtx, flushRequests) })
	group.Go(func() error { return s.flushIndex(groupCtx, flushRequests) })
	group.Go(func() error {
		s.exchangeSignatures(groupCtx)
		return nil
	})
	group.Go(func() error {
		s.state.RunDeltas(groupCtx, source)
		return nil
	})
	if s.uploader != nil {
		group.Go(func() error {
			s.uploader.Run(groupCtx)
			return nil
		})
	}
	tasks := map[string]func(context.Context) error{
		"snapshot":     func(ctx context.Context) error { return s.saveSnapshotIfDue(ctx, source) },
		"prune":        s.prune,
		"reindex":      s.reindex,
		"backfill":     s.backfill,
		"pruned index": s.copyPrunedIndex,
		"proofs":       s.copyProofs,
		"scrub":        func(ctx context.Context) error { return s.scrubAfterPause(ctx, source) },
		"recheck":      s.recheckFiles,
		"seal":         s.sealFiles,
		"replication":  s.measureReplication,
		"voids":        func(ctx context.Context) error { return s.copyVoids(ctx, s.state.Height.Load()) },
	}
	if s.cold != nil {
		maps.Copy(tasks, s.cold.listTasks())
		// No request may delay the end of Run.
		defer context.AfterFunc(groupCtx, s.cold.cancel)()
	}
	for name, task := range tasks {
		group.Go(func() error {
			s.state.RepeatTask(groupCtx, name, task)
			return nil
		})
	}
	for _, lane := range history.ListStaggeredMergeLanes(int(s.options.ProducerIndex)) {
		group.Go(func() error {
			s.state.RepeatTask(
				groupCtx,
				"merge",
				func(ctx context.Context) error { return s.mergeIndexFiles(ctx, lane) },
			)
			return nil
		})
	}
	if err := group.Wait(); err != nil && ctx.Err() == nil {
		return fmt.Errorf("archive %s: %w", s.options.Directory, err)
	}
	return nil
}

func (s *Store) writeQueue(ctx context.Context, flushRequests chan<- struct{}) error {
	writer := s.blocks.NewWriter()
	defer writer.Close()
	for {
		queued := s.queued.GetChannel()
		isStopping := ctx.Err() != nil
		s.mu.Lock()
		blocks := s.mu.blocks[:min(len(s.mu.blocks), maxCommitBlocks)]
		certificates := slices.Collect(maps.Values(s.mu.certificates))
		s.mu.Unlock()

		if err := diskio.RetryWhileFull(ctx, s.options.Logger, s.createDirectories); err != nil {
			return err
		}
		if err := s.writeCertificates(ctx, certificates); err != nil {
			return err
		}
		if err := s.writeBlocks(ctx, writer, blocks); err != nil {
			return err
		}
		if len(blocks) > 0 {
			select {
			case flushRequests <- struct{}{}:
			case <-ctx.Done():
			}
			continue
		} else if isStopping {
			return writer.Finish(ctx)
		}
		select {
		case <-queued:
		case <-time.After(certificateDelay):
		case <-ctx.Done():
		}
	}
}

// createDirectories creates again those that were deleted while the producer runs. The scrub repairs their contents.
func (s *Store) createDirectories() (err error) {
	for _, name := range []string{datadir.BlocksName, datadir.IndexName, datadir.PrunedIndexName, datadir.SnapshotsName} {
		err = cmp.Or(err, diskio.CreateDirectory(s.getPath(name)))
	}
	return err
}

// writeBlocks stores blocks, which are the front of the queue, and removes them from it.
func (s *Store) writeBlocks(ctx context.Context, writer *history.BlockWriter, blocks []*chain.Block) error {
	if len(blocks) == 0 {
		return nil
	}
	if err := s.storeVotedFinality(ctx, blocks); err != nil {
		return err
	}
	if err := s.storeBlocks(ctx, writer, blocks); err != nil {
		return err
	}
	byteCount := 0
	for _, block := range blocks {
		s.state.CountReplayCost(block)
		s.load.RecordBlock(block)
		byteCount += block.EstimateMemory()
	}
	s.mu.Lock()
	s.state.Height.Store(max(s.state.Height.Load(), blocks[len(blocks)-1].Number()))
	// blocks may refer to an array that the queue has outgrown.
	clear(s.mu.blocks[:len(blocks)])
	s.mu.blocks = s.mu.blocks[len(blocks):]
	s.summarizeQueue(-byteCount)
	s.mu.Unlock()
	s.state.Progress.Notify()
	return nil
}

func (s *Store) flushIndex(ctx context.Context, requests <-chan struct{}) error {
	for {
		select {
		case <-requests:
			if err := s.index.Flush(ctx); err != nil {
				return err
			}
		case <-ctx.Done():
			return nil
		}
	}
}

// storeBlocks makes blocks durable and indexes them in memory. The items are sorted while the disk works.
func (s *Store) storeBlocks(ctx context.Context, writer *history.BlockWriter, blocks []*chain.Block) error {
	pace := s.newPace(ctx, blocks[0])
	var publishers []func()
	var indexing sync.WaitGroup
	defer indexing.Wait()
	indexing.Go(func() {
		for _, block := range blocks {
			publishers = append(publishers, s.index.PrepareAtPace(block, pace))
		}
	})
	for _, block := range blocks {
		if s.blocks.GetCoverage().Covers(block.Number(), block.Number()) {
			continue
		}
		if err := writer.AppendAtPace(ctx, block, pace); err != nil {
			return err
		}
	}
	if err := writer.Commit(); err != nil {
		return err
	}
	indexing.Wait()
	for _, publish := range publishers {
		publish()
	}
	return nil
}
