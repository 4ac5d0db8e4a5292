package statement

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math/big"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"golang.org/x/sync/errgroup"

	"github.com/zamora-pay/zanzibar/client"
	"github.com/zamora-pay/zanzibar/internal/protocol/contract"
)

const (
	pageSize = 1000
	// headerChunkCount headers are held at a time, and maxConcurrentHeaders are requested at a time.
	headerChunkCount     = 1024
	maxConcurrentHeaders = 16
	// callTimeout bounds one call with its retries. A statement as a whole has no time limit.
	callTimeout = 30 * time.Second
	// probeTimeout bounds a read that the statement can do without. While a producer is down, the gateways cannot
	// tell that a block is pruned, and refuse its reads as unavailable.
	probeTimeout = time.Second
	// A node with large blocks keeps few states. After anchorTimeout, the next attempt takes a newer block.
	// Later attempts get more time, because a gateway that is cut off takes 500 ms to refuse.
	anchorTimeout          = time.Second
	maxAnchorTimeoutFactor = 4
	maxAnchorAttempts      = 15
)

// header holds what a statement needs of a block. The fee and the fee account may differ between blocks.
type header struct {
	Number, Timestamp, GasUsed hexutil.Uint64
	Hash                       common.Hash
	Miner                      common.Address
	BaseFeePerGas              hexutil.Big
}

func (h *header) getTime() time.Time { return time.Unix(int64(h.Timestamp), 0) }

// account reads the history of one address in one asset.
type account struct {
	caller         Caller
	address, asset common.Address
	// mayCollectFees makes visitMovements read every header.
	mayCollectFees bool
}

func isChainReplaced(err *client.Error) bool { return strings.HasPrefix(err.Message, "chain replaced") }

func (a *account) call(ctx context.Context, timeout time.Duration, result any, method string, params ...any) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return a.caller.Call(ctx, result, method, params...)
}

func (a *account) readHeader(ctx context.Context, number uint64) (*header, error) {
	return a.readSelectedHeader(ctx, callTimeout, hexutil.EncodeUint64(number))
}

func (a *account) readSelectedHeader(ctx context.Context, timeout time.Duration, selector string) (found *header, _ error) {
	if err := a.call(ctx, timeout, &found, "eth_getHeaderByNumber", selector); err != nil {
		return nil, err
	} else if found == nil {
		return nil, fmt.Errorf("the node has no final block %s", selector)
	}
	return found, nil
}

// readAnchor returns a recent final block, and the balance after it.
func (a *account) readAnchor(ctx context.Context) (*header, *big.Int, error) {
	for attempt := 1; ; attempt++ {
		anchor, err := a.readSelectedHeader(ctx, callTimeout, "finalized")
		if err != nil {
			return nil, nil, err
		}
		balance, err := a.readBalance(ctx, time.Duration(min(attempt, maxAnchorTimeoutFactor))*anchorTimeout, anchor)
		if err == nil {
			return anchor, balance, nil
		}
		nodeError, isNodeError := errors.AsType[*client.Error](err)
		if attempt == maxAnchorAttempts || isNodeError && nodeError.Code == client.CodeInvalidPayment {
			return nil, nil, errors.New("read the balance at a recent block: " + err.Error())
		}
	}
}

func (a *account) readBalance(ctx context.Context, timeout time.Duration, block *header) (*big.Int, error) {
	if a.asset == client.NativeAsset {
		var balance hexutil.Big
		err := a.call(ctx, timeout, &balance, "eth_getBalance", a.address, block.Number)
		return balance.ToInt(), err
	}
	input, err := contract.Asset.Pack("balanceOf", a.address)
	if err != nil {
		return nil, err
	}
	var output hexutil.Bytes
	transaction := map[string]any{"to": a.asset, "input": hexutil.Bytes(input)}
	err = a.call(ctx, timeout, &output, "eth_call", transaction, block.Number)
	if err == nil && len(output) == 0 {
		err = &client.Error{Code: client.CodeInvalidPayment, Message: a.asset.Hex() + " is no asset"}
	}
	return new(big.Int).SetBytes(output), err
}

func (a *account) iteratePayments(ctx context.Context, timeout time.Duration, first, last uint64) iter.Seq2[*client.Payment, error] {
	return func(yield func(*client.Payment, error) bool) {
		options := map[string]any{"fromBlock": hexutil.Uint64(first), "toBlock": hexutil.Uint64(last)}
		for hasMore, limit := first <= last, pageSize; hasMore; limit = min(2*limit, pageSize) {
			var page client.PaymentPage
			options["limit"] = limit
			err := a.call(ctx, timeout, &page, "zanzibar_listPayments", a.address, options)
			if errors.Is(err, context.DeadlineExceeded) && limit > 1 && timeout == callTimeout {
				// A page of large memos has 4 MiB, which a slow link cannot deliver in time.
				options["limit"], limit = 1, 1
				err = a.call(ctx, timeout, &page, "zanzibar_listPayments", a.address, options)
			}
			if err != nil {
				yield(nil, err)
				return
			}
			for index := range page.Payments {
				if !yield(&page.Payments[index], nil) {
					return
				}
			}
			options["cursor"], hasMore = page.Cursor, page.HasMore
		}
	}
}

// readFeeIncome returns one movement for each block of the range whose fees the account collected.
func (a *account) readFeeIncome(ctx context.Context, first, last uint64) (income []*movement, _ error) {
	headers := make([]*header, last+1-first)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentHeaders)
	for index := range headers {
		group.Go(func() (err error) {
			headers[index], err = a.readHeader(ctx, first+uint64(index))
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	for _, block := range headers {
		if block.Miner == a.address && block.GasUsed > 0 {
			income = append(income, newFeeMovement(block))
		}
	}
	return income, nil
}

// visitMovements visits the blocks first to last in order. The fee income of a block precedes its
// payments, which may spend it, so that a running balance is never negative.
func (a *account) visitMovements(ctx context.Context, first, last uint64, visit func(*movement) error) error {
	var income []*movement
	nextHeader := first
	visitIncomeThrough := func(number uint64) (err error) {
		for a.mayCollectFees && err == nil {
			switch {
			case len(income) > 0 && income[0].blockNumber <= number:
				income, err = income[1:], visit(income[0])
			case len(income) == 0 && nextHeader <= number:
				chunkEnd := min(nextHeader+headerChunkCount-1, last)
				income, err = a.readFeeIncome(ctx, nextHeader, chunkEnd)
				nextHeader = chunkEnd + 1
			default:
				return nil
			}
		}
		return err
	}
	for payment, err := range a.iteratePayments(ctx, callTimeout, first, last) {
		if err != nil {
			return err
		}
		if err := visitIncomeThrough(payment.BlockNumber); err != nil {
			return err
		}
		for _, row := range listPaymentMovements(a.address, a.asset, payment) {
			if err := visit(row); err != nil {
				return err
			}
		}
	}
	return visitIncomeThrough(last)
}
