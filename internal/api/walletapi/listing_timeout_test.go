package walletapi

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/base/ctxtime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

// expiredHistory is a backend whose listings call readBlocks with the number of their payments.
type expiredHistory struct {
	*testNode
	readBlocks func(ctx context.Context, paymentCount int) error
}

func (h *expiredHistory) ListPayments(
	ctx context.Context, address common.Address, from chain.Slot, limit int,
) ([]chainview.PaymentRecord, error) {
	records, err := h.testNode.ListPayments(ctx, address, from, limit)
	if err == nil {
		err = h.readBlocks(chainview.GetRequest(ctx).Context, len(records))
	}
	if err != nil {
		return nil, err
	}
	return records, nil
}

func TestSlowHistoryShortensAPageAndLosesNoPayment(t *testing.T) {
	t.Parallel()
	const paymentCount = 100
	for name, readBlocks := range map[string]func(ctx context.Context, callNumber int64, paymentCount int) error{
		"each payment is slow": func(ctx context.Context, _ int64, count int) error {
			return ctxtime.Sleep(ctx, time.Duration(count)*(pageTimeout*5/4)/paymentCount)
		},
		"the first round exceeds the timeout": func(ctx context.Context, callNumber int64, _ int) error {
			if callNumber == 1 {
				return ctxtime.Sleep(ctx, pageTimeout+time.Millisecond)
			}
			return nil
		},
		"the second round hangs": func(ctx context.Context, callNumber int64, _ int) error {
			if callNumber == 2 {
				return ctxtime.Sleep(ctx, 10*pageTimeout)
			}
			return nil
		},
		"the second round is refused": func(_ context.Context, callNumber int64, _ int) error {
			if callNumber == 2 {
				return chainview.ErrUnavailable
			}
			return nil
		},
	} {
		for _, order := range []string{orderAscending, orderDescending} {
			t.Run(name+", "+order, func(t *testing.T) {
				t.Parallel()
				var callCount atomic.Int64
				var isRecovered atomic.Bool
				node := &expiredHistory{newTestNode(t), func(ctx context.Context, count int) error {
					if isRecovered.Load() {
						return nil
					}
					return readBlocks(ctx, callCount.Add(1), count)
				}}
				node.serve(node)
				var expected []string
				for range paymentCount {
					batch := node.branch.AddTransfers(chainfixture.Transfer{Receiver: 1})
					expected = append(expected, batch.Payments()[0].Hash.Hex())
				}
				node.branch.Seal()
				node.publish()
				if order == orderDescending {
					slices.Reverse(expected)
				}

				options := map[string]any{"limit": paymentCount, "order": order}
				first := node.call("zanzibar_listPayments", receiver, options)
				var listed []string
				for _, hash := range first.Get("payments.#.hash").Array() {
					listed = append(listed, hash.Str)
				}
				require.NotEmpty(t, listed)
				require.Less(t, len(listed), paymentCount)
				require.True(t, first.Get("hasMore").Bool())
				isRecovered.Store(true)
				options["cursor"] = first.Get("cursor").Str
				remaining, _ := node.listAllPages(options)
				require.Equal(t, expected, append(listed, remaining...))
			})
		}
	}
}
