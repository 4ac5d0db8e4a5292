package walletapi

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/api/jsonrpc"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
)

func (n *testNode) FindPageStart(ctx context.Context, address common.Address, end chain.Slot, limit int) (*chain.Slot, error) {
	records, err := n.ListPayments(ctx, address, chain.Slot{Block: n.oldestListedBlock.Load()}, math.MaxInt)
	records = slices.DeleteFunc(records, func(record chainview.PaymentRecord) bool { return record.Slot.Compare(end) >= 0 })
	if len(records) == 0 {
		return &end, err
	}
	return &records[max(0, len(records)-limit)].Slot, err
}

// listAllPages returns the hashes of all pages.
func (n *testNode) listAllPages(options map[string]any) (hashes []string, pageCount int) {
	options = maps.Clone(options)
	for hasMore := true; hasMore; pageCount++ {
		page := n.call("zanzibar_listPayments", receiver, options)
		for _, hash := range page.Get("payments.#.hash").Array() {
			hashes = append(hashes, hash.Str)
		}
		options["cursor"], hasMore = page.Get("cursor").Str, page.Get("hasMore").Bool()
	}
	require.Empty(n.t, n.call("zanzibar_listPayments", receiver, options).Get("payments").Array(), "the last cursor repeats nothing")
	return hashes, pageCount
}

func TestListPaymentsHonorsEveryRangeInBothOrders(t *testing.T) {
	node := startTestNode(t)
	blocks := [][]string{nil}
	for _, paymentCount := range []int{3, 0, 1, 4} {
		var hashes []string
		for range paymentCount {
			hashes = append(hashes, node.addPayment().Hash.Hex())
		}
		node.branch.Seal()
		blocks = append(blocks, hashes)
	}
	node.addPayment()
	for fromBlock := range len(blocks) + 1 {
		for toBlock := fromBlock; toBlock <= len(blocks)+1; toBlock++ {
			for _, limit := range []int{1, 2, 100} {
				expected := append([]string(nil), slices.Concat(blocks[fromBlock:min(toBlock+1, len(blocks))]...)...)
				for _, order := range []string{orderAscending, orderDescending} {
					options := map[string]any{"fromBlock": fromBlock, "toBlock": toBlock, "limit": limit, "order": order}
					hashes, pageCount := node.listAllPages(options)
					require.Equal(t, expected, hashes, options)
					require.Equal(t, max(1, (len(expected)+limit-1)/limit), pageCount, options)
					slices.Reverse(expected)
				}
			}
		}
	}

	newest := node.call("zanzibar_listPayments", receiver, map[string]any{"order": "desc", "limit": 1, "toBlock": "latest"})
	require.Equal(t, blocks[4][3], newest.Get("payments.0.hash").Str)
	cursor := newest.Get("cursor").Str
	require.Equal(t, blocks[4][2], node.call("zanzibar_listPayments", receiver, map[string]any{"cursor": cursor}).Get("payments.0.hash").Str)
	for message, options := range map[string]map[string]any{
		"in the same order":      {"cursor": cursor, "order": "asc"},
		`"desc" for newest`:      {"order": "reverse"},
		"is after toBlock":       {"fromBlock": 2, "toBlock": 1},
		`"toblock", expected "t`: {"toblock": 1},
		`unknown field "offset"`: {"offset": 1},
	} {
		node.requireCallError(jsonrpc.CodeInvalidParams, message, "zanzibar_listPayments", receiver, options)
	}
	node.requireCallError(jsonrpc.CodeInvalidParams, "EIP-55", "zanzibar_listPayments", "0x5aAeb6053F3E94C9b9A09f33669435E7Ef1BeAee")

	node.SetFreshness(chainview.Freshness{})
	node.requireCallError(jsonrpc.CodeUnavailable, "stale", "zanzibar_listPayments", receiver, map[string]any{"order": "desc", "limit": 1})
	hashes, _ := node.listAllPages(map[string]any{"toBlock": 1})
	require.Equal(t, blocks[1], hashes, "a range of final blocks needs no fresh view")
}

