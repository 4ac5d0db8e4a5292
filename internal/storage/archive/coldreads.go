package archive

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/lru"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveapi"
	"github.com/zamora-pay/zanzibar/internal/storage/coldstore"
	"github.com/zamora-pay/zanzibar/internal/storage/history"
)

const (
	// coldReadTimeout is below the time that a client waits for the headers of an answer. The read itself goes on, so
	// a large block is cached by the time of the next attempt.
	coldReadTimeout = 1500 * time.Millisecond
	// outageBackoff is the time after a failed read in which no other is tried, so that no caller waits for nothing.
	outageBackoff = time.Second
	// maxColdReads bounds the reads in progress, including those whose callers have given up.
	maxColdReads   = 64
	coldCacheBytes = 256 << 20
	// maxColdBlocksPerAnswer bounds the blocks that one page, or one request for signatures, reads.
	maxColdBlocksPerAnswer = 16
)

// coldCache holds the blocks that were read from the storage last.
type coldCache struct {
	inFlight singleflight.Group
	reads    *semaphore.Weighted
	// failedAt is the time of the last read that found the storage unreachable, or nil.
	failedAt atomic.Pointer[time.Time]
	mu       struct {
		sync.Mutex
		blocks    lru.BasicLRU[uint64, *history.SingleBlock]
		byteCount int
	}
}

func newColdCache() *coldCache {
	cache := &coldCache{reads: semaphore.NewWeighted(maxColdReads)}
	cache.mu.blocks = lru.NewBasicLRU[uint64, *history.SingleBlock](math.MaxInt)
	return cache
}

func (c *coldCache) get(number uint64) (*history.SingleBlock, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.mu.blocks.Get(number)
}

func (c *coldCache) add(block *history.SingleBlock) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.mu.blocks.Contains(block.Seal.Block) {
		return
	}
	c.mu.blocks.Add(block.Seal.Block, block)
	c.mu.byteCount += cap(block.Contents)
	for c.mu.byteCount > coldCacheBytes && c.mu.blocks.Len() > 1 {
		_, oldest, _ := c.mu.blocks.RemoveOldest()
		c.mu.byteCount -= cap(oldest.Contents)
	}
}

// readBounded returns the result of read, or an error after coldReadTimeout. Calls with one key share their read.
func readBounded[Result any](c *coldCache, key string, read func() (Result, error)) (zero Result, _ error) {
	if failedAt := c.failedAt.Load(); failedAt != nil && time.Since(*failedAt) < outageBackoff {
		return zero, fmt.Errorf("%w: %w", chainview.ErrUnavailable, history.ErrUnreachable)
	}
	results := c.inFlight.DoChan(key, func() (any, error) {
		if !c.reads.TryAcquire(1) {
			return zero, fmt.Errorf("%w: %d reads wait for the object storage", chainview.ErrUnavailable, maxColdReads)
		}
		defer c.reads.Release(1)
		result, err := read()
		if errors.Is(err, history.ErrUnreachable) {
			c.failedAt.Store(new(time.Now()))
			// The details name the storage, which is no business of a wallet.
			err = fmt.Errorf("%w: %w", chainview.ErrUnavailable, history.ErrUnreachable)
		}
		return result, err
	})
	select {
	case result := <-results:
		return result.Val.(Result), result.Err
	case <-time.After(coldReadTimeout):
		return zero, fmt.Errorf("%w: the object storage has not answered within %s", chainview.ErrUnavailable, coldReadTimeout)
	}
}

// coldReader implements archiveapi.Lookups for all blocks: those on the local disk, and those in the storage. It is
// asked after the local lookup has answered "pruned", and may wait for the storage.
type coldReader struct{ cold *coldHistory }

// GetColdLookups implements archiveserver.Store.
func (s *Store) GetColdLookups() archiveapi.Lookups {
	if s.cold == nil {
		return nil
	}
	return coldReader{s.cold}
}

