package client_test

import (
	"bytes"
	"io"
	"net/http"
	"regexp"
	"sync/atomic"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/client"
	"github.com/zamora-pay/zanzibar/internal/state/allocation"
)

// startSplittingBalancer passes the first lostCallCount calls whose method matches methodPattern to a gateway that is frozen
// on the chain lost, and all others to current.
func startSplittingBalancer(t *testing.T, current, lost *fakeCluster, methodPattern string, lostCallCount int64) string {
	methods := regexp.MustCompile(methodPattern)
	currentHandler, lostHandler := current.newHandler(t), lost.freeze(t, current).newHandler(t)
	var callCount atomic.Int64
	b := startBalancer(t)
	b.splitsBatches.Store(true)
	b.backends.Store(&[]http.Handler{http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		if request.Body = io.NopCloser(bytes.NewReader(body)); methods.Match(body) && callCount.Add(1) <= lostCallCount {
			lostHandler.ServeHTTP(writer, request)
		} else {
			currentHandler.ServeHTTP(writer, request)
		}
	})})
	t.Cleanup(func() { assert.Positive(t, callCount.Load(), "calls of %s", methodPattern) })
	return b.url
}

func TestStatusFromBeforeARestoreInASplitBatchPaysNobodyTwice(t *testing.T) {
	p := newPayroll(t, 1)
	lost := p.cluster.clone(t)
	lost.skipBlocks(10_000)
	p.url = startSplittingBalancer(t, p.cluster, lost, "zanzibar_getTransactionStatus", 2)
	p.finishAndRequirePaidOnce()
}

func TestListingFromBeforeARestoreInASplitBatchPaysNobodyTwice(t *testing.T) {
	p := newPayroll(t, 1)
	p.finishAndRequirePaidOnce()
	restore := p.copyJournal()
	// The lost chain has another payment with the nonce that the newer copy of the journal uses.
	lost := p.cluster.clone(t)
	other := p.fork()
	other.cluster, other.url = lost, lost.startGateway(t, nil)
	other.payouts = append(other.payouts, client.Payout{ID: "other", Transfer: client.Transfer{To: merchant, Value: common.Big1}})
	other.finishAndRequirePaidOnce()
	p.addPayout()
	p.finishAndRequirePaidOnce()
	restore()
	p.url = startSplittingBalancer(t, p.cluster, lost, "zanzibar_listPayments|eth_getRawTransactionByHash", 2)
	p.finishAndRequirePaidOnce()
}

func TestViewCallInASplitBatchIsAnsweredFromItsChain(t *testing.T) {
	current := newFakeCluster()
	lost := current.clone(t)
	require.NoError(t, lost.execute(network.SignPayment(0, 0, merchant, 1, nil)))
	view, err := newClient(t, startSplittingBalancer(t, current, lost, "eth_getTransactionCount", 1)).WaitForFinalView(newContext(t))
	require.NoError(t, err)
	var nonce hexutil.Uint64
	require.NoError(t, view.Call(newContext(t), &nonce, "eth_getTransactionCount", allocation.DeriveDevnetAddress(0), "latest"))
	assert.Zero(t, nonce)
}
