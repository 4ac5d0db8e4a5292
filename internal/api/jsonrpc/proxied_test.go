package jsonrpc

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/gobwas/ws/wsutil"
	"github.com/stretchr/testify/require"
)

type rawResponse struct {
	StatusCode int
	Header     http.Header
	Body       string
}

// sendRaw writes request with CRLF line ends, then suffix, and reads the first response that is not "100 Continue".
func (s *testServer) sendRaw(t *testing.T, request string, suffix []byte) (rawResponse, *bufio.ReadWriter) {
	connection, err := net.Dial("tcp", s.address)
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	require.NoError(t, connection.SetDeadline(time.Now().Add(20*time.Second)))
	_, err = connection.Write(append([]byte(strings.ReplaceAll(request, "\n", "\r\n")), suffix...))
	require.NoError(t, err)
	reader := bufio.NewReader(connection)
	for {
		response, err := http.ReadResponse(reader, nil)
		require.NoError(t, err)
		contents, _ := io.ReadAll(response.Body) // A refusal may end in a reset.
		_ = response.Body.Close()
		if response.StatusCode != http.StatusContinue {
			result := rawResponse{StatusCode: response.StatusCode, Header: response.Header, Body: string(contents)}
			return result, bufio.NewReadWriter(reader, bufio.NewWriter(connection))
		}
	}
}

var largeHeaders = "Cookie: session=" + strings.Repeat("c", 30<<10) + "\n" +
	"Authorization: Bearer " + strings.Repeat("t", 30<<10) + "\n"

func TestRequestsInTheFormsThatProxiesSend(t *testing.T) {
	server := startTestServer(t, nil)
	call := buildRequest("1", "echo", "7")
	body := fmt.Sprintf("Content-Length: %d\n\n%s", len(call), call)
	chunks := fmt.Sprintf("%x;a=b\n%s\n0\nX-Sum: 1\n\n", len(call), call)
	for name, request := range map[string]string{
		"large headers":   "POST / HTTP/1.1\nHost: node\n" + largeHeaders + body,
		"many headers":    "POST / HTTP/1.1\nHost: node\n" + strings.Repeat("X-Trace: 1\n", 1000) + body,
		"long query":      "POST /wallet?key=" + strings.Repeat("k", 16<<10) + " HTTP/1.1\nHost: node\n" + body,
		"HTTP/1.0":        "POST / HTTP/1.0\n" + body,
		"absolute target": "POST http://node:8545/provisional HTTP/1.1\nHost: node:8545\n" + body,
		"doubled slash":   "POST //wallet HTTP/1.1\nHost: node\n" + body,
		"lower case":      "POST / HTTP/1.1\nhost: node\n" + strings.ToLower(body[:14]) + body[14:],
		"underscore":      "POST / HTTP/1.1\nHost: upstream_name\nX_Request_Id: 1\nX-Empty:\n" + body,
		"offer of h2c":    "POST / HTTP/1.1\nHost: node\nConnection: Upgrade, HTTP2-Settings\nUpgrade: h2c\n" + body,
		"expectation":     "POST / HTTP/1.1\nHost: node\nExpect: 100-continue\n" + body,
		"chunks":          "POST / HTTP/1.1\nHost: node\nTransfer-Encoding: Chunked\n\n" + chunks,
	} {
		t.Run(name, func(t *testing.T) {
			response, _ := server.sendRaw(t, request, nil)
			require.Contains(t, response.Body, `"result":7`)
		})
	}
	response, _ := server.sendRaw(t, "POST / HTTP/1.1\nHost: node\nCookie: "+strings.Repeat("c", 64<<10-30), nil)
	require.Equal(t, http.StatusRequestHeaderFieldsTooLarge, response.StatusCode)
	require.Contains(t, response.Body, "max_header_bytes is 65536")
}

func TestValidFormsOfTheWebSocketHandshake(t *testing.T) {
	const start, key = "GET / HTTP/1.1\nHost: node\n", "Sec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\n"
	const usual, version = "Connection: Upgrade\nUpgrade: websocket\n", "Sec-WebSocket-Version: 13\n"
	server := startTestServer(t, nil)
	// The first message arrives together with the handshake.
	var message bytes.Buffer
	require.NoError(t, wsutil.WriteClientText(&message, []byte(buildRequest("1", "echo", "7"))))
	for name, headers := range map[string]string{
		"usual":                  usual,
		"large headers":          usual + largeHeaders,
		"list of options":        "Connection: keep-alive, Upgrade\nUpgrade: websocket\n",
		"tab and empty elements": "Connection: ,keep-alive,,\tUPGRADE\nUpgrade: WebSocket\n",
		"option in a first line": "Connection: Upgrade\nConnection: keep-alive\nUpgrade: websocket\n",
		"option in a last line":  "connection: keep-alive\nconnection: upgrade\nupgrade: websocket\n",
		"close beside upgrade":   "Connection: close\n" + usual,
		"list of protocols":      "Connection: Upgrade\nUpgrade: h2c, websocket\n",
		"two protocol lines":     "Connection: Upgrade\nUpgrade: h2c\nUpgrade: websocket\n",
		"extensions":             usual + "Sec-WebSocket-Extensions: permessage-deflate; client_max_window_bits\n",
		"empty body":             usual + "Content-Length: 0\nX-Empty:\n",
	} {
		t.Run(name, func(t *testing.T) {
			response, socket := server.sendRaw(t, start+headers+key+version+"\n", message.Bytes())
			require.Equal(t, http.StatusSwitchingProtocols, response.StatusCode)
			require.Equal(t, "s3pPLMBiTxaQ9kYGzzhZRbK+xOo=", response.Header.Get("Sec-WebSocket-Accept"))
			answer, err := wsutil.ReadServerText(socket)
			require.NoError(t, err)
			require.Contains(t, string(answer), `"result":7`)
		})
	}
	for headers, status := range map[string]int{
		usual + version: http.StatusBadRequest,
		usual + key + "Sec-WebSocket-Version: 8\n":                http.StatusUpgradeRequired,
		"Connection: close\nUpgrade: websocket\n" + key + version: http.StatusBadRequest,
	} {
		response, _ := server.sendRaw(t, start+headers+"\n", nil)
		require.Equal(t, status, response.StatusCode, headers)
	}
}

func TestIdleConnectionEndsAtTheConfiguredTimeout(t *testing.T) {
	server := startTestServer(t, func(limits *Limits) { limits.IdleTimeoutSeconds = 1 })
	startedAt := time.Now()
	_, connection := server.sendRaw(t, "GET / HTTP/1.1\nHost: node\n\n", nil)
	_, err := io.ReadAll(connection)
	require.NoError(t, err)
	require.GreaterOrEqual(t, time.Since(startedAt), time.Second)
}

func TestHeaderBuffersOfIdleConnectionsAreBounded(t *testing.T) {
	limits := DefaultLimits()
	limits.MaxHeaderBytes = maxIdleHeaderBytes / 2
	table := newHTTPTable(limits, newClientTable(limits, 100))
	first, second := net.Pipe()
	third, _ := net.Pipe()
	require.Nil(t, table.addConnection(getHandle(makeDetachable(first))))
	require.Nil(t, table.addConnection(getHandle(makeDetachable(second))))
	require.Equal(t, first, table.addConnection(getHandle(makeDetachable(third))))
}