// readStoredBlock fails with chainview.ErrPruned only for a block that this producer has never seen in the storage.
func (c *coldHistory) readStoredBlock(number uint64) (*history.SingleBlock, error) {
	if block, isCached := c.cache.get(number); isCached {
		return block, nil
	}
	// The storage may still hold a later block of a replaced chain.
	if floor := c.GetCompleteFloor(); number >= floor {
		return nil, fmt.Errorf("block %d: %w", number, history.ErrMissing)
	}
	return readBounded(c.cache, strconv.FormatUint(number, 10), func() (*history.SingleBlock, error) {
		block, err := c.storage.ReadBlock(c.ctx, number, c.verifier)
		switch {
		case errors.Is(err, coldstore.ErrAbsent) && c.checked.get().Covers(number, number):
			return nil, c.storage.ReportCorruption(fmt.Errorf("block %d is lost", number))
		case errors.Is(err, coldstore.ErrAbsent):
			return nil, fmt.Errorf("%w: block %d is not in the object storage", chainview.ErrPruned, number)
		case err != nil:
			return nil, err
		}
		if err := c.checkIndexedBlock(block); err != nil {
			return nil, err
		}
		c.cache.add(block)
		return block, nil
	})
}

// checkIndexedBlock fails unless the index shows that a block of an earlier generation is on this chain.
func (c *coldHistory) checkIndexedBlock(block *history.SingleBlock) error {
	if chain.GetGeneration(block.Seal.Epoch) == c.GetGeneration() {
		return nil
	}
	slot := chain.Slot{Block: block.Seal.Block}
	for _, index := range []*history.Index{c.index, c.prunedIndex.Index, c.coldIndex.Load()} {
		if index == nil {
			continue
		}
		slots, _, err := index.Lookup(history.GetBlockKey(block.Seal.Seal().BlockHash), slot, slot.Block, 1)
		if len(slots) > 0 || err != nil {
			return err
		}
	}
	return fmt.Errorf("%w: no index shows that block %d of the storage is final", chainview.ErrUnavailable, slot.Block)
}

// readEither returns the result of readLocal, unless the local disk lacks the block.
func readEither[Result any](
	c *coldHistory, number uint64, readLocal func() (Result, error), read func(*history.SingleBlock) (Result, error),
) (Result, error) {
	result, err := readLocal()
	if !errors.Is(err, history.ErrMissing) {
		return result, err
	}
	block, err := c.readStoredBlock(number)
	if err != nil {
		return *new(Result), err
	}
	return read(block)
}

func (r coldReader) ReadEncodedBlock(number uint64) ([]byte, error) {
	return readEither(r.cold, number,
		func() ([]byte, error) { return r.cold.blocks.ReadEncodedBlock(number) },
		func(block *history.SingleBlock) ([]byte, error) { return block.GetEncodedBlock(), nil })
}

func (r coldReader) ReadSeal(number uint64) (*chain.Entry, error) {
	return readEither(r.cold, number,
		func() (*chain.Entry, error) { return r.cold.blocks.ReadSeal(number) },
		func(block *history.SingleBlock) (*chain.Entry, error) { return block.Seal, nil })
}

// readPayments takes slots of one block, in order.
func (r coldReader) readPayments(slots []chain.Slot) ([]history.PaymentLocation, error) {
	return readEither(r.cold, slots[0].Block,
		func() ([]history.PaymentLocation, error) { return r.cold.blocks.ReadPayments(slots) },
		func(block *history.SingleBlock) ([]history.PaymentLocation, error) { return block.ReadPayments(slots) })
}

func (r coldReader) ReadPaymentAt(slot chain.Slot) (*archiveapi.PaymentLocation, error) {
	locations, err := r.readPayments([]chain.Slot{slot})
	if err != nil {
		return nil, err
	}
	return &locations[0], nil
}

