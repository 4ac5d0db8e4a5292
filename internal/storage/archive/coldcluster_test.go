package archive

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveapi"
	"github.com/zamora-pay/zanzibar/internal/storage/history"
	"github.com/zamora-pay/zanzibar/internal/testing/archivetest"
)

var storageSeedCount = flag.Uint64("storage-seed-count", 2, "`number` of seeds of TestProducersShareAFaultyStorage")

const (
	sharedStorageHeight    = 30
	sharedStorageRetention = 3
	// sharedStorageStepPause lets the background tasks run between two blocks.
	sharedStorageStepPause = 100 * time.Millisecond
)

// storageCluster runs the archives of all producers at once, with all their tasks, on one storage. The seed selects
// the faults but not the order of the tasks.
type storageCluster struct {
	t         *testing.T
	random    *rand.Rand
	final     *archivetest.Chain
	bucket    *faultyBucket
	producers []atomic.Pointer[testProducer]
	// endpoints outlast the restarts.
	endpoints []archiveapi.Endpoint
	// height is stored by every producer.
	height atomic.Uint64
	// isScrubbed replaces the faults of the bucket with lost objects and changes of its URL.
	isScrubbed     bool
	urlChangeCount int
}

func TestProducersShareAFaultyStorage(t *testing.T) {
	t.Parallel()
	runStorageSeeds(t, false)
}

func TestProducersShareAStorageThatLosesObjectsAndMoves(t *testing.T) {
	t.Parallel()
	runStorageSeeds(t, true)
}

func runStorageSeeds(t *testing.T, isScrubbed bool) {
	for seed := *firstDiskSeed; seed < *firstDiskSeed+*storageSeedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			newChain, producerCount := archivetest.NewChain, 3
			if seed%2 == 0 {
				newChain, producerCount = archivetest.NewChainOfFiveProducers, 5
			}
			c := &storageCluster{
				t: t, random: rand.New(rand.NewPCG(seed, 0)), final: newChain(t, sharedStorageHeight+2),
				bucket: newFaultyBucket(t), producers: make([]atomic.Pointer[testProducer], producerCount),
				isScrubbed: isScrubbed,
			}
			c.run()
		})
	}
}

func (c *storageCluster) startProducer(index int, directory string, stored StoredEntries) {
	options := c.bucket.newOptions(c.final, sharedStorageRetention)
	if c.isScrubbed {
		options = c.bucket.newScrubbingOptions(c.t, c.final, sharedStorageRetention)
		options.storageScrubPause = sharedStorageStepPause
	}
	options.Signer, options.ProducerIndex = c.final.Network.Producers[index], uint8(index)
	options.Directory, options.sealDelay, options.snapshotCheckPeriod = directory, time.Millisecond, 0
	options.Remote = newClient(c.final, slices.Delete(slices.Clone(c.endpoints), index, index+1)...)
	c.producers[index].Store(restoreProducer(c.t, c.final, options, stored).run().advance(c.height.Load()))
}

func (c *storageCluster) run() {
	for index := range c.producers {
		c.endpoints = append(c.endpoints, archivetest.StartServer(c.t, func(w http.ResponseWriter, r *http.Request) {
			if producer := c.producers[index].Load(); producer != nil {
				forwardRequest(w, r, producer.endpoint)
			} else {
				w.WriteHeader(http.StatusServiceUnavailable)
			}
		}))
	}
	for index := range c.producers {
		c.startProducer(index, "", StoredEntries{})
	}
	ctx, cancel := context.WithCancel(c.t.Context())
	defer cancel()
	var reading errgroup.Group
	for _, endpoint := range c.endpoints {
		reader := newClient(c.final, endpoint)
		reading.Go(func() error { return c.readUntilCanceled(ctx, reader) })
	}
	for height := uint64(1); height <= sharedStorageHeight; height++ {
		for index := range c.producers {
			c.producers[index].Load().advance(height)
		}
		c.height.Store(height)
		c.applyRandomSteps()
		time.Sleep(sharedStorageStepPause)
	}
	c.bucket.setFault(healthyBucket)
	for index := range c.producers {
		c.checkWhole(c.producers[index].Load())
	}
	// After two more snapshots, each producer reads the expired blocks back, and deletes them.
	for height := uint64(sharedStorageHeight + 1); height <= sharedStorageHeight+2; height++ {
		for index := range c.producers {
			c.producers[index].Load().advance(height).takeSnapshot()
		}
	}
	c.checkStorage()
	for index := range c.producers {
		c.checkWhole(c.producers[index].Load())
	}
	cancel()
	require.NoError(c.t, reading.Wait())
}

func (c *storageCluster) restartProducer(index int) {
	producer := c.producers[index].Swap(nil)
	producer.stop()
	c.startProducer(index, producer.options.Directory, StoredEntries{})
}

// applyRandomLoss damages what the producers can restore: the objects of retained blocks, and index files.
func (c *storageCluster) applyRandomLoss() {
	const maxURLChangeCount = 2
	number := c.height.Load() - c.random.Uint64N(min(c.height.Load(), sharedStorageRetention))
	pattern := "blocks/*/" + history.FormatSegmentName(history.Range{First: number, Last: number})
	switch step := c.random.IntN(10); {
	case step == 0 && c.urlChangeCount < maxURLChangeCount && c.hasExpiredObjects():
		c.urlChangeCount++
		c.bucket = newFaultyBucket(c.t)
		for index := range c.producers {
			c.restartProducer(index)
		}
		return
	case step == 1:
		pattern = "index/*/*.index"
	case step == 2:
		pattern = "digests/*/*.digests"
	}
	truncates := c.random.IntN(2) == 0
	for _, path := range c.bucket.findPaths(c.t, pattern) {
		// A merge may have deleted an index file.
		if truncates {
			_ = os.Truncate(path, 100)
		} else {
			_ = os.Remove(path)
		}
	}
}

