package client_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/client"
	"github.com/zamora-pay/zanzibar/internal/base/ctxtime"
)

func startHTTPServer(t *testing.T, handler http.HandlerFunc) string {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return server.URL
}

// answerWithCredentials returns what the request has carried.
func answerWithCredentials(writer http.ResponseWriter, request *http.Request) {
	credentials := request.Header.Get("Authorization") + "?" + request.URL.RawQuery
	fmt.Fprintf(writer, `{"jsonrpc":"2.0","id":1,"result":%q}`, credentials)
}

func refuseWithStatus401(writer http.ResponseWriter, _ *http.Request) {
	http.Error(writer, "the proxy needs a login", http.StatusUnauthorized)
}

func TestStatus401EndsACall(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	chain, err := client.New([]string{startHTTPServer(t, refuseWithStatus401) + "?token=secret"}, client.Options{
		OnFailover: func(url string, reason error) { assert.NotContains(t, url+reason.Error(), "secret") },
	})
	require.NoError(t, err)
	_, readError := chain.GetBalance(ctx, common.Address{1})
	_, sendError := chain.SendAndWait(ctx, types.NewTx(&types.LegacyTx{}))
	for _, err := range []error{readError, sendError} {
		assert.ErrorIs(t, err, client.ErrUnauthorized)
		assert.ErrorContains(t, err, "the proxy needs a login")
		assert.False(t, errors.Is(err, client.ErrOutcomeUnknown) || strings.Contains(err.Error(), "secret"), err)
	}
	assert.NoError(t, ctx.Err())
}

func TestTokenReachesOnlyItsGateways(t *testing.T) {
	gateway := startHTTPServer(t, answerWithCredentials)
	redirecting := startHTTPServer(t, func(writer http.ResponseWriter, request *http.Request) {
		http.Redirect(writer, request, gateway, http.StatusTemporaryRedirect)
	})
	for expected, urls := range map[string][]string{
		"Bearer shared?":          {startHTTPServer(t, refuseWithStatus401), gateway},
		"Bearer own?key=1":        {gateway + "?token=own&key=1"},
		"Basic YTpi?token=shared": {strings.Replace(gateway, "//", "//a:b@", 1)},
		"?":                       {redirecting},
	} {
		chain, err := client.New(urls, client.Options{Token: client.StaticToken("shared")})
		require.NoError(t, err)
		var credentials string
		require.NoError(t, chain.Call(t.Context(), &credentials, "echo"))
		assert.Equal(t, expected, credentials)
	}
}

func TestSendPassesALoginServiceThatHangs(t *testing.T) {
	hasSent := make(chan struct{})
	gateway := startHTTPServer(t, refuseWithStatus401)
	chain, err := client.New([]string{gateway}, client.Options{Token: func(ctx context.Context) (string, error) {
		select {
		case <-ctx.Done():
		case <-hasSent:
		}
		return "", errors.New("no answer")
	}})
	require.NoError(t, err)
	defer close(hasSent)
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	_, err = chain.SendAndWait(ctx, types.NewTx(&types.LegacyTx{}))
	assert.ErrorContains(t, err, "the proxy needs a login", "expected the gateway's answer")
}

func TestLoginServiceMayTakeLongerThanAnAttempt(t *testing.T) {
	const attemptTimeout = 200 * time.Millisecond
	chain, err := client.New([]string{startHTTPServer(t, answerWithCredentials)}, client.Options{
		AttemptTimeout: attemptTimeout,
		Token: func(ctx context.Context) (string, error) {
			return "slow", ctxtime.Sleep(ctx, 2*attemptTimeout)
		},
	})
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	var credentials string
	require.NoError(t, chain.Call(ctx, &credentials, "echo"))
	assert.Equal(t, "Bearer slow?", credentials)
}
