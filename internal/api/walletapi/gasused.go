package walletapi

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common/lru"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/zamora-pay/zanzibar/internal/api/jsonrpc"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
)

const (
	// maxSealLookupCount bounds the lookups at the producers that all calls of eth_feeHistory have in progress.
	maxSealLookupCount = 16
	sealLookupTimeout  = 2 * time.Second
	cachedGasUsedCount = 8 * maxFeeHistoryBlocks
)

// gasUsedReader reads the gas of consecutive blocks. It caches what it looks up, so a call that timed out gets further when it is repeated.
type gasUsedReader struct {
	backend     chainview.Backend
	finalBlocks *lru.Cache[uint64, uint64]
	lookups     *semaphore.Weighted
}

func newGasUsedReader(backend chainview.Backend) *gasUsedReader {
	return &gasUsedReader{backend, lru.NewCache[uint64, uint64](cachedGasUsedCount), semaphore.NewWeighted(maxSealLookupCount)}
}

func (r *gasUsedReader) getHeldGasUsed(view *chainview.View, number uint64) (gasUsed uint64, isHeld bool) {
	if seal := getHeldSeal(view, number); seal != nil {
		return seal.GasUsed, true
	}
	return r.finalBlocks.Get(number)
}

// listHeld returns the gas of up to count blocks that end at newest, oldest first. It stops at a block that it does not hold.
func (r *gasUsedReader) listHeld(view *chainview.View, newest, count uint64) (gasUsed []uint64) {
	for age := range count {
		gas, isHeld := r.getHeldGasUsed(view, newest-age)
		if !isHeld {
			break
		}
		gasUsed = append(gasUsed, gas)
	}
	slices.Reverse(gasUsed)
	return gasUsed
}

// listRetained is listHeld, but stops only at a pruned block. It releases the compute slot of call before a lookup.
func (r *gasUsedReader) listRetained(call *jsonrpc.Call, view *chainview.View, newest, count uint64) ([]uint64, error) {
	ctx, cancel := context.WithTimeout(call.Context(), sealLookupTimeout)
	defer cancel()
	// stopped ends the loop at the first error. The lookups of newer blocks that are in progress still finish.
	group, stopped := errgroup.WithContext(ctx)
	gasUsed := make([]uint64, count)
	// failure is that of the newest block that has one, and failedAge the age of that block.
	var mutex sync.Mutex
	var failure error
	failedAge := count
	recordFailure := func(age uint64, err error) error {
		mutex.Lock()
		defer mutex.Unlock()
		if err != nil && age < failedAge {
			failedAge, failure = age, err
		}
		return err
	}
	for age := range count {
		var isHeld bool
		if gasUsed[age], isHeld = r.getHeldGasUsed(view, newest-age); isHeld {
			continue
		}
		call.ReleaseComputeSlot()
		if recordFailure(age, r.lookups.Acquire(stopped, 1)) != nil {
			break
		}
		group.Go(func() error {
			defer r.lookups.Release(1)
			seal, err := r.backend.GetFinalSeal(ctx, newest-age)
			if err == nil {
				gasUsed[age] = seal.GasUsed
				r.finalBlocks.Add(newest-age, seal.GasUsed)
			}
			return recordFailure(age, err)
		})
	}
	_ = group.Wait() // failure has the error.
	if failure != nil && (failedAge == 0 || !chainview.IsPrunedInReach(failure)) {
		return nil, fmt.Errorf("read block %d: %w", newest-failedAge, failure)
	}
	gasUsed = gasUsed[:failedAge]
	slices.Reverse(gasUsed)
	return gasUsed, nil
}
