// Package stockclients tests the wallet API of a devnet with unmodified Ethereum clients.
package stockclients

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"log"
	"math/big"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rpc"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/state/allocation"
	"github.com/zamora-pay/zanzibar/internal/tools/devnet/devnettest"
)

const (
	gatewayCount = 4
	// stepTimeout ends a step that hangs. It is far above the time that any step takes.
	stepTimeout  = time.Minute
	pollInterval = 20 * time.Millisecond
)

// cluster is a devnet behind a proxy that sends each request to the next gateway.
type cluster struct {
	*devnettest.Devnet
	genesis       *chain.Genesis
	rpcURL, wsURL string
	walletCount   atomic.Uint64
}

func startCluster(t *testing.T) *cluster { return startClusterWithLightGateways(t, 0) }

func startClusterWithLightGateways(t *testing.T, lightCount int) *cluster {
	network := devnettest.Start(t, devnettest.Options{
		WalletCount: 1000, GatewayCount: gatewayCount, LightGatewayCount: lightCount, HasLinkFaults: true,
	})
	network.WaitUntilPreconfirming()
	var targets []*url.URL
	for _, address := range network.ListRPCURLs("gateway") {
		target, err := url.Parse(address)
		require.NoError(t, err)
		targets = append(targets, target)
	}
	var requestCount atomic.Uint64
	proxy := httptest.NewServer(&httputil.ReverseProxy{
		Rewrite: func(request *httputil.ProxyRequest) {
			request.SetURL(targets[requestCount.Add(1)%gatewayCount])
			// The proxy's server closes the inbound body when the response starts. If the transport has not
			// yet seen that body end, it aborts the connection and truncates the response.
			if request.Out.Body != nil {
				body, _ := io.ReadAll(request.Out.Body)
				request.Out.Body = io.NopCloser(bytes.NewReader(body))
			}
		},
		Transport: &http.Transport{MaxIdleConnsPerHost: 64},
		ErrorLog:  log.New(io.Discard, "", 0),
	})
	t.Cleanup(proxy.Close)
	return &cluster{Devnet: network, genesis: network.ReadGenesis(), rpcURL: proxy.URL, wsURL: "ws" + strings.TrimPrefix(proxy.URL, "http")}
}

// takeWallet returns the index of a funded wallet that no test has used.
func (c *cluster) takeWallet() uint64 { return c.walletCount.Add(1) }

func (c *cluster) formatPrivateKey(wallet uint64) string {
	key := allocation.DeriveDevnetKeyBytes(wallet)
	return hexutil.Encode(key[:])
}

// signedPayment is a transaction with the encodings that the methods take.
type signedPayment struct {
	raw  hexutil.Bytes
	hash common.Hash
}

// signPayment signs a transfer to wallet 0, after change has modified it.
func (c *cluster) signPayment(wallet, nonce uint64, change func(*types.DynamicFeeTx)) signedPayment {
	data := &types.DynamicFeeTx{
		ChainID: new(big.Int).SetUint64(c.genesis.ChainID), Nonce: nonce, To: new(allocation.DeriveDevnetAddress(0)),
		Value: common.Big1, Gas: 21_000, GasFeeCap: new(big.Int).SetUint64(c.genesis.BaseFee),
	}
	if change != nil {
		change(data)
	}
	transaction := types.MustSignNewTx(allocation.DeriveDevnetKey(wallet), types.LatestSignerForChainID(data.ChainID), data)
	raw, _ := transaction.MarshalBinary() // A signed transaction always encodes.
	return signedPayment{raw: raw, hash: transaction.Hash()}
}

// endpoint is a JSON-RPC client of one URL.
type endpoint struct {
	t      *testing.T
	client *rpc.Client
}

func dialEndpoint(t *testing.T, address string) endpoint {
	client, err := rpc.Dial(address)
	require.NoError(t, err)
	t.Cleanup(client.Close)
	return endpoint{t: t, client: client}
}

func (e endpoint) tryCall(method string, params ...any) (gjson.Result, error) {
	ctx, cancel := context.WithTimeout(e.t.Context(), stepTimeout)
	defer cancel()
	var result json.RawMessage
	err := e.client.CallContext(ctx, &result, method, params...)
	return gjson.ParseBytes(result), err
}

func (e endpoint) call(method string, params ...any) gjson.Result {
	e.t.Helper()
	result, err := e.tryCall(method, params...)
	require.NoError(e.t, err, method)
	return result
}

// requireRefusal returns the data of the error.
func (e endpoint) requireRefusal(code int, message, method string, params ...any) any {
	e.t.Helper()
	result, err := e.tryCall(method, params...)
	require.Equal(e.t, code, getErrorCode(err), "%s returned %.200s, %v", method, result.Raw, err)
	require.ErrorContains(e.t, err, message)
	dataError, _ := errors.AsType[rpc.DataError](err)
	return dataError.ErrorData()
}

func getErrorCode(err error) int {
	if rpcError, isRPCError := errors.AsType[rpc.Error](err); isRPCError {
		return rpcError.ErrorCode()
	}
	return 0
}

// waitUntil polls until the result and the error of a call satisfy isDone, and returns the result.
func (e endpoint) waitUntil(isDone func(gjson.Result, error) bool, method string, params ...any) gjson.Result {
	e.t.Helper()
	for deadline := time.Now().Add(stepTimeout); ; time.Sleep(pollInterval) {
		result, err := e.tryCall(method, params...)
		if isDone(result, err) {
			return result
		}
		require.True(e.t, time.Now().Before(deadline), "%s still returns %.200s, %v", method, result.Raw, err)
	}
}

func (e endpoint) waitForReceipt(hash common.Hash) gjson.Result {
	e.t.Helper()
	return e.waitUntil(func(result gjson.Result, _ error) bool { return result.IsObject() }, "eth_getTransactionReceipt", hash)
}

// stopLog kills the brokers and waits until no gateway serves preconfirmations.
func (c *cluster) stopLog(t *testing.T) {
	c.Fault("kill", "brokers")
	for _, address := range c.ListRPCURLs("gateway") {
		dialEndpoint(t, address).waitUntil(func(status gjson.Result, _ error) bool {
			return status.Get("preconfirming").Type == gjson.False
		}, "zanzibar_getStatus")
	}
}

// startNodes starts stopped nodes and waits until the cluster is healthy.
func (c *cluster) startNodes(nodes string) {
	c.Fault("start", nodes)
	c.WaitUntilPreconfirming()
}