func (r coldReader) readProofs(number uint64) (history.BlockProofs, error) {
	return readEither(r.cold, number, func() (history.BlockProofs, error) {
		proofs, err := r.cold.segments.ReadProofs(history.Range{First: number, Last: number})
		// The proofs are deleted with the block, so it is checked last.
		if err == nil && !r.cold.blocks.GetCoverage().Covers(number, number) {
			err = history.ErrMissing
		}
		return proofs[0], err
	}, func(block *history.SingleBlock) (history.BlockProofs, error) { return block.Proofs, nil })
}

func (r coldReader) FindLocalCertificates(slot chain.Slot, hash common.Hash) (*chain.BlockCertificates, error) {
	proofs, err := r.readProofs(slot.Block)
	if hash != (common.Hash{}) {
		proofs.Certificates = proofs.Certificates.Select(slot.Index, hash)
	}
	return &proofs.Certificates, err
}

func (r coldReader) ReadFinalityCertificates(blocks history.Range) (held []chain.FinalityCertificate, _ error) {
	for number := blocks.First; number <= min(blocks.Last, blocks.First+maxColdBlocksPerAnswer-1); number++ {
		seal, err := r.ReadSeal(number)
		var proofs history.BlockProofs
		if err == nil {
			proofs, err = r.readProofs(number)
		}
		if err != nil && len(held) == 0 {
			return nil, err
		} else if err != nil {
			break
		}
		own := r.cold.buildFinalityCertificate(chain.SummarizeBlock(seal))
		if !proofs.Finality.IsComplete() {
			proofs.Finality = own.Merge(proofs.Finality.Signatures, r.cold.verifier)
		}
		held = append(held, proofs.Finality)
	}
	return held, nil
}

// indexAnswer is the result of one search of the main and the cold index.
type indexAnswer struct {
	// slots ascend.
	slots    []chain.Slot
	coverage history.Coverage
}

// searchIndexes joins the results of search. name identifies it. It leaves out the cold index if the main one covers
// blocks.
func (r coldReader) searchIndexes(
	name string, blocks history.Range, search func(*history.Index) ([]chain.Slot, history.Coverage, error),
) (indexAnswer, error) {
	// A file enters the cold index before it leaves the main one, so this order misses none. That excludes sharing a
	// search that began earlier, whose key therefore has the coverage.
	slots, coverage, err := search(r.cold.index)
	if index := r.cold.coldIndex.Load(); err == nil && index != nil && !coverage.Covers(blocks.First, blocks.Last) {
		var cold indexAnswer
		cold, err = readBounded(r.cold.cache, fmt.Sprint(name, index.GetCoverage()), func() (cold indexAnswer, err error) {
			cold.slots, cold.coverage, err = search(index)
			return cold, err
		})
		slots, coverage = append(slots, cold.slots...), coverage.Merge(cold.coverage)
	}
	slices.SortFunc(slots, chain.Slot.Compare)
	return indexAnswer{slices.Compact(slots), coverage}, err
}

func (r coldReader) lookUp(key history.Key, from chain.Slot, last uint64, limit int) (indexAnswer, error) {
	answer, err := r.searchIndexes(fmt.Sprint("forward", key, from, last, limit), history.Range{First: max(1, from.Block), Last: last},
		func(index *history.Index) ([]chain.Slot, history.Coverage, error) {
			return index.Lookup(key, from, last, limit)
		})
	answer.slots = answer.slots[:min(limit, len(answer.slots))]
	return answer, err
}

// checkCovered returns the part of blocks that coverage lacks. It fails unless all of that was pruned for good.
func (r coldReader) checkCovered(coverage history.Coverage, blocks history.Range) (pruned history.Coverage, _ error) {
	pruned = history.Coverage{blocks}.Subtract(coverage)
	if gaps := pruned.Subtract(r.cold.prunedIndex.GetCoverage().Merge(r.cold.absent.get())); len(gaps) > 0 {
		return nil, fmt.Errorf("%w: blocks %d to %d are not indexed", chainview.ErrUnavailable, gaps[0].First, gaps[0].Last)
	}
	return pruned, nil
}

