package jsonrpc

import (
	"bytes"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"
	"github.com/valyala/fasthttp"

	"github.com/zamora-pay/zanzibar/internal/api/access"
)

func newTestKeys(t *testing.T) (*access.Issuer, *access.Verifier) {
	key, err := access.GenerateKey()
	require.NoError(t, err)
	issuer, err := access.NewIssuer(key, common.Hash{})
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "keys.pem")
	require.NoError(t, os.WriteFile(path, issuer.EncodePublicKey(), 0o600))
	verifier, err := access.NewVerifier(path, common.Hash{})
	require.NoError(t, err)
	return issuer, verifier
}

func TestMethodsAreDeniedByDefault(t *testing.T) {
	issuer, verifier := newTestKeys(t)
	server := &testServer{Server: NewServer(Options{Verifier: verifier})}
	disclose := func(*Call) ([]byte, error) { return []byte(`"secret"`), nil }
	var unsetRule access.Rule
	server.Handle("withoutRule", unsetRule, disclose)
	server.HandleBesidePayments("besidePayments", unsetRule, disclose)
	server.HandleInline("withoutAddressCheck", access.RuleAddress, disclose)
	server.address = serveOnLoopback(t, server.Server)
	for _, scope := range []access.Scope{{IsOperator: true}, {Addresses: []common.Address{{1}}}} {
		token, err := issuer.IssueToken(scope, time.Now().Add(time.Hour))
		require.NoError(t, err)
		for _, method := range []string{"withoutRule", "besidePayments", "withoutAddressCheck"} {
			response := gjson.Parse(server.post(t, "/?token="+token, buildRequest("1", method, "")))
			if scope.IsOperator {
				assert.Equal(t, "secret", response.Get("result").Str)
			} else {
				requireError(t, response, CodeUnauthorized, "needs an operator token")
			}
		}
	}
}

func TestPollWithAnInvalidTokenLeavesTheOutcomeOpen(t *testing.T) {
	_, verifier := newTestKeys(t)
	retiredIssuer, _ := newTestKeys(t)
	token, err := retiredIssuer.IssueToken(access.Scope{IsOperator: true}, time.Now().Add(time.Hour))
	require.NoError(t, err)
	server := NewServer(Options{Verifier: verifier})
	expectedCodes := map[access.Rule]int{
		access.RuleAddressPoll: CodeOutcomeUnknown, access.RulePublicPoll: CodeOutcomeUnknown,
		access.RuleAddress: CodeUnauthorized, access.RulePublic: CodeUnauthorized,
	}
	for rule := range expectedCodes {
		server.HandleInline(rule.String(), rule, func(*Call) ([]byte, error) { return nil, nil })
	}
	url := "http://" + serveOnLoopback(t, server) + "/?token=" + token
	for rule, expectedCode := range expectedCodes {
		response, err := http.Post(url, "application/json", strings.NewReader(buildRequest("1", rule.String(), "")))
		require.NoError(t, err)
		body, err := io.ReadAll(response.Body)
		require.NoError(t, errors.Join(err, response.Body.Close()))
		assert.Equal(t, http.StatusUnauthorized, response.StatusCode, rule)
		requireError(t, gjson.ParseBytes(body), expectedCode, "the token is invalid")
	}
}

func TestTokenCheckPassesTheFloodOfAnotherClient(t *testing.T) {
	const floodCount = 100
	_, verifier := newTestKeys(t)
	server := NewServer(Options{Verifier: verifier})
	synctest.Test(t, func(t *testing.T) {
		server.tokenSlots = make(chan struct{}, 1)
		var checkedCount atomic.Int64
		checkToken := func(client string) {
			var request fasthttp.RequestCtx
			request.Request.Header.Set(fasthttp.HeaderAuthorization, "Bearer invalid")
			session := &session{server: server, rates: server.clients.getRates(netip.MustParseAddr(client))}
			session.authenticate(&request)
			checkedCount.Add(1)
		}
		server.tokenSlots <- struct{}{}
		for range floodCount {
			go checkToken("10.0.0.1")
		}
		synctest.Wait()
		go checkToken("10.0.0.2")
		synctest.Wait()
		// This goroutine queues for the slot behind the other client, and then stops the flood by holding it.
		go func() { server.tokenSlots <- struct{}{} }()
		synctest.Wait()
		<-server.tokenSlots
		synctest.Wait()
		assert.Equal(t, int64(2), checkedCount.Load())
		<-server.tokenSlots
	})
}

func TestMalformedRequestIsLoggedWithoutItsToken(t *testing.T) {
	const token = "eyJ0b2tlbg"
	var log bytes.Buffer
	t.Run("server", func(t *testing.T) {
		logger := slog.New(slog.NewTextHandler(&log, &slog.HandlerOptions{Level: slog.LevelDebug}))
		server := startTestServerWithOptions(t, Options{Logger: logger})
		for _, request := range []string{
			"POST /?token=" + token + " HTTP/9\r\nHost: a\r\n\r\n",
			"POST /?token=" + token + "\r\n\r\n",
			"POST /?token=" + token + " HTTP/1.1\r\nHost: a\r\nContent-Length: x\r\n\r\n",
			"POST / HTTP/1.1\r\nHost: a\r\nAuthorization Bearer " + token + "\r\n\r\n",
			"POST / HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer " + token + "\x01\r\n\r\n",
			"POST /?token=" + token + strings.Repeat("a", DefaultLimits().MaxHeaderBytes),
		} {
			connection, err := net.Dial("tcp", server.address)
			require.NoError(t, err)
			_, err = io.WriteString(connection, request)
			require.NoError(t, err)
			// The server may reset the connection before or during these two calls.
			_ = connection.(*net.TCPConn).CloseWrite()
			_, _ = io.Copy(io.Discard, connection)
			require.NoError(t, connection.Close())
		}
	})
	assert.NotContains(t, log.String(), token)
}
