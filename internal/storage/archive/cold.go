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

func (b *blockSet) set(replacement history.Coverage) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.coverage = replacement
}

// coldHistory is a producer's use of the object storage. Its tasks read the block files, so no failure or delay of the
// storage reaches the writer. A block passes three of them:
//
//  1. uploadNewBlocks stores it within seconds. The producers take turns, and stand in for each other.
//  2. checkOlderBlocks looks at it again after the upload window, which also catches up after an outage.
//  3. verifyExpiredBlocks reads it back just before the retention deletes it, on every producer.
//
// Each of them uploads the block again if the object is absent, corrupt, or lacks a proof.
type coldHistory struct {
	*Store
	storage *coldstore.Store
	// ctx ends with Run, or at Close. It belongs to the requests that have no other.
	ctx    context.Context
	cancel context.CancelFunc

	// uploaded, checked and verified hold the blocks that have passed each of the three tasks.
	uploaded, checked, verified blockSet
	// storedAt belongs to uploadNewBlocks, and savedAt to checkOlderBlocks.
	storedAt       map[uint64]time.Time
	savedAt        time.Time
	comparedMemory *semaphore.Weighted

	// coldIndex is nil until its files have been read.
	coldIndex atomic.Pointer[history.Index]
	// absent holds the pruned blocks that neither the storage nor a peer has.
	absent blockSet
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
		finalSeals: lru.NewCache[common.Hash, struct{}](cachedFinalSealCount),
	}
	cold.linked.byGeneration = map[uint64]history.Coverage{}
	cold.ctx, cold.cancel = context.WithCancel(context.Background())
	cold.checked.set(cold.getProgress().Checked)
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
	return c.manifest.Update(func(manifest *history.Manifest) {
		manifest.Storage = history.StorageProgress{
			ID: c.storage.GetID(), Checked: c.checked.get(), Indexed: c.getIndexedCoverage(),
		}
	})
}

func (c *coldHistory) listTasks() map[string]func(context.Context) error {
	tasks := map[string]func(context.Context) error{
		"upload": c.uploadNewBlocks, "check uploads": c.checkOlderBlocks, "verify uploads": c.verifyExpiredBlocks,
		"upload snapshot": c.uploadSnapshot, "upload index": c.moveExpiredIndex, "index storage": c.indexStoredBlocks,
	}
	for number, lane := range history.MergeLanes {
		tasks[fmt.Sprint("merge in storage ", number)] = func(ctx context.Context) error {
			return c.mergeFiles(ctx, lane)
		}
	}
	return tasks
}

// StorageStatus describes the health of the object storage, as one producer sees it.
type StorageStatus struct {
	// Backlog is the time in which the chain has sealed the stored blocks that are not known to be uploaded.
	Backlog time.Duration
	// The counts are since Open.
	FailureCount, CorruptObjectCount uint64
}

// GetStorageStatus returns the zero value without Options.Storage. It does not wait for the storage.
func (s *Store) GetStorageStatus() StorageStatus {
	cold := s.cold
	if cold == nil {
		return StorageStatus{}
	}
	pending := cold.listPendingBlocks()
	blockCount := pending.GetHeight() - pending.CountMissing(1, pending.GetHeight())
	status := StorageStatus{
		Backlog:      time.Duration(blockCount) * s.options.Genesis.Interval(),
		FailureCount: cold.storage.CountFailures(), CorruptObjectCount: cold.storage.CountCorruptObjects(),
	}
	if index := cold.coldIndex.Load(); index != nil {
		status.CorruptObjectCount += index.CountDamagedFiles()
	}
	return status
}
