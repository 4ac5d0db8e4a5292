package node

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/chain"
	"github.com/zamora-pay/zanzibar/internal/chainview"
	"github.com/zamora-pay/zanzibar/internal/gateway"
	"github.com/zamora-pay/zanzibar/internal/monotime"
	"github.com/zamora-pay/zanzibar/internal/replica"
	"github.com/zamora-pay/zanzibar/internal/wire"
)

// freshViewTimeout is how long a read waits for a fresh view. It scales with the interval.
const freshViewTimeout = 500 * time.Millisecond

var errLoading = fmt.Errorf("%w: the node is loading its state", chainview.ErrUnavailable)

// backend implements chainview.Backend on a follower.
type backend struct {
	follower *follower
	screen   *senderScreen
}

func newBackend(f *follower) *backend {
	b := &backend{follower: f}
	b.screen = newSenderScreen(f.Genesis.ChainID, b.isUnfunded)
	f.monitorBackend(b)
	return b
}

func (b *backend) Genesis() *chain.Genesis { return b.follower.Genesis }

func (b *backend) GetStatus() chainview.NodeStatus {
	f := b.follower
	view, _ := b.GetView()
	status := chainview.NodeStatus{
		Role: f.ID.Role.String(), SealedHeight: view.Sealed().Block, FinalHeight: view.Final.Block, Preconfirming: b.GetFreshness().Preconfirming,
	}
	if leader, isKnown := f.getLeader(); isKnown {
		status.Leader = leader.String()
	}
	if core := f.monitor.producer.Load(); core != nil {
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

func (b *backend) Submit(submissions ...*chainview.Submission) {
	f := b.follower
	admitted, byteCount := make([]*chainview.Submission, 0, len(submissions)), 0
	for _, submission := range submissions {
		if !f.isRunning.Load() {
			submission.Done(chainview.PaymentRecord{}, errLoading)
		} else if err := b.screen.check(submission.Payment); err != nil {
			submission.Done(chainview.PaymentRecord{}, err)
		} else {
			f.monitor.observer.TimeSubmission(submission)
			admitted, byteCount = append(admitted, submission), byteCount+len(submission.Payment.Raw)
		}
	}
	if len(admitted) > 0 && !f.submissions.tryPut(admitted, byteCount) {
		for _, submission := range admitted {
			submission.Done(chainview.PaymentRecord{}, fmt.Errorf("%w: the node's submission queue is full", chainview.ErrUnavailable))
		}
	}
	f.loop.poll()
}

// isUnfunded reports whether a fresh view shows that address has neither a balance nor a history.
func (b *backend) isUnfunded(address common.Address) bool {
	isFresh := b.GetFreshness().Provisional
	view, _ := b.GetView()
	account, err := b.GetAccount(address, view.Head().Position())
	return isFresh && err == nil && account == chainview.Account{}
}

func (b *backend) GetView() (*chainview.View, <-chan struct{}) { return b.follower.view.get() }

func (b *backend) GetFreshness() chainview.Freshness {
	proofs, _ := b.follower.proofs.get()
	return proofs.Evaluate(b.follower.clock.now())
}

func (b *backend) WaitForView(ctx context.Context, consistency chainview.Consistency) (*chainview.View, error) {
	f := b.follower
	startedAt := f.clock.now()
	proofs, replaced := f.proofs.get()
	// Around a seal, another gateway may have announced a block that this one has not applied yet.
	needsBarrier := consistency.Barrier || startedAt >= proofs.NextSealAt
	if needsBarrier {
		f.requestBarrier(startedAt)
	}
	var timeout <-chan time.Time
	for !isProven(proofs, f.clock.now(), consistency.Provisional, needsBarrier, startedAt) {
		if timeout == nil {
			timer := time.NewTimer(f.Genesis.Scale(freshViewTimeout))
			defer timer.Stop()
			timeout = timer.C
		}
		select {
		case <-replaced:
			proofs, replaced = f.proofs.get()
		case <-ctx.Done():
			return nil, fmt.Errorf("%w: %w", chainview.ErrUnavailable, ctx.Err())
		case <-timeout:
			if needsBarrier = consistency.Barrier; !isProven(proofs, f.clock.now(), consistency.Provisional, needsBarrier, startedAt) {
				return nil, b.describeStaleView()
			}
			view, _ := b.GetView()
			return view, nil
		}
	}
	view, _ := b.GetView()
	return view, nil
}

func isProven(proofs gateway.Proofs, now monotime.Time, isProvisional, needsBarrier bool, since monotime.Time) bool {
	freshUntil, barrier := proofs.FinalUntil, proofs.FinalBarrier
	if isProvisional {
		freshUntil, barrier = proofs.ProvisionalUntil, proofs.ProvisionalBarrier
	}
	return now <= freshUntil && (!needsBarrier || barrier >= since)
}

func (f *follower) requestBarrier(since monotime.Time) {
	for current := f.barrierAt.Load(); current < int64(since); current = f.barrierAt.Load() {
		f.barrierAt.CompareAndSwap(current, int64(since))
	}
	f.loop.poll()
}

func (b *backend) describeStaleView() error {
	view, _ := b.GetView()
	reason := "no leading producer has answered recently"
	if b.GetFreshness().Provisional {
		reason = "a producer is sealing without a quorum"
	}
	return fmt.Errorf("%w: stale view, %s: final height %d, sealed height %d; /provisional serves blocks that are sealed but not final",
		chainview.ErrUnavailable, reason, view.Final.Block, view.Sealed().Block)
}

// readReplica calls read while the event loop is between steps.
func (b *backend) readReplica(read func(*replica.Replica)) error {
	f := b.follower
	if !f.isRunning.Load() {
		return errLoading
	}
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	read(f.machine.Replica())
	return nil
}

func (b *backend) GetAccount(address common.Address, after chain.Position) (account chainview.Account, err error) {
	if loadError := b.readReplica(func(r *replica.Replica) { account, err = r.GetAccount(address, after) }); loadError != nil {
		return account, loadError
	}
	return account, err
}

func (b *backend) GetPayment(ctx context.Context, hash common.Hash) (chainview.PaymentRecord, error) {
	var record chainview.PaymentRecord
	var isComplete bool
	var unindexedHeight uint64
	read := func(r *replica.Replica) {
		record, isComplete = r.GetPayment(hash, b.GetFreshness().Preconfirming)
		unindexedHeight = r.GetUnindexedHeight()
	}
	if err := b.readReplica(read); err != nil || record.Status == chainview.StatusFinal || record.Status == chainview.StatusRejected {
		return record, err
	}
	startedAt := b.follower.clock.now()
	_, staleError := b.WaitForView(ctx, chainview.Consistency{Provisional: true, Barrier: true})
	proofs, _ := b.follower.proofs.get()
	if err := b.readReplica(read); err != nil {
		return record, err
	}
	if !isComplete && (staleError == nil || b.follower.ID.Role == wire.RoleProducer) {
		final, err := b.follower.findFinalPayment(ctx, hash, unindexedHeight)
		if err != nil {
			return chainview.PaymentRecord{}, err
		}
		if final != nil {
			final.Voided = slices.DeleteFunc(record.Voided, func(slot chain.Slot) bool { return slot == final.Slot })
			record = *final
		}
	}
	if record.Status == chainview.StatusFinal {
		return record, nil
	}
	record.IsSoloView = proofs.FinalBarrier < startedAt
	return record, staleError
}

func (b *backend) GetFinalBlock(ctx context.Context, number uint64) (*chain.Block, error) {
	view, _ := b.GetView()
	if block := view.GetFinalBlock(number); block != nil {
		return block, nil
	}
	return b.follower.history.GetBlock(ctx, number)
}

func (b *backend) GetFinalSeal(ctx context.Context, number uint64) (*chain.Entry, error) {
	view, _ := b.GetView()
	if number == view.Final.Block {
		return view.Final, nil
	}
	if block := view.GetFinalBlock(number); block != nil {
		return block.SealEntry(), nil
	}
	return b.follower.history.GetSeal(ctx, number)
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
	return b.follower.history.FindBlock(ctx, hash, view.Final.Block-uint64(len(view.Blocks)))
}

func (b *backend) GetCertificate(ctx context.Context, number uint64) (*chain.Certificate, error) {
	var held *chain.Certificate
	if err := b.readReplica(func(r *replica.Replica) { held = r.GetCertificate(number) }); err != nil {
		return nil, err
	}
	view, _ := b.GetView()
	block := view.GetFinalBlock(number)
	if number > view.Final.Block || held != nil && block != nil && held.Prefix.Position.Count == block.SealEntry().Count {
		return held, nil
	}
	// This node may have missed the block's last heartbeats, which a producer has stored.
	stored, err := b.follower.history.GetCertificate(ctx, number)
	if held != nil && (err != nil || stored == nil || stored.Prefix.Position.Count <= held.Prefix.Position.Count) {
		return held, nil
	}
	return stored, err
}

func (b *backend) GetVoids(ctx context.Context, view *chainview.View, fromBlock, toBlock uint64) ([]chainview.Void, error) {
	var voids []chainview.Void
	unindexedHeight := view.Final.Block - uint64(len(view.Blocks))
	if fromBlock <= unindexedHeight && unindexedHeight > 0 {
		marks, err := b.follower.history.GetVoids(ctx, fromBlock, min(toBlock, unindexedHeight))
		if err != nil {
			return nil, err
		}
		for _, mark := range marks {
			voids = append(voids, chainview.Void{Mark: mark, Final: true})
		}
	}
	for number := max(fromBlock, unindexedHeight+1); number <= min(toBlock, view.Sealed().Block); number++ {
		entries := view.GetEntries(number)
		if mark, isMarked := chain.GetVoidMark(entries[len(entries)-1].Seal().Header); isMarked {
			voids = append(voids, chainview.Void{Mark: mark, Final: number <= view.Final.Block})
		}
	}
	return voids, nil
}

func (b *backend) ListPayments(ctx context.Context, address common.Address, from chain.Slot, limit int) ([]chainview.PaymentRecord, error) {
	view, _ := b.GetView()
	locations, err := b.follower.history.ListPayments(ctx, address, from, view.Final.Block, limit)
	records := make([]chainview.PaymentRecord, len(locations))
	for index := range locations {
		records[index] = newFinalRecord(&locations[index])
	}
	return records, err
}
