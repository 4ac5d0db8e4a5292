package walletapi

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common/lru"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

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

// listRetained is listHeld, but stops only at a pruned block.
func (r *gasUsedReader) listRetained(ctx context.Context, view *chainview.View, newest, count uint64) ([]uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, sealLookupTimeout)
	defer cancel()
	// stopped ends the loop at the first error. The lookups of newer blocks that are in progress still finish.
	group, stopped := errgroup.WithContext(ctx)
	gasUsed, failures := make([]uint64, count), make([]error, count)
	for age := range count {
		var isHeld bool
		if gasUsed[age], isHeld = r.getHeldGasUsed(view, newest-age); isHeld {
			continue
		}
		if failures[age] = r.lookups.Acquire(stopped, 1); failures[age] != nil {
			break
		}
		group.Go(func() error {
			defer r.lookups.Release(1)
			seal, err := r.backend.GetFinalSeal(ctx, newest-age)
			if failures[age] = err; err == nil {
				gasUsed[age] = seal.GasUsed
				r.finalBlocks.Add(newest-age, seal.GasUsed)
			}
			return err
		})
	}
	_ = group.Wait() // failures has the errors.
	if age := slices.IndexFunc(failures, func(err error) bool { return err != nil }); age >= 0 {
		if age == 0 || !errors.Is(failures[age], chainview.ErrPruned) {
			return nil, fmt.Errorf("read block %d: %w", newest-uint64(age), failures[age])
		}
		gasUsed = gasUsed[:age]
	}
	slices.Reverse(gasUsed)
	return gasUsed, nil
}
