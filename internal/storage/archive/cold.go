package archive

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/lru"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/zamora-pay/zanzibar/internal/storage/coldstore"
	"github.com/zamora-pay/zanzibar/internal/storage/history"
)

// blockSet is a history.Coverage that is safe for concurrent use.
type blockSet struct {
	mutex    sync.Mutex
	coverage history.Coverage
}

func (b *blockSet) get() history.Coverage {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.coverage
}

func (b *blockSet) add(added history.Coverage) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.coverage = b.coverage.Merge(added)
}

func (b *blockSet) remove(removed history.Coverage) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.coverage = b.coverage.Subtract(removed)
}

func (b *blockSet) set(replacement history.Coverage) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.coverage = replacement
}

func countBlocks(blocks history.Coverage) uint64 {
	return blocks.GetHeight() - blocks.CountMissing(1, blocks.GetHeight())
}

func selectBlock(number uint64) history.Coverage {
	return history.Coverage{{First: number, Last: number}}
}

// coldHistory is a producer's use of the object storage. Its tasks read the block files, so no failure or delay of the
// storage reaches the writer. A block passes three of them:
//
//  1. uploadNewBlocks stores it within seconds. The producers take turns, and stand in for each other.
//  2. checkOlderBlocks looks at it again after the upload window, which also catches up after an outage.
//  3. verifyExpiredBlocks reads it back just before the retention deletes it, on every producer.
//
// Each of them uploads the block again if the object is absent, corrupt, or lacks a proof. The tasks of coldscrub.go
// keep checking it afterwards.
type coldHistory struct {
	*Store
	storage *coldstore.Store
	// ctx ends with Run, or at Close. It belongs to the requests that have no other.
	ctx    context.Context
	cancel context.CancelFunc

	// uploaded, checked and verified hold the blocks that have passed each of the three tasks.
	uploaded, checked, verified blockSet
	amended                     amendedBlocks
	// storedAt belongs to uploadNewBlocks, and savedAt to checkOlderBlocks.
	storedAt                     map[uint64]time.Time
	savedAt                      time.Time
	comparedMemory, uploadMemory *semaphore.Weighted
	// verifyingSince is when verifyExpiredBlocks last had nothing left to do, or nil if it has nothing now.
	verifyingSince atomic.Pointer[time.Time]
	// yieldingLookups paces the index requests of the lookups while the uploads are behind.
	yieldingLookups *rate.Limiter
	// copiedProofsFloor belongs to checkExpiredProofsAreUploaded.
	copiedProofsFloor uint64

	record *storageRecordFile
	// seen holds the blocks that have had an object, at any URL. lost holds those that must have one and do not, and
	// corrupt those whose object fails its verification.
	seen, lost, corrupt blockSet
	// isRecordSaved and recheckedAt belong to repairMissingBlocks.
	isRecordSaved bool
	recheckedAt   time.Time
	// outdated holds the blocks whose object is larger at the previous URL, and so may have more proofs there.
	// comparedHeight, up to which that was checked since the start, belongs to scrubListing.
	outdated       blockSet
	comparedHeight uint64
	// previousStorages are those of the earlier URLs, newest first. They are only read.
	previousStorages []*coldstore.Store

	// coldIndex is nil until its files have been read.
	coldIndex atomic.Pointer[history.Index]
	// indexFiles and filters are set before coldIndex.
	indexFiles *coldstore.IndexStorage
	filters    *history.KeyFilters
	// unsigned is described at coldstore.IndexOptions. indexed holds every block of which this release has had a file.
	unsigned, indexed blockSet
	// absent holds the expired blocks without an index that neither a storage nor a peer can supply.
	absent blockSet
	// unlinked holds the blocks whose objects nothing shows to be of this chain, because a later one is lost.
	unlinked blockSet
	// These belong to indexStoredBlocks.
	listedDamageCount uint64
	unlinkedResetAt   time.Time
	// linked holds, by generation, the blocks of that generation which are known to be of this chain. Two final blocks
	// differ only if their generations do.
	linked struct {
		sync.Mutex
		byGeneration map[uint64]history.Coverage
	}
	// finalSeals holds the seal hashes of blocks that were final, although their objects lack a quorum's signatures.
	finalSeals *lru.Cache[common.Hash, struct{}]
	cache      *coldCache
}

