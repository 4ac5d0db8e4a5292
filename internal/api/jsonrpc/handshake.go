package jsonrpc

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"time"

	"github.com/gobwas/ws"
	"github.com/valyala/fasthttp"

	"github.com/zamora-pay/zanzibar/internal/api/access"
	"github.com/zamora-pay/zanzibar/internal/network/connlimit"
)

// maxHandshakeDelay bounds the wait of a TLS or WebSocket handshake in Server.handshakes.
const maxHandshakeDelay = 10 * time.Second

var errHandshakeBacklog = errors.New("too many clients are connecting, try again or elsewhere")

// paceTLSHandshakes returns a copy of config whose handshakes wait in s.handshakes after the client's first message,
// which is before their key exchange and their signature.
func (s *Server) paceTLSHandshakes(config *tls.Config) *tls.Config {
	paced := config.Clone()
	paced.GetConfigForClient = func(*tls.ClientHelloInfo) (*tls.Config, error) {
		if !s.handshakes.wait(maxHandshakeDelay) {
			return nil, errHandshakeBacklog
		}
		return nil, nil
	}
	return paced
}

// hasHeaderToken reports whether any line of a header lists token. It reads the raw lines, because the HTTP server
// keeps only one of several Connection lines.
func hasHeaderToken(header *fasthttp.RequestHeader, name, token string) bool {
	for lineName, value := range header.AllInOrder() {
		if !bytes.EqualFold(lineName, []byte(name)) {
			continue
		}
		for element := range bytes.SplitSeq(value, []byte(",")) {
			if bytes.EqualFold(bytes.TrimSpace(element), []byte(token)) {
				return true
			}
		}
	}
	return false
}

// normalizeHandshake returns the request in the one form that ws.Upgrader accepts. That checks the rest.
func normalizeHandshake(header *fasthttp.RequestHeader) []byte {
	handshake := fmt.Appendf(nil, "GET / %s\r\nHost: node\r\nUpgrade: websocket\r\n", header.Protocol())
	if hasHeaderToken(header, fasthttp.HeaderConnection, "upgrade") {
		handshake = append(handshake, "Connection: Upgrade\r\n"...)
	}
	return fmt.Appendf(handshake, "Sec-WebSocket-Key: %s\r\nSec-WebSocket-Version: %s\r\n\r\n",
		header.Peek(fasthttp.HeaderSecWebSocketKey), header.Peek(fasthttp.HeaderSecWebSocketVersion))
}

// upgradeConnection takes the connection from the HTTP server, whose header buffer a WebSocket would otherwise keep.
func (s *session) upgradeConnection(request *fasthttp.RequestCtx, client netip.Addr) {
	handshake, handle := normalizeHandshake(&request.Request.Header), s.httpConn
	socket := handle.Conn
	s.httpConn = nil
	token := bytes.Clone(s.findToken(request))
	request.HijackSetNoResponse(true)
	request.Hijack(func(buffered net.Conn) {
		handle.isDetached.Store(true)
		// With a deadline in the past, the read ends where the buffer does.
		_ = socket.SetReadDeadline(time.Unix(1, 0))
		var received bytes.Buffer
		_, _ = received.ReadFrom(buffered)
		_ = socket.SetReadDeadline(time.Time{})
		go s.completeHandshake(socket, client, token, handshake, bytes.Clone(received.Bytes()))
	})
}

func newUnavailableRejection(reason string) error {
	return ws.RejectConnectionError(ws.RejectionStatus(fasthttp.StatusServiceUnavailable), ws.RejectionReason(reason))
}

// checkHandshake waits in Server.handshakes, and returns the rejection of the handshake or nil. The connection has left
// the HTTP server by then, so a backlog holds no header buffers.
func (s *session) checkHandshake(token []byte) error {
	if !s.server.handshakes.wait(maxHandshakeDelay) {
		return newUnavailableRejection(errHandshakeBacklog.Error())
	}
	// With a token slot, the first calls of paying wallets would wait behind a whole reconnect herd.
	s.verifyToken(token, func() (release func()) { return func() {} })
	if err := s.checkToken(time.Now()); err != nil {
		return ws.RejectConnectionError(
			ws.RejectionStatus(fasthttp.StatusUnauthorized), ws.RejectionReason("unauthorized: "+err.Error()+"\n"),
			ws.RejectionHeader(ws.HandshakeHeaderHTTP{fasthttp.HeaderWWWAuthenticate: {access.InvalidTokenChallenge}}))
	}
	if s.proxy.isRetrying && s.isBelowRequiredLevel() {
		return newUnavailableRejection("the node is stale, cut off or stopping")
	}
	return nil
}

// completeHandshake answers the handshake, and starts to serve the WebSocket. socket is closed when that ends.
func (s *session) completeHandshake(socket net.Conn, client netip.Addr, token, handshake, received []byte) {
	s.rates = s.server.clients.pinRates(client, nil)
	refusal := s.server.clients.addWebSocket(s.rates)
	if refusal == nil {
		refusal = s.acquire(s.server.webSockets, 1)
	}
	isAdmitted := refusal == nil
	release := func() {
		if isAdmitted {
			s.release(s.server.webSockets, 1)
		}
		s.server.clients.removeWebSocket(s.rates)
		s.server.clients.unpinRates(s.rates)
		_ = socket.Close()
	}
	defer s.containPanic(func() { _ = socket.Close() })
	var rejection error
	if isAdmitted {
		rejection = s.checkHandshake(token)
	} else {
		rejection = newUnavailableRejection(refusal.Message)
	}
	if rejection == nil {
		connlimit.SetIdle(socket, false)
	}
	upgrader := ws.Upgrader{OnBeforeUpgrade: func() (ws.HandshakeHeader, error) { return nil, rejection }}
	// Unread responses to earlier HTTP requests may have filled the socket.
	_ = socket.SetWriteDeadline(time.Now().Add(s.server.getTimeout()))
	_, err := upgrader.Upgrade(struct {
		io.Reader
		io.Writer
	}{bytes.NewReader(handshake), socket})
	if err != nil {
		release()
		return
	}
	_ = socket.SetWriteDeadline(time.Time{})
	s.conn = newConn(s, socket, s.tcp)
	s.serveWebSocket(socket, received, release)
}
