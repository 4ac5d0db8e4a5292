package access

import (
	"math/big"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/api/access"
	"github.com/zamora-pay/zanzibar/internal/api/jsonrpc"
	"github.com/zamora-pay/zanzibar/internal/tools/provision"
)

func (c *cluster) testBlocks(t *testing.T) {
	number := c.receipt.Get("blockNumber").Str
	ownToken := c.issueAddressToken(time.Hour, sender)
	for _, path := range apiPaths {
		for _, token := range []string{"", ownToken, c.operatorToken} {
			for _, isFull := range []bool{false, true} {
				block := postCall(t, c.gatewayURL+path, token, "eth_getBlockByNumber", number, isFull).Get("result")
				assert.Equal(t, c.receipt.Get("blockHash").Str, block.Get("hash").Str)
				isListed := token == c.operatorToken && path != "/wallet"
				assert.Equal(t, isListed, block.Get("transactions").Raw != "[]", "%s: %s", path, block.Raw)
			}
		}
		pending := postCall(t, c.gatewayURL+path, ownToken, "eth_getBlockByNumber", "pending", true)
		assert.Equal(t, "[]", pending.Get("result.transactions").Raw)
	}
}

// testRefusals sends bytes that the sender has signed, as a receiver who was handed them could.
func (c *cluster) testRefusals(t *testing.T) {
	tooMuch := new(big.Int).Lsh(common.Big1, 100)
	for _, refusal := range []struct {
		nonce          uint64
		value          *big.Int
		code           int
		reason, detail string
	}{
		{0, common.Big2, jsonrpc.CodeInvalidInput, "nonce too low", "next nonce 1"},
		{1, tooMuch, jsonrpc.CodeInvalidInput, "insufficient funds for gas * price + value", "balance 9999"},
		{7, common.Big1, 6, "nonce too high", "next nonce 1"},
	} {
		raw := encodePayment(c.signPayment(senderWallet, refusal.nonce, refusal.value))
		for _, token := range []string{"", c.issueAddressToken(time.Hour, receiver)} {
			answer := postCall(t, c.gatewayURL, token, "eth_sendRawTransactionSync", raw)
			expected := map[string]any{"code": float64(refusal.code), "message": refusal.reason}
			assert.Equal(t, expected, answer.Get("error").Value())
		}
		own := postCall(t, c.gatewayURL, c.issueAddressToken(time.Hour, sender), "eth_sendRawTransactionSync", raw)
		assert.Equal(t, refusal.code, own.getErrorCode())
		assert.Contains(t, own.Get("error.message").Str, refusal.detail)
	}
}

func (c *cluster) newForeignIssuer(t *testing.T) *access.Issuer {
	key, err := access.GenerateKey()
	require.NoError(t, err)
	issuer, err := access.NewIssuer(key, c.ReadGenesis().ComputeHash())
	require.NoError(t, err)
	return issuer
}

func (c *cluster) testBadTokens(t *testing.T) {
	forged, err := c.newForeignIssuer(t).IssueToken(access.Scope{IsOperator: true}, time.Now().Add(time.Hour))
	require.NoError(t, err)
	poll := buildCall("eth_getTransactionReceipt", c.payment.Hash())
	for _, token := range []string{forged, "garbage", c.operatorToken + "A"} {
		for expectedCode, answer := range map[int]response{
			jsonrpc.CodeOutcomeUnknown: sendRequest(t, http.MethodPost, c.gatewayURL, newBearerHeader(token), poll),
			jsonrpc.CodeUnauthorized:   postCall(t, c.gatewayURL+"/wallet?token="+token, "", "eth_gasPrice"),
		} {
			assert.Equal(t, http.StatusUnauthorized, answer.status)
			assert.Equal(t, expectedCode, answer.getErrorCode())
			assert.Contains(t, answer.header.Get("WWW-Authenticate"), "Bearer")
			assert.NotContains(t, answer.Raw, token)
		}
	}
	expired := c.issueAddressToken(-time.Minute, sender)
	for _, token := range []string{forged, expired} {
		_, status := tryDial(t, c.gatewayURL, token, nil)
		assert.Equal(t, http.StatusUnauthorized, status)
	}

	// ethers joins the calls of 10 ms into one batch, and takes status 401 for the failure of each.
	batch := []any{buildCall("eth_getBalance", sender, "latest"), poll, buildCall("eth_chainId")}
	answer := sendRequest(t, http.MethodPost, c.gatewayURL, newBearerHeader(expired), batch)
	assert.Equal(t, http.StatusOK, answer.status)
	assert.Equal(t, "[4100,-32002]", answer.Get("#.error.code").Raw)
}

