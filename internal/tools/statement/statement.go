// Package statement writes the account statement of an address from the public API.
//
// Nodes keep balances only for their newest blocks, so a statement is computed backward:
//
//  1. Read the balance at a recent final block, the anchor. Nothing later matters, however busy the chain is.
//  2. Subtract the movements after the range, which gives the closing balance, and those in it, which gives the opening balance.
//  3. Read the range again, and write each movement with its running balance, which must end at the closing balance.
//
// Memory does not depend on the number of movements.
package statement

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/big"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/client"
)

// ErrPruned means that the statement needs blocks that the producers no longer retain.
var ErrPruned = errors.New("the statement needs pruned history; start it later, or restore a backup that has those blocks")

// Caller makes JSON-RPC calls. *client.Client implements it.
type Caller interface {
	Call(ctx context.Context, result any, method string, params ...any) error
}

// Summary describes a complete statement. A range without blocks has FirstBlock equal to LastBlock+1.
type Summary struct {
	FirstBlock, LastBlock uint64
	Opening, Closing      *big.Int
	// IsRangeOpen is set if later blocks may still fall within the requested range.
	IsRangeOpen bool
}

// Write writes the statement of address in asset as CSV. After an error, the output has no closing row.
func Write(
	ctx context.Context, caller Caller, address, asset common.Address, period Period, output io.Writer,
) (Summary, error) {
	summary, err := (&account{caller: caller, address: address, asset: asset}).writeStatement(ctx, period, output)
	if isPruned(err) {
		err = fmt.Errorf("%w: %w", ErrPruned, err)
	}
	return summary, err
}

func isPruned(err error) bool {
	nodeError, isNodeError := errors.AsType[*client.Error](err)
	return isNodeError && nodeError.Code == client.CodeExpired && !isChainReplaced(nodeError)
}

func (a *account) writeStatement(ctx context.Context, period Period, output io.Writer) (Summary, error) {
	anchor, balance, err := a.readAnchor(ctx)
	if err != nil {
		return Summary{}, err
	}
	summary, err := a.resolvePeriod(ctx, period, anchor)
	if err != nil {
		return summary, err
	}
	first, last, anchorBlock := summary.FirstBlock, summary.LastBlock, uint64(anchor.Number)
	if a.mayCollectFees, err = a.checkForFeeIncome(ctx, anchorBlock, balance, anchorBlock+1-first); err != nil {
		return summary, err
	}
	later, err := a.sumMovements(ctx, last+1, anchorBlock)
	if err != nil {
		return summary, err
	}
	within, err := a.sumMovements(ctx, first, last)
	if err != nil {
		return summary, err
	}
	summary.Closing = new(big.Int).Sub(balance, later.net)
	summary.Opening = new(big.Int).Sub(summary.Closing, within.net)
	a.mayCollectFees = within.hasFeeIncome
	lastHeader, err := a.readHeader(ctx, last)
	if err != nil {
		return summary, err
	}

	rows := newRowWriter(output, period.getLocation())
	if err := rows.writeOpening(first-1, summary.Opening); err != nil {
		return summary, err
	}
	if err := a.visitMovements(ctx, first, last, rows.writeMovement); err != nil {
		return summary, err
	}
	if current, err := a.readHeader(ctx, anchorBlock); err != nil {
		return summary, err
	} else if current.Hash != anchor.Hash {
		return summary, fmt.Errorf("%w: block %d changed while the statement was read", client.ErrChainReplaced, anchorBlock)
	}
	return summary, rows.writeClosing(lastHeader, summary.Closing)
}

type movementSum struct {
	net          *big.Int
	hasFeeIncome bool
}

func (a *account) sumMovements(ctx context.Context, first, last uint64) (movementSum, error) {
	sum := movementSum{net: new(big.Int)}
	err := a.visitMovements(ctx, first, last, func(m *movement) error {
		m.applyTo(sum.net)
		sum.hasFeeIncome = sum.hasFeeIncome || m.kind == kindFeeIncome
		return nil
	})
	return sum, err
}

// checkForFeeIncome reports false if the payments of the account alone add up to balance, which proves that it never
// collected a fee, and saves reading headerCount headers. It reads at most as many pages as those headers take rounds.
// Those payments may be pruned or out of reach, which costs only that saving.
func (a *account) checkForFeeIncome(ctx context.Context, anchorBlock uint64, balance *big.Int, headerCount uint64) (bool, error) {
	if a.asset != client.NativeAsset {
		return false, nil
	}
	net, remainingCount := new(big.Int), (headerCount/maxConcurrentHeaders+1)*pageSize
	for payment, err := range a.iteratePayments(ctx, probeTimeout, 1, anchorBlock) {
		if err != nil || remainingCount == 0 {
			return true, ctx.Err()
		}
		remainingCount--
		for _, row := range listPaymentMovements(a.address, a.asset, payment) {
			row.applyTo(net)
		}
	}
	return net.Cmp(balance) != 0, nil
}
