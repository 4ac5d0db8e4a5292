package walletapi

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/rpc"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

// slowHistory is a backend whose history reads take long enough to overlap. It records the greatest overlap.
type slowHistory struct {
	*testNode
	mutex                               sync.Mutex
	activeCount, peakCount, recordCount int
}

func (h *slowHistory) waitForRead() {
	h.mutex.Lock()
	h.activeCount++
	h.peakCount = max(h.peakCount, h.activeCount)
	h.mutex.Unlock()
	time.Sleep(10 * time.Millisecond)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.activeCount--
}

func (h *slowHistory) GetFinalBlock(ctx context.Context, number uint64) (*chain.Block, error) {
	h.waitForRead()
	return h.testNode.GetFinalBlock(ctx, number)
}

func (h *slowHistory) ListPayments(ctx context.Context, address common.Address, from chain.Slot, limit int) ([]chainview.PaymentRecord, error) {
	h.waitForRead()
	records, err := h.testNode.ListPayments(ctx, address, from, limit)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.recordCount += len(records)
	return records, err
}

func (h *slowHistory) FindCertificate(_ context.Context, slot chain.Slot, _ common.Hash) (chain.BlockCertificates, error) {
	entries := h.branch.Blocks[slot.Block].Entries
	return chain.BlockCertificates{Block: slot.Block, Attached: h.network.Certify(entries[len(entries)-2])}, nil
}

// takeCounts returns the greatest number of concurrent reads and the number of listed payments since its last call.
func (h *slowHistory) takeCounts() (peakCount, recordCount int) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	peakCount, recordCount, h.peakCount, h.recordCount = h.peakCount, h.recordCount, 0, 0
	return peakCount, recordCount
}

func startSlowHistory(t *testing.T) *slowHistory {
	history := &slowHistory{testNode: newTestNode(t)}
	history.serve(history)
	return history
}

// callBatch requires a result for each of the calls, which have one method.
func (n *testNode) callBatch(method string, params [][]any) {
	var batch []rpc.BatchElem
	for _, arguments := range params {
		batch = append(batch, rpc.BatchElem{Method: method, Args: arguments, Result: new(json.RawMessage)})
	}
	require.NoError(n.t, n.defaultClient.BatchCall(batch))
	for _, element := range batch {
		require.NoError(n.t, element.Error, method)
		require.NotEqual(n.t, "null", string(*element.Result.(*json.RawMessage)), method)
	}
}

func TestBatchesLoadFewBlocksAtOnce(t *testing.T) {
	const blockCount = 5 * maxLoadedBlockCount
	node := startSlowHistory(t)
	// Only then does a proof load its block.
	node.lacksPathMethod.Store(true)
	var hashes, numbers, sameBlockHashes [][]any
	for number := range hexutil.Uint64(blockCount) {
		hashes, numbers = append(hashes, []any{node.addPayment().Hash}), append(numbers, []any{number + 1})
		node.branch.Seal()
	}
	for range 100 {
		sameBlockHashes = append(sameBlockHashes, []any{node.addPayment().Hash})
	}
	for range 5 {
		node.branch.Seal()
	}
	node.publish()

	node.callBatch("zanzibar_getPreconfirmation", sameBlockHashes)
	assert.EqualValues(t, 1, node.blockReads.Load(), "the proofs of one block share its load")
	for method, params := range map[string][][]any{
		"zanzibar_getPreconfirmation": hashes, "zanzibar_getPaymentProof": hashes,
		"eth_getBlockByNumber": numbers, "eth_getBlockReceipts": numbers, "zanzibar_getRawBlock": numbers,
	} {
		node.takeCounts()
		node.callBatch(method, params)
		peakCount, _ := node.takeCounts()
		assert.LessOrEqual(t, peakCount, maxLoadedBlockCount, method)
	}
}