// findByHash calls isMatch with each slot of key. If none matches, it returns nil only if no block up to through has
// the hash. unindexedError says that pruned blocks have no index.
func (r coldReader) findByHash(
	key history.Key, through uint64, unindexedError error, isMatch func(chain.Slot) (bool, error),
) error {
	answer, err := r.lookUp(key, chain.Slot{}, math.MaxUint64, math.MaxInt)
	if err != nil {
		return err
	}
	prunedSlots, prunedCoverage, err := r.cold.prunedIndex.Lookup(key, chain.Slot{}, math.MaxUint64, math.MaxInt)
	if err != nil {
		return err
	}
	var failure error
	for _, slot := range append(answer.slots, prunedSlots...) {
		isFound, err := isMatch(slot)
		if isFound {
			return nil
		}
		failure = cmp.Or(failure, err)
	}
	if failure != nil {
		return failure
	}
	blocks := history.Range{First: 1, Last: through}
	if _, err := r.checkCovered(answer.coverage, blocks); err != nil {
		return err
	}
	if gap, hasGap := r.omitUnverifiable(answer.coverage.Merge(prunedCoverage)).FindGap(1, through); hasGap {
		return fmt.Errorf("%w: no retained block holds it, and blocks %d to %d were pruned without a verified index",
			unindexedError, gap.First, gap.Last)
	}
	return nil
}

// omitUnverifiable is Store.omitUnverifiableBlocks for the cold index too. A block that this producer has uploaded
// was stored during the migration, which compared it.
func (r coldReader) omitUnverifiable(indexed history.Coverage) history.Coverage {
	verifiable := r.cold.omitUnverifiableBlocks(indexed)
	if index := r.cold.coldIndex.Load(); index != nil && !r.cold.options.WasNeverRestored {
		verifiable = verifiable.Subtract(history.Coverage{{Last: index.GetUnverifiedHeight()}})
	}
	return verifiable.Merge(indexed.Intersect(r.cold.checked.get()))
}

func (r coldReader) FindLocalBlock(hash common.Hash, through uint64) (found *archiveapi.BlockNumber, _ error) {
	err := r.findByHash(history.GetBlockKey(hash), through, chainview.ErrPruned, func(slot chain.Slot) (bool, error) {
		seal, err := r.ReadSeal(slot.Block)
		if err == nil && seal.Seal().BlockHash == hash {
			found = &archiveapi.BlockNumber{Number: slot.Block}
		}
		return found != nil, err
	})
	return found, err
}

func (r coldReader) FindLocalPayment(hash common.Hash, through uint64) (found *archiveapi.PaymentLocation, _ error) {
	err := r.findByHash(history.GetPaymentKey(hash), through, chainview.ErrPaymentMaybePruned, func(slot chain.Slot) (bool, error) {
		location, err := r.ReadPaymentAt(slot)
		if errors.Is(err, chainview.ErrPruned) {
			return false, r.cold.checkPrunedMatch(hash, slot)
		}
		if err == nil && location.Payment.IsNamedBy(hash) {
			found = location
		}
		return found != nil, err
	})
	return found, err
}

func (r coldReader) ReadVoids(from, to uint64) ([]chain.VoidMark, error) {
	blocks := history.Range{First: max(from, 1), Last: to}
	// The queue and the copied marks cover the newest blocks.
	local, err := r.cold.collectVoids(blocks)
	if err != nil {
		return nil, err
	}
	answer, err := r.lookUp(history.VoidKey, chain.Slot{Block: blocks.First}, to, math.MaxInt)
	if err != nil {
		return nil, err
	}
	known := local.Merge(history.VoidSet{Coverage: answer.coverage, Marks: answer.slots})
	if pruned, err := r.checkCovered(known.Coverage, blocks); err != nil {
		return nil, err
	} else if len(pruned) > 0 {
		return nil, fmt.Errorf("%w: block %d is no longer retained", chainview.ErrPruned, pruned[0].First)
	}
	return known.Marks, nil
}

