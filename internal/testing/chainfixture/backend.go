package chainfixture

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/zamora-pay/zanzibar/internal/base/broadcast"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
)

// Fresh is the freshness of a gateway in a healthy cluster.
var Fresh = chainview.Freshness{Final: true, Provisional: true, Preconfirming: true, Recent: true}

// Backend holds the part of chainview.Backend that the reader API uses. Its other methods panic.
type Backend struct {
	blockPublisher
	chainview.Backend
	genesis *chain.Genesis

	mutex       sync.Mutex
	view        *chainview.View
	blocks      []*chain.Block
	changed     broadcast.Signal
	freshness   chainview.Freshness
	oldestBlock uint64
	isDistant   atomic.Bool
	isLagging   atomic.Bool
	isViewOld   atomic.Bool
}

// NewBackend returns a fresh backend that shows all of branch.
func NewBackend(branch *Branch) *Backend {
	backend := &Backend{genesis: branch.network.Genesis, freshness: Fresh}
	backend.Publish(branch, branch.Head())
	return backend
}

// GetNonceFilter reports no overload.
func (b *Backend) GetNonceFilter() (chainview.NonceFilter, bool) {
	return chainview.NonceFilter{}, false
}

// Publish shows branch up to last. unapplied is described at chainview.View.
func (b *Backend) Publish(branch *Branch, last *chain.Entry, unapplied ...*chain.Entry) {
	view := branch.BuildView(last)
	view.Unapplied = unapplied
	b.publishView(branch, view)
}

func (b *Backend) publishView(branch *Branch, view *chainview.View) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.view, b.blocks = view, branch.Blocks
	b.changed.Notify()
}

// PublishCertified shows all of branch, with a certificate for the first paymentCount payments of its newest final block.
func (b *Backend) PublishCertified(branch *Branch, paymentCount uint32) {
	view := branch.BuildView(branch.Head())
	view.FinalPreconfirmedCount = paymentCount
	b.publishView(branch, view)
}

// SetFreshness sets the result of GetFreshness.
func (b *Backend) SetFreshness(freshness chainview.Freshness) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.freshness = freshness
}

// FailBarriers models a gateway that may be behind others, and so cannot pass a barrier.
func (b *Backend) FailBarriers() { b.isLagging.Store(true) }

// MarkViewOld makes WaitForView fail for each read that refuses an old view.
func (b *Backend) MarkViewOld() { b.isViewOld.Store(true) }

// Prune makes the blocks before oldestBlock unavailable.
func (b *Backend) Prune(oldestBlock uint64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.oldestBlock = oldestBlock
}

// Genesis implements chainview.Backend.
func (b *Backend) Genesis() *chain.Genesis { return b.genesis }

// GetView implements chainview.Backend.
func (b *Backend) GetView() (*chainview.View, <-chan struct{}) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.view, b.changed.GetChannel()
}

// GetFreshness implements chainview.Backend.
func (b *Backend) GetFreshness() chainview.Freshness {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.freshness
}

// SetDistant makes barriers succeed without a fresh view, for a read with Consistency.AllowsLateBarrier.
func (b *Backend) SetDistant(isDistant bool) { b.isDistant.Store(isDistant) }

// WaitForView implements chainview.Backend, but does not wait.
func (b *Backend) WaitForView(_ context.Context, consistency chainview.Consistency) (*chainview.View, error) {
	isLateBarrier := consistency.AllowsLateBarrier && b.isDistant.Load()
	if freshness := b.GetFreshness(); !isLateBarrier && !freshness.Final && (!consistency.Provisional && !consistency.AllowsNoQuorum || !freshness.Provisional) {
		return nil, fmt.Errorf("%w: the view is stale", chainview.ErrUnavailable)
	}
	if consistency.Barrier && b.isLagging.Load() || consistency.RefusesOldView && b.isViewOld.Load() {
		return nil, fmt.Errorf("%w: the view is behind the leader's", chainview.ErrUnavailable)
	}
	view, _ := b.GetView()
	return view, nil
}

// GetFinalBlock implements chainview.Backend.
func (b *Backend) GetFinalBlock(_ context.Context, number uint64) (*chain.Block, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if number < b.oldestBlock {
		return nil, fmt.Errorf("%w: block %d", chainview.ErrPruned, number)
	}
	return b.blocks[number], nil
}

// GetFinalPayment implements chainview.Backend.
func (b *Backend) GetFinalPayment(ctx context.Context, slot chain.Slot) (chainview.PaymentRecord, error) {
	block, err := b.GetFinalBlock(ctx, slot.Block)
	if err != nil {
		return chainview.PaymentRecord{}, err
	}
	seal := block.SealEntry().Seal()
	return chainview.PaymentRecord{
		Status: chainview.StatusFinal, Payment: chain.FindPayment(block.Entries, slot), Slot: slot, BlockHash: seal.BlockHash, BlockTime: seal.Header.Time,
	}, nil
}

// GetFinalSeal implements chainview.Backend.
func (b *Backend) GetFinalSeal(ctx context.Context, number uint64) (*chain.Entry, error) {
	block, err := b.GetFinalBlock(ctx, number)
	if err != nil {
		return nil, err
	}
	return block.SealEntry(), nil
}
