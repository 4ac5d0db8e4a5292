package archive

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"golang.org/x/sync/errgroup"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveapi"
	"github.com/zamora-pay/zanzibar/internal/storage/history"
)

// indexAnswer is the result of one search of the main and the cold index.
type indexAnswer struct {
	// slots ascend.
	slots    []chain.Slot
	coverage history.Coverage
}

// searchIndexes joins the results of search. name identifies it. It leaves out the cold index if the main one covers
// blocks. key is the one that search looks for.
func (r coldReader) searchIndexes(
	name string, key history.Key, blocks history.Range,
	search func(*history.Index) ([]chain.Slot, history.Coverage, error),
) (indexAnswer, error) {
	// A file enters the cold index before it leaves the main one, so this order misses none. A shared search
	// must not have begun before that move, so its key has the coverage.
	slots, coverage, err := search(r.cold.index)
	if index := r.cold.coldIndex.Load(); err == nil && index != nil && !coverage.Covers(blocks.First, blocks.Last) {
		var cold indexAnswer
		cold, err = readBounded(
			r.cold.cache,
			fmt.Sprint(name, index.GetCoverage()),
			func() (cold indexAnswer, err error) {
				if err := r.cold.admitIndexSearch(r.cold.filters.CountSearchedFiles(key, blocks)); err != nil {
					return cold, err
				}
				cold.slots, cold.coverage, err = search(index)
				return cold, err
			},
		)
		slots, coverage = append(slots, cold.slots...), coverage.Merge(cold.coverage)
	}
	slices.SortFunc(slots, chain.Slot.Compare)
	return indexAnswer{slices.Compact(slots), coverage}, err
}

func (r coldReader) lookUp(key history.Key, from chain.Slot, last uint64, limit int) (indexAnswer, error) {
	answer, err := r.searchIndexes(
		fmt.Sprint("forward", key, from, last, limit), key,
		history.Range{First: max(1, from.Block), Last: last},
		func(index *history.Index) ([]chain.Slot, history.Coverage, error) {
			return index.Lookup(key, from, last, limit)
		},
	)
	answer.slots = answer.slots[:min(limit, len(answer.slots))]
	return answer, err
}

// checkCovered returns the part of blocks that coverage lacks. It fails unless all of that was pruned for good.
func (r coldReader) checkCovered(coverage history.Coverage, blocks history.Range) (pruned history.Coverage, _ error) {
	pruned = history.Coverage{blocks}.Subtract(coverage)
	// A block that the storage has lost is not pruned, and the operator may restore it.
	neverStored := r.cold.absent.get().Subtract(r.cold.listSeenBlocks())
	if gaps := pruned.Subtract(r.cold.prunedIndex.GetCoverage().Merge(neverStored)); len(gaps) > 0 {
		return nil, fmt.Errorf(
			"%w: blocks %d to %d are not indexed",
			chainview.ErrUnavailable,
			gaps[0].First,
			gaps[0].Last,
		)
	}
	return pruned, nil
}

// findByHash calls isMatch with each slot of key. If none matches, it returns nil only if no block up to through has
// the hash. unindexedError says that pruned blocks have no index.
func (r coldReader) findByHash(
	key history.Key, through uint64, unindexedError error, isMatch func(chain.Slot) (bool, error),
) error {
	answer, err := r.searchIndexes(fmt.Sprint("hash", key), key, history.Range{First: 1, Last: math.MaxUint64},
		func(index *history.Index) ([]chain.Slot, history.Coverage, error) {
			if index == r.cold.index {
				return index.Lookup(key, chain.Slot{}, math.MaxUint64, math.MaxInt)
			}
			return r.cold.filters.Lookup(key)
		})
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
	err := r.findByHash(
		history.GetPaymentKey(hash),
		through,
		chainview.ErrPaymentMaybePruned,
		func(slot chain.Slot) (bool, error) {
			location, err := r.ReadPaymentAt(slot)
			if errors.Is(err, chainview.ErrPruned) {
				return false, r.cold.checkPrunedMatch(hash, slot)
			}
			if err == nil && location.Payment.IsNamedBy(hash) {
				found = location
			}
			return found != nil, err
		},
	)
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
	maxBlockCount := r.cold.cache.pacer.countBlocksPerAnswer()
	page := &archiveapi.PaymentPage{IsLast: len(answer.slots) < limit && len(groups) <= maxBlockCount}
	groups = groups[:min(len(groups), maxBlockCount)]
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

// checkNoPrunedPayment fails if address may have a payment from the slot from through the block last that coverage
// lacks.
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
			"pass a fromBlock of at least %d for the later ones",
			chainview.ErrPruned, address, pruned.Merge(unverified).GetHeight()+1)
	}
	return nil
}

func (r coldReader) FindLocalPageStart(address common.Address, end chain.Slot, limit int) (*chain.Slot, error) {
	key, limit := history.GetAddressKey(address), max(1, min(limit, archiveapi.MaxPageStartSlots))
	blocks := history.Range{First: 1, Last: archiveapi.GetLastBlock(end)}
	answer, err := r.searchIndexes(fmt.Sprint("backward", key, end, limit), key, blocks,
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