func newColdHistory(store *Store) *coldHistory {
	cold := &coldHistory{
		Store: store, storage: store.options.Storage, storedAt: map[uint64]time.Time{},
		comparedMemory: semaphore.NewWeighted(maxComparedBytes), cache: newColdCache(),
		yieldingLookups: rate.NewLimiter(yieldingRequestsPerSecond, yieldingRequestsPerSecond),
		uploadMemory:    semaphore.NewWeighted(maxComparedBytes),
		finalSeals:      lru.NewCache[common.Hash, struct{}](cachedFinalSealCount),
	}
	cold.linked.byGeneration = map[uint64]history.Coverage{}
	cold.ctx, cold.cancel = context.WithCancel(context.Background())
	cold.checked.set(cold.getProgress().Checked)
	cold.loadRecord()
	return cold
}

// getProgress returns what the manifest has of this storage. That of another URL does not count.
func (c *coldHistory) getProgress() history.StorageProgress {
	if saved := c.manifest.Get().Storage; saved.ID == c.storage.GetID() {
		return saved
	}
	return history.StorageProgress{ID: c.storage.GetID()}
}

func (c *coldHistory) saveProgress() error {
	// The record keeps what the manifest has of an earlier URL, and must not lag behind its index.
	indexed := c.getIndexedCoverage()
	c.indexed.add(indexed)
	if err := c.saveRecord(); err != nil {
		return err
	}
	return c.manifest.Update(func(manifest *history.Manifest) {
		manifest.Storage = history.StorageProgress{
			ID: c.storage.GetID(), Checked: c.checked.get(), Indexed: indexed,
		}
	})
}

func (c *coldHistory) listTasks() map[string]func(context.Context) error {
	tasks := map[string]func(context.Context) error{
		"upload": c.uploadNewBlocks, "check uploads": c.checkOlderBlocks, "verify uploads": c.verifyExpiredBlocks,
		"upload snapshot": c.uploadSnapshot, "upload index": c.moveExpiredIndex, "index storage": c.indexStoredBlocks,
		"list storage": c.repeatAfterPause(c.scrubListing), "scrub storage": c.repeatAfterPause(c.scrubContents),
		"sign index": c.signEarlierFiles, "filter index": c.updateFilters,
		"scrub stored index":     c.repeatAfterPause(c.scrubIndexContents),
		"reinstate stored index": c.repeatAfterPause(c.reinstateIndexFiles),
		"repair storage":         c.repairMissingBlocks, "sweep storage": c.sweepAbandonedUploads,
	}
	for number, lane := range history.MergeLanes {
		tasks[fmt.Sprint("merge in storage ", number)] = func(ctx context.Context) error {
			return c.mergeFiles(ctx, lane)
		}
	}
	return tasks
}

// close follows Run.
func (c *coldHistory) close() {
	c.cancel()
	if c.coldIndex.Load() != nil {
		c.filters.Close()
	}
}

// StorageStatus describes the health of the object storage, as one producer sees it.
type StorageStatus struct {
	// Backlog is the time in which the chain has sealed the stored blocks that are not known to be uploaded.
	Backlog time.Duration
	// MissingBlockCount is the number of blocks whose object is lost or corrupt, and which the local disk lacks.
	MissingBlockCount uint64
	// These counts are since Open.
	FailureCount, CorruptObjectCount uint64
}

// GetStorageStatus returns the zero value without Options.Storage. It does not wait for the storage.
func (s *Store) GetStorageStatus() StorageStatus {
	cold := s.cold
	if cold == nil {
		return StorageStatus{}
	}
	pending := cold.listPendingBlocks().Merge(cold.corrupt.get().Intersect(s.blocks.GetCoverage()))
	status := StorageStatus{
		Backlog:           time.Duration(countBlocks(pending)) * s.options.Genesis.Interval(),
		MissingBlockCount: countBlocks(cold.listMissingBlocks()),
		FailureCount:      cold.storage.CountFailures(), CorruptObjectCount: cold.storage.CountCorruptObjects(),
	}
	if index := cold.coldIndex.Load(); index != nil {
		status.CorruptObjectCount += index.CountDamagedFiles()
	}
	return status
}