// hasExpiredObjects reports whether the current storage has every expired block. A new disk knows no earlier URL.
func (c *storageCluster) hasExpiredObjects() bool {
	producer := c.producers[0].Load()
	last := producer.getRetentionFloor() - 1
	return last == 0 || producer.options.Storage.VisitBlocks(c.t.Context(), 1, last, nil,
		func(*history.SingleBlock) bool { return true }) == nil
}

func (c *storageCluster) applyRandomSteps() {
	if c.isScrubbed {
		c.applyRandomLoss()
	} else if c.random.IntN(3) == 0 {
		faults := []bucketFault{healthyBucket, healthyBucket, downBucket, fullBucket, corruptingBucket}
		c.bucket.setFault(faults[c.random.IntN(len(faults))])
	}
	for index := range c.producers {
		producer := c.producers[index].Load()
		switch step := c.random.IntN(16); {
		case step < 6:
			producer.takeSnapshot()
		case step < 9:
			require.NoError(c.t, producer.index.FlushAll(c.t.Context()))
		case step < 12:
			c.restartProducer(index)
		case step == 12 && c.isEveryProducerReady() && (!c.isScrubbed || c.hasExpiredObjects()):
			c.producers[index].Store(nil)
			producer.stop()
			c.startProducer(index, "", StoredEntries{IsReplaced: true})
		}
	}
}

func (c *storageCluster) isEveryProducerReady() bool {
	for index := range c.producers {
		if c.producers[index].Load().CountUncopiedBlocks() > 0 {
			return false
		}
	}
	return true
}

// checkStorage requires each expired block from the storage alone, because a peer's copy would hide its loss.
func (c *storageCluster) checkStorage() {
	producer := c.producers[0].Load()
	require.EventuallyWithT(c.t, func(t *assert.CollectT) {
		for number := uint64(1); number < producer.getRetentionFloor(); number++ {
			stored, err := producer.options.Storage.ReadBlock(c.t.Context(), number, producer.verifier)
			require.NoError(t, err)
			require.Equal(t, c.final.Blocks[number].SealEntry().Hash, stored.Seal.Hash)
			if certificate := c.final.Certificates[number]; certificate != nil {
				require.Equal(t, certificate.Prefix.Position.Count, stored.Proofs.Certificates.GetAttachedCount())
			}
		}
	}, time.Minute, 10*time.Millisecond)
}

func (c *storageCluster) checkWhole(producer *testProducer) {
	reader := newClient(c.final, producer.endpoint)
	require.EventuallyWithT(c.t, func(t *assert.CollectT) {
		for number := uint64(1); number <= sharedStorageHeight; number++ {
			require.NoError(t, c.checkBlock(c.t.Context(), reader, number))
		}
		require.Zero(t, producer.CountMissingBlocks())
	}, time.Minute, 10*time.Millisecond)
	c.final.CheckReader(c.t, producer, 0, sharedStorageHeight)
	for number := uint64(1); number <= sharedStorageHeight; number++ {
		_, err := producer.GetFinalityCertificate(c.t.Context(), summarizeBlock(c.final, number))
		require.NoError(c.t, err)
	}
}

// readUntilCanceled returns the first answer that is neither right nor chainview.ErrUnavailable.
func (c *storageCluster) readUntilCanceled(ctx context.Context, reader archiveapi.Reader) error {
	for step := uint64(0); ; step++ {
		time.Sleep(10 * time.Millisecond)
		err := c.checkBlock(ctx, reader, 1+step%max(1, c.height.Load()))
		if ctx.Err() != nil {
			return nil
		} else if err != nil && !errors.Is(err, chainview.ErrUnavailable) {
			return err
		}
	}
}

func (c *storageCluster) checkBlock(ctx context.Context, reader archiveapi.Reader, number uint64) error {
	height, expected := max(number, c.height.Load()), c.final.Blocks[number]
	checkAnswer := func(name string, isRight bool, err error) error {
		if err == nil && !isRight {
			err = errors.New("the answer is wrong")
		}
		if err != nil {
			return fmt.Errorf("%s of block %d at height %d: %w", name, number, height, err)
		}
		return nil
	}
	block, err := reader.GetBlock(ctx, number)
	isSame := err == nil && block.SealEntry().Hash == expected.SealEntry().Hash
	if err := checkAnswer("the entries", isSame, err); err != nil {
		return err
	}
	marks, err := reader.GetVoids(ctx, number, number)
	err = checkAnswer("the voids", slices.Equal(marks, history.NewVoidSet([]*chain.Block{expected}).Marks), err)
	if err != nil || expected.SealEntry().Count == 0 {
		return err
	}
	slot := chain.Slot{Block: number}
	payment := chain.FindPayment(expected.Entries, slot)
	location, err := reader.FindPayment(ctx, payment.Hash, height)
	if err := checkAnswer("a payment", location != nil && location.Slot == slot, err); err != nil {
		return err
	}
	listed, err := reader.ListPayments(ctx, payment.To, slot, height, 1)
	return checkAnswer("a listing", len(listed) == 1 && listed[0].Slot == slot, err)
}
