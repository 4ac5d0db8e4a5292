package gatewayloop

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/api/jsonrpc"
	"github.com/zamora-pay/zanzibar/internal/api/lookupguard"
	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/gateway/replica"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/effects"
	"github.com/zamora-pay/zanzibar/internal/protocol/membership"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveapi"
)

var ErrLoading = fmt.Errorf("%w: the node is loading its state", chainview.ErrUnavailable)

// backend implements chainview.Backend on a follower.
type backend struct {
	follower          *Loop
	filter            *senderFilter
	barriers, reports *probePacer
	lookups           *lookupguard.Guard
	certificates      *certificateCache
	// cursorRequestCounts holds the requests of MergeFilterCursor that wait for each producer.
	cursorRequestCounts [membership.IndexLimit]atomic.Int32
	// submittedAt is the time of the last Submit.
	submittedAt atomic.Int64
	isListening atomic.Bool
	// server is set before isListening.
	server atomic.Pointer[jsonrpc.Server]
}

func NewBackend(f *Loop) *backend {
	b := &backend{
		follower: f, barriers: newProbePacer(f, &f.barrierAt), reports: newProbePacer(f, &f.reportsAt),
		lookups: lookupguard.NewForAccess(int(f.getFilterBytes()), f.TokenVerifier != nil),
	}
	b.certificates = newCertificateCache()
	if f.ID.Role == wire.RoleGateway && !f.IsLightGateway() {
		f.RunTask(func() { b.lookups.Follow(f.Context, b) })
	}
	if !f.IsLightGateway() {
		f.RunTask(f.fillVoidCache)
	}
	b.filter = newSenderFilter(f.Genesis.ChainID, b.isUnfunded)
	f.MonitorBackend(monitoredBackend{b})
	return b
}

func (b *backend) Genesis() *chain.Genesis { return b.follower.Genesis }

func (b *backend) GetStatus() chainview.NodeStatus {
	f := b.follower
	view, _ := b.GetView()
	status := chainview.NodeStatus{
		Role: f.ID.Role.String(), SealedHeight: view.Sealed().Block, FinalHeight: view.Final.Block, Preconfirming: b.GetFreshness().Preconfirming,
	}
	if leader, isKnown := f.GetLeader(); isKnown {
		status.Leader = leader.String()
	}
	if core := f.Monitor.Producer.Load(); core != nil {
		if core.Leader != wire.NoProducer {
			status.Leader = wire.Producer(core.Leader).String()
		}
		for _, active := range core.LogGateways {
			if active.IsClosed {
				status.LogGateways = append(status.LogGateways, active.Node.String())
			}
		}
	}
	return status
}

// isUnfunded reports whether a fresh view shows that address has neither a balance nor a history.
func (b *backend) isUnfunded(address common.Address) bool {
	isFresh := b.GetFreshness().Provisional
	view, _ := b.GetView()
	account, err := b.GetAccount(address, view.Head().Position())
	return isFresh && err == nil && account == chainview.Account{}
}

func (b *backend) GetView() (*chainview.View, <-chan struct{}) { return b.follower.View.Get() }

func (b *backend) GetFreshness() chainview.Freshness {
	proofs, _ := b.follower.proofs.Get()
	return proofs.Evaluate(b.follower.Clock.Now())
}

// readReplica calls read while the event loop is between steps.
func (b *backend) readReplica(read func(*replica.Replica)) error {
	f := b.follower
	if !f.isRunning.Load() {
		return ErrLoading
	}
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	read(f.Machine.Replica())
	return nil
}

func (b *backend) GetAccount(address common.Address, after chain.Position) (account chainview.Account, err error) {
	if loadError := b.readReplica(func(r *replica.Replica) { account, err = r.GetAccount(address, after) }); loadError != nil {
		return account, loadError
	}
	return account, err
}

func (b *backend) GetRecord(key effects.Key, after chain.Position) (record effects.Record, err error) {
	loadError := b.readReplica(func(r *replica.Replica) { record, err = r.GetRecord(key, after) })
	return record, cmp.Or(loadError, err)
}