func TestListingLoadsLittleMoreThanItsPage(t *testing.T) {
	const paymentCount, memoBytes = 400, 64 << 10
	node := startSlowHistory(t)
	var expected []string
	for range paymentCount {
		batch := node.branch.AddTransfers(chainfixture.Transfer{Receiver: 1, Memo: make([]byte, memoBytes)})
		expected = append(expected, batch.Payments()[0].Hash.Hex())
	}
	node.branch.Seal()
	node.publish()
	for _, order := range []string{orderAscending, orderDescending} {
		var listed []string
		for options, hasMore := (map[string]any{"limit": maxPageSize, "order": order}), true; hasMore; {
			page := node.call("zanzibar_listPayments", receiver, options)
			for _, hash := range page.Get("payments.#.hash").Array() {
				listed = append(listed, hash.Str)
			}
			options["cursor"], hasMore = page.Get("cursor").Str, page.Get("hasMore").Bool()
			_, recordCount := node.takeCounts()
			require.LessOrEqual(t, recordCount, maxRoundPaymentCount+2, order)
		}
		assert.Equal(t, expected, listed, order)
		slices.Reverse(expected)
	}

	node.callBatch("zanzibar_listPayments", slices.Repeat([][]any{{receiver, map[string]any{"limit": 1}}}, 100))
	peakCount, _ := node.takeCounts()
	assert.LessOrEqual(t, peakCount, maxListingCount)
}

func TestPagesOfSeveralRounds(t *testing.T) {
	const paymentCount = 3 * maxRoundPaymentCount
	node := startTestNode(t)
	node.branch.AddTransfers(slices.Repeat([]chainfixture.Transfer{{Receiver: 1}}, paymentCount)...)
	node.branch.Seal()
	node.publish()
	for _, order := range []string{orderAscending, orderDescending} {
		for _, limit := range []int{maxRoundPaymentCount, maxRoundPaymentCount + 1, paymentCount - 1, paymentCount, maxPageSize} {
			page := node.call("zanzibar_listPayments", receiver, map[string]any{"limit": limit, "order": order})
			indexes := page.Get("payments.#.transactionIndex").Array()
			require.Len(t, indexes, min(limit, paymentCount), "%s, limit %d", order, limit)
			require.Equal(t, limit < paymentCount, page.Get("hasMore").Bool(), "%s, limit %d", order, limit)
			for expected, index := range indexes {
				if order == orderDescending {
					expected = paymentCount - 1 - expected
				}
				require.Equal(t, hexutil.EncodeUint64(uint64(expected)), index.Str)
			}
		}
	}
}

// TestLargeParametersAreNotExpanded must not run in parallel, because it counts all allocations of the process.
func TestLargeParametersAreNotExpanded(t *testing.T) {
	const elementCount, maxExpansion = 300_000, 8
	node := startTestNode(t)
	objects, numbers := "["+strings.Repeat("{},", elementCount)+"{}]", "["+strings.Repeat("0,", elementCount)+"0]"
	var keys strings.Builder
	for index := range elementCount / 4 {
		fmt.Fprintf(&keys, `"%x":0,`, index)
	}
	for _, test := range []struct{ method, params, expected string }{
		{"zanzibar_submitConfigChange", `{"approvals":` + objects + `}`, "at most 16384 bytes"},
		{"eth_getLogs", `{"topics":` + objects + `}`, ""},
		{"eth_estimateGas", `{"authorizationList":` + numbers + `}`, "not supported"},
		{"eth_estimateGas", `{"blobVersionedHashes":` + numbers + `}`, "not supported"},
		{"eth_estimateGas", `{"accessList":` + numbers + `}`, "invalid argument transaction"},
		{"eth_call", `{},"latest",{` + keys.String() + `"":0}`, "invalid argument address"},
		{"eth_feeHistory", `1,"latest",` + numbers, "at most 100"},
		{"eth_sendRawTransaction", `"0x` + strings.Repeat("00", elementCount) + `"`, "oversized data"},
	} {
		body := `{"jsonrpc":"2.0","id":1,"method":"` + test.method + `","params":[` + test.params + `]}`
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		response, err := http.Post("http://"+node.address, "application/json", strings.NewReader(body))
		require.NoError(t, err)
		answer, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		runtime.ReadMemStats(&after)
		assert.Contains(t, gjson.GetBytes(answer, "error.message").Str, test.expected, test.method)
		assert.Less(t, int(after.TotalAlloc-before.TotalAlloc), maxExpansion*len(body), "%s %.30s", test.method, test.params)
	}
}