func (r coldReader) ReadPaymentPage(
	address common.Address, from chain.Slot, through uint64, limit int,
) (*archiveapi.PaymentPage, error) {
	if from.Block == 0 {
		from = chain.Slot{Block: 1}
	}
	key, limit := history.GetAddressKey(address), max(1, min(limit, archiveapi.MaxPagePayments))
	answer, err := r.lookUp(key, from, through, limit)
	if err != nil {
		return nil, err
	}
	groups := groupByBlock(answer.slots)
	page := &archiveapi.PaymentPage{IsLast: len(answer.slots) < limit && len(groups) <= maxColdBlocksPerAnswer}
	groups = groups[:min(len(groups), maxColdBlocksPerAnswer)]
	if !page.IsLast {
		through = groups[len(groups)-1][0].Block
	}
	if err := r.checkNoPrunedPayment(address, from, through, answer.coverage); err != nil {
		return nil, err
	}
	results := make([][]history.PaymentLocation, len(groups))
	var reading errgroup.Group
	for index, slots := range groups {
		reading.Go(func() (err error) {
			results[index], err = r.readPayments(slots)
			return err
		})
	}
	if err := reading.Wait(); err != nil {
		return nil, err
	}
	byteCount := 0
	for _, locations := range results {
		if byteCount >= archiveapi.MaxPageBytes {
			page.IsLast = false
			break
		}
		byteCount += page.AddBlock(address, locations)
	}
	return page, nil
}

// checkNoPrunedPayment fails if address may have a payment from the slot from through the block last that coverage lacks.
func (r coldReader) checkNoPrunedPayment(
	address common.Address, from chain.Slot, last uint64, coverage history.Coverage,
) error {
	blocks := history.Range{First: from.Block, Last: last}
	pruned, err := r.checkCovered(coverage, blocks)
	if err != nil {
		return err
	}
	var slots []chain.Slot
	if len(pruned) > 0 {
		// The last slot of an address stands for its earlier ones, so this lookup has no upper bound.
		var prunedCoverage history.Coverage
		slots, prunedCoverage, err = r.cold.prunedIndex.Lookup(history.GetAddressKey(address), from, math.MaxUint64, 1)
		if err != nil {
			return err
		}
		coverage = coverage.Merge(prunedCoverage)
	}
	unverified := history.Coverage{blocks}.Subtract(r.omitUnverifiable(coverage))
	if len(slots) > 0 || len(unverified) > 0 {
		return fmt.Errorf("%w: %s may have payments in blocks that are no longer retained; "+
			"pass a fromBlock of at least %d for the later ones", chainview.ErrPruned, address, pruned.Merge(unverified).GetHeight()+1)
	}
	return nil
}

func (r coldReader) FindLocalPageStart(address common.Address, end chain.Slot, limit int) (*chain.Slot, error) {
	key, limit := history.GetAddressKey(address), max(1, min(limit, archiveapi.MaxPageStartSlots))
	blocks := history.Range{First: 1, Last: archiveapi.GetLastBlock(end)}
	answer, err := r.searchIndexes(fmt.Sprint("backward", key, end, limit), blocks,
		func(index *history.Index) ([]chain.Slot, history.Coverage, error) {
			return index.LookupBackward(key, 1, end, limit)
		})
	if err != nil {
		return nil, err
	}
	start := end
	if len(answer.slots) > 0 {
		start = answer.slots[max(0, len(answer.slots)-limit)]
	}
	if len(answer.slots) >= limit {
		blocks.First = start.Block
	}
	_, err = r.checkCovered(answer.coverage, blocks)
	if err != nil {
		return nil, err
	}
	return &start, nil
}

// groupByBlock splits slots, which ascend, into those of each block.
func groupByBlock(slots []chain.Slot) (groups [][]chain.Slot) {
	for len(slots) > 0 {
		count := 1
		for count < len(slots) && slots[count].Block == slots[0].Block {
			count++
		}
		groups = append(groups, slots[:count])
		slots = slots[count:]
	}
	return groups
}