// lookUpHistory calls lookUp, which may ask a producer, within the share of the request's connection.
func lookUpHistory[Result any](b *backend, request chainview.Request, presence lookupguard.Presence, lookUp func(context.Context) (Result, error)) (result Result, _ error) {
	if request.WaitLimit != chainview.WaitUnlimited {
		return result, chainview.ErrWouldWait
	}
	if request.ConnectionID != 0 {
		release, err := b.lookups.WaitForTurn(request.Context, request.ConnectionID, presence)
		if err != nil {
			return result, err
		}
		defer release()
	}
	return lookUp(request.Context)
}

func (b *backend) GetFinalBlock(ctx context.Context, number uint64) (*chain.Block, error) {
	view, _ := b.GetView()
	if block := view.GetFinalBlock(number); block != nil {
		return block, nil
	}
	return b.follower.History.GetBlock(ctx, number)
}

func (b *backend) GetFinalSeal(ctx context.Context, number uint64) (*chain.Entry, error) {
	view, _ := b.GetView()
	if number == view.Final.Block {
		return view.Final, nil
	}
	if block := view.GetFinalBlock(number); block != nil {
		return block.SealEntry(), nil
	}
	return lookUpHistory(b, chainview.GetRequest(ctx), lookupguard.Likely, func(ctx context.Context) (*chain.Entry, error) {
		return b.follower.History.GetSeal(ctx, number)
	})
}

func (b *backend) GetFinalPayment(ctx context.Context, slot chain.Slot) (chainview.PaymentRecord, error) {
	location, err := lookUpHistory(b, chainview.GetRequest(ctx), lookupguard.Likely, func(ctx context.Context) (*archiveapi.PaymentLocation, error) {
		return b.follower.History.GetPaymentAt(ctx, slot)
	})
	if err != nil {
		return chainview.PaymentRecord{}, err
	}
	return newFinalRecord(location), nil
}

func (b *backend) FindFinalBlock(ctx context.Context, hash common.Hash) (uint64, bool, error) {
	view, _ := b.GetView()
	if view.Final.Seal().BlockHash == hash {
		return view.Final.Block, true, nil
	}
	for _, block := range slices.Backward(view.Blocks) {
		if block.SealEntry().Seal().BlockHash == hash {
			return block.Number(), true, nil
		}
	}
	var isFound bool
	number, err := lookUpHistory(b, chainview.GetRequest(ctx), lookupguard.Unlikely, func(ctx context.Context) (number uint64, err error) {
		number, isFound, err = b.follower.History.FindBlock(ctx, hash, view.Final.Block-uint64(len(view.Blocks)))
		return number, err
	})
	return number, isFound, err
}

func (b *backend) ListPayments(ctx context.Context, address common.Address, from chain.Slot, limit int) ([]chainview.PaymentRecord, error) {
	view, _ := b.GetView()
	locations, err := lookUpHistory(b, chainview.GetRequest(ctx), lookupguard.Likely, func(ctx context.Context) ([]archiveapi.PaymentLocation, error) {
		return b.follower.History.ListPayments(ctx, address, from, view.Final.Block, limit)
	})
	records := make([]chainview.PaymentRecord, len(locations))
	for index := range locations {
		records[index] = newFinalRecord(&locations[index])
	}
	return records, err
}

// ProposeConfigChange implements chainview.Backend.
func (b *backend) ProposeConfigChange(change *chain.ConfigChange) {
	if f := b.follower; f.isRunning.Load() {
		f.Loop.Schedule(func(monotime.Time) { f.Machine.ProposeConfigChange(change) })
	}
}

var _ chainview.BlockPublisher = (*backend)(nil)

// GetPublishedBlock implements chainview.BlockPublisher.
func (b *backend) GetPublishedBlock() (*chain.Block, <-chan struct{}) {
	if b.follower.Local == nil {
		return nil, nil
	}
	return b.follower.Local.GetPublishedBlock()
}

// IsPublishedBlockCurrent implements chainview.BlockPublisher.
func (b *backend) IsPublishedBlockCurrent() bool {
	return b.follower.Local != nil && b.follower.Local.IsPublishedBlockCurrent()
}
