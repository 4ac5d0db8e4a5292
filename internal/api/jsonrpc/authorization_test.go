package jsonrpc

import (
	"bytes"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/zamora-pay/zanzibar/internal/api/access"
)

func TestMethodsAreDeniedByDefault(t *testing.T) {
	key, err := access.GenerateKey()
	require.NoError(t, err)
	issuer, err := access.NewIssuer(key, common.Hash{})
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "keys.pem")
	require.NoError(t, os.WriteFile(path, issuer.EncodePublicKey(), 0o600))
	verifier, err := access.NewVerifier(path, common.Hash{})
	require.NoError(t, err)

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
			require.NoError(t, connection.(*net.TCPConn).CloseWrite())
			_, _ = io.Copy(io.Discard, connection) // The server may reset the connection.
			require.NoError(t, connection.Close())
		}
	})
	assert.NotContains(t, log.String(), token)
}