func TestListedPaymentsHaveTheirMemoAndFeeInBoundedPages(t *testing.T) {
	const paymentCount, memoBytes = 20, 120 << 10
	node := startTestNode(t)
	memo := bytes.Repeat([]byte("m"), memoBytes)
	for nonce := range uint64(paymentCount) {
		node.branch.AddPayments(node.signPayment(&types.DynamicFeeTx{Nonce: nonce, To: &receiver, Gas: 10_000_000, GasFeeCap: toBig(1e12), Data: memo}))
	}
	node.branch.Seal()
	first := node.call("zanzibar_listPayments", receiver, map[string]any{"limit": 1}).Get("payments.0")
	require.Equal(t, hexutil.Encode(memo), first.Get("memo").Str)
	require.Equal(t, fmt.Sprintf("%#x", (21_000+40*memoBytes)*node.network.Genesis.BaseFee), first.Get("fee").Str)
	for _, order := range []string{orderAscending, orderDescending} {
		hashes, pageCount := node.listAllPages(map[string]any{"order": order})
		require.Len(t, hashes, paymentCount)
		require.Equal(t, 2, pageCount)
	}
}

func TestNewestFirstListsTheRetainedPaymentsAndThenReportsThePrunedOnes(t *testing.T) {
	node := startTestNode(t)
	for range 3 {
		node.addPayment()
		node.branch.Seal()
	}
	node.oldestListedBlock.Store(2)
	page := node.call("zanzibar_listPayments", receiver, map[string]any{"order": "desc"})
	require.Equal(t, `["0x3","0x2"]`, page.Get("payments.#.blockNumber").Raw)
	require.True(t, page.Get("hasMore").Bool())
	node.requireCallError(jsonrpc.CodeNotFound, "pruned", "zanzibar_listPayments", receiver, map[string]any{"cursor": page.Get("cursor").Str})
	hashes, _ := node.listAllPages(map[string]any{"order": "desc", "fromBlock": 2})
	require.Len(t, hashes, 2)
}

func TestNewestFirstListsTheRetainedPaymentsWhileAProducerIsDown(t *testing.T) {
	node := startTestNode(t)
	for range 2 {
		node.addPayment()
		node.branch.Seal()
	}
	node.oldestListedBlock.Store(2)
	node.isProducerDown.Store(true)
	for _, limit := range []int{1, 100} {
		page := node.call("zanzibar_listPayments", receiver, map[string]any{"order": "desc", "limit": limit})
		require.Equal(t, `["0x2"]`, page.Get("payments.#.blockNumber").Raw)
		require.True(t, page.Get("hasMore").Bool())
		node.requireCallError(jsonrpc.CodeUnavailable, "", "zanzibar_listPayments", receiver, map[string]any{"cursor": page.Get("cursor").Str})
	}
}

func TestCursorOutranksATagThatHasMoved(t *testing.T) {
	for _, order := range []string{orderAscending, orderDescending} {
		node := startTestNode(t)
		expected := []string{node.addPayment().Hash.Hex(), node.addPayment().Hash.Hex()}
		node.branch.Seal()
		node.publish()
		if order == orderDescending {
			slices.Reverse(expected)
		}
		options := map[string]any{"fromBlock": "finalized", "limit": 1, "order": order}
		for _, hash := range expected {
			page := node.call("zanzibar_listPayments", receiver, options)
			require.Equal(t, hash, page.Get("payments.0.hash").Str, order)
			options["cursor"] = page.Get("cursor").Str
			node.branch.Seal()
			node.publish()
		}
	}
}

func TestListingAtProvisionalNeedsAQuorumToReachTheHead(t *testing.T) {
	node := startTestNode(t)
	node.addPayment()
	node.branch.Seal()
	node.publish()
	node.SetFreshness(soloFreshness)
	for _, order := range []string{orderAscending, orderDescending} {
		err := node.dial("/provisional").Call(new(any), "zanzibar_listPayments", receiver, map[string]any{"toBlock": 5, "order": order})
		require.ErrorContains(t, err, "stale", order)
	}
	require.ErrorContains(t, node.dial("/provisional").Call(new(any), "zanzibar_getConfigChanges"), "stale")
	// The list for a block that is final here needs no quorum.
	require.NoError(t, node.dial("/").Call(new(any), "zanzibar_getConfigChanges", "0x1"))
	require.ErrorContains(t, node.dial("/").Call(new(any), "zanzibar_getConfigChanges", "0x2"), "stale")
}
