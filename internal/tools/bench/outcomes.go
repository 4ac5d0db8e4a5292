package bench

import (
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/zamora-pay/zanzibar/internal/base/ctxtime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/tools/checker"
)

const (
	outcomePollInterval = time.Second
	// overdueAge is the age at which the status of a payment that no block holds is polled.
	overdueAge = 10 * time.Second
	// settledBlockCount outlasts the 2 s for which a payment may wait for its nonce.
	settledBlockCount = 3
	// maxStatusLookups bounds the lookups of one poll.
	maxStatusLookups = 10_000
)

// outcomeAuditor finds out what became of accepted payments that the final chain does not hold.
// One goroutine at a time uses it.
type outcomeAuditor struct {
	*run
	// unresolved holds the payments below scannedCount that are neither final nor rejected.
	unresolved   []uint32
	scannedCount int
	statuses     map[common.Hash]checker.Status
}

// watch polls overdue payments until ctx ends, to time their rejection.
func (a *outcomeAuditor) watch(ctx context.Context) {
	for ctxtime.Sleep(ctx, outcomePollInterval) == nil {
		overdue := a.findUnresolved(a.getTime() - overdueAge)
		a.fetchStatuses(ctx, slices.DeleteFunc(overdue, func(index uint32) bool { return a.blocks.getInclusion(index) != notIncluded }))
	}
}

// findUnresolved returns the accepted payments, scheduled before limit, that are neither final nor rejected.
func (a *outcomeAuditor) findUnresolved(limit time.Duration) []uint32 {
	for dueCount := a.generator.countDueAt(limit); a.scannedCount < dueCount; a.scannedCount++ {
		a.unresolved = append(a.unresolved, uint32(a.scannedCount))
	}
	a.unresolved = slices.DeleteFunc(a.unresolved, func(index uint32) bool {
		return a.blocks.getInclusion(index) == includedFinally || a.statuses[a.plan.payments[index].Hash].Status == checker.StatusRejected
	})
	return slices.DeleteFunc(slices.Clone(a.unresolved), func(index uint32) bool {
		return !a.generator.getPayment(index).Outcome.IsAccepted()
	})
}

// waitForOutcomes waits until the final chain is fetched through minimumHeight and every accepted
// payment is final or rejected, for a little longer than the promise allows. A payment without an
// answer may still be sequenced, so it then also waits for settledBlockCount blocks with no payment
// of this run: otherwise the next run would fetch nonces that are about to be used.
func (a *outcomeAuditor) waitForOutcomes(ctx context.Context, minimumHeight uint64) {
	const timeout = checker.SealDeadline + 2*time.Second
	deadline := a.getTime() + timeout
	hasUnanswered := a.generator.countOpenPayments() > 0
	for lookedUpHeight := uint64(0); ctxtime.Sleep(ctx, blockPollInterval/2) == nil; {
		height := a.blocks.getFetchedHeight()
		unresolved := a.findUnresolved(math.MaxInt64)
		if height >= minimumHeight && len(unresolved) == 0 && (!hasUnanswered || a.blocks.countUnusedBlocks() >= settledBlockCount) {
			return
		}
		isExpired := a.getTime() > deadline
		if isExpired || height >= minimumHeight && height > lookedUpHeight {
			a.fetchStatuses(ctx, unresolved)
			lookedUpHeight = height
		}
		if isExpired {
			a.logf("after %s, %d accepted payments are not final, and the final chain is fetched through block %d", timeout, len(unresolved), height)
			return
		}
	}
}

// finish looks up the preconfirmed payments that lost their position, and returns all statuses.
func (a *outcomeAuditor) finish(ctx context.Context) []checker.Status {
	var moved []uint32
	for index := range a.plan.payments[:a.scannedCount] {
		if payment := &a.plan.payments[index]; payment.Outcome == checker.OutcomePreconfirmed && !a.blocks.isFinalAt(payment.Hash, payment.Slot) {
			moved = append(moved, uint32(index))
		}
	}
	// A status from before the void says nothing about it.
	for _, index := range moved {
		if hash := a.plan.payments[index].Hash; a.statuses[hash].Status != checker.StatusRejected {
			delete(a.statuses, hash)
		}
	}
	a.fetchStatuses(ctx, moved)
	return slices.Collect(maps.Values(a.statuses))
}

func (a *outcomeAuditor) fetchStatuses(ctx context.Context, payments []uint32) {
	if a.history.Genesis == nil {
		return
	}
	type answer struct {
		Status, Reason string
		Voided         []struct{ BlockNumber, TransactionIndex hexutil.Uint64 }
	}
	for chunk := range slices.Chunk(payments[:min(len(payments), maxStatusLookups)], lookupBatchSize) {
		answers, batch := make([]answer, len(chunk)), make([]rpc.BatchElem, len(chunk))
		for offset, index := range chunk {
			batch[offset] = rpc.BatchElem{Method: "zanzibar_getTransactionStatus", Args: []any{a.plan.payments[index].Hash}, Result: &answers[offset]}
		}
		if err := callBatch(ctx, a.clients.final[a.heads.pickCurrentNode()], batch); err != nil {
			a.recordAuditError(err)
		}
		for offset, answer := range answers {
			status := checker.Status{Hash: a.plan.payments[chunk[offset]].Hash, SeenAt: a.getTime(), Status: answer.Status, Reason: answer.Reason}
			for _, voided := range answer.Voided {
				status.Voided = append(status.Voided, chain.Slot{Block: uint64(voided.BlockNumber), Index: uint32(voided.TransactionIndex)})
			}
			if status.Status != "" && a.statuses[status.Hash].Status != checker.StatusRejected {
				a.statuses[status.Hash] = status
			}
		}
	}
}