func (c *cluster) subscribeToPayments(t *testing.T, token string) *socket {
	reader := dialSocket(t, c.gatewayURL, token)
	answer := reader.call("zanzibar_subscribe", "payments", map[string]any{"addresses": []any{sender}})
	require.Zero(t, answer.getErrorCode(), answer.Raw)
	return reader
}

func (c *cluster) testExpiryOnWebSocket(t *testing.T) {
	token := c.issueAddressToken(3*time.Second, sender)
	reader, wallet := c.subscribeToPayments(t, token), dialSocket(t, c.gatewayURL, token)
	require.Zero(t, wallet.call("eth_subscribe", "newHeads").getErrorCode())
	require.Zero(t, wallet.call("eth_getBalance", sender, "latest").getErrorCode())

	expected := &websocket.CloseError{Code: websocket.ClosePolicyViolation, Text: "unauthorized: the token has expired"}
	assert.Equal(t, expected, reader.waitForClose())
	assert.WithinRange(t, time.Now(), access.ReadExpiry(token), access.ReadExpiry(token).Add(2*time.Second))
	assert.Equal(t, jsonrpc.CodeUnauthorized, wallet.call("eth_getBalance", sender, "latest").getErrorCode())
	poll := wallet.call("eth_getTransactionReceipt", c.payment.Hash())
	assert.Equal(t, jsonrpc.CodeOutcomeUnknown, poll.getErrorCode())
	assert.Zero(t, wallet.call("eth_sendRawTransaction", encodePayment(c.payment)).getErrorCode())
}

func (c *cluster) testOrigins(t *testing.T) {
	for origin, isAllowed := range map[string]bool{
		allowedOrigin: true, "https://other.example": false, allowedOrigin + ".other.example": false, "null": false,
	} {
		header := http.Header{"Origin": {origin}}
		for _, method := range []string{http.MethodOptions, http.MethodPost} {
			answer := sendRequest(t, method, c.gatewayURL, header, nil)
			assert.Equal(t, isAllowed, answer.header.Get("Access-Control-Allow-Origin") != "",
				"%s from %s", method, origin)
		}
		_, status := tryDial(t, c.gatewayURL, "", header)
		assert.Equal(t, isAllowed, status != http.StatusForbidden, origin)
	}
	// MetaMask sends the origin of its extension, and is exempt from CORS.
	header := http.Header{"Origin": {"chrome-extension://wallet"}}
	assert.Zero(t, sendRequest(t, http.MethodPost, c.gatewayURL, header, buildCall("eth_chainId")).getErrorCode())
}

func (c *cluster) testKeyRotation(t *testing.T) {
	path := filepath.Join(filepath.Dir(c.GetNode("gateway-0").ConfigFile), provision.TokenKeysName)
	original, err := os.ReadFile(path)
	require.NoError(t, err)
	replaceKeys := func(keys []byte) {
		require.NoError(t, os.WriteFile(path+".new", keys, 0o600))
		require.NoError(t, os.Rename(path+".new", path))
	}
	isAccepted := func(token string) bool {
		return postCall(t, c.gatewayURL, token, "eth_getBalance", sender, "latest").status == http.StatusOK
	}
	issuer := c.newForeignIssuer(t)
	token, err := issuer.IssueToken(access.Scope{IsOperator: true}, time.Now().Add(time.Hour))
	require.NoError(t, err)
	lasting := c.subscribeToPayments(t, c.operatorToken)

	replaceKeys(slices.Concat(original, issuer.EncodePublicKey()))
	waitUntil(t, func() bool {
		require.True(t, isAccepted(c.operatorToken))
		return isAccepted(token)
	})
	revoked := c.subscribeToPayments(t, token)
	replaceKeys(original)
	assert.ErrorContains(t, revoked.waitForClose(), "key has been removed")
	assert.False(t, isAccepted(token))
	assert.Zero(t, lasting.call("eth_getBalance", sender, "latest").getErrorCode())
}

func (c *cluster) testLogsHoldNoToken(t *testing.T) {
	for _, node := range c.ReadManifest().Nodes {
		contents, err := os.ReadFile(node.LogFile)
		require.NoError(t, err)
		// Every JWT starts with these characters, the encoding of {".
		assert.NotRegexp(t, `eyJ[\w-]+\.`, string(contents), node.Name)
	}
}
