package jsonrpc

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"net"
	"net/netip"

	"github.com/zamora-pay/zanzibar/internal/network/connlimit"
)

const (
	// maxLinkBytes bounds the unanswered calls of one link, each of which counts minForwardedCallBytes more.
	maxLinkBytes          = 64 << 20
	minForwardedCallBytes = 1 << 10
	// The ConnectionID of a forwarded call is the link's number above forwardedConnectionBits of the light gateway's own.
	forwardedConnectionBits = 40
	// webSocketConnectionBit is set in the light gateway's ConnectionID for a WebSocket. Earlier releases drop it.
	webSocketConnectionBit = 1 << 63
)

var errLinkFull = Errorf(CodeUnavailable, "the calls of one light gateway exceed %d MiB, or a share of that", maxLinkBytes>>20)

// ServeLightGateways is Serve for the connections of light gateways, which config authenticates. One with
// callProtocol carries calls, and any other is a client's WebSocket. Either may name its client. All other rules
// and limits are those of the public API. watch is called with each connection after its handshake, and may close it.
func (s *Server) ServeLightGateways(listener net.Listener, config *tls.Config, watch func(*tls.Conn)) error {
	defer context.AfterFunc(s.draining, func() { _ = listener.Close() })()
	for linkNumber := uint64(1); ; linkNumber++ {
		accepted, err := listener.Accept()
		if err != nil && s.draining.Err() != nil {
			return nil
		}
		if err != nil {
			return err
		}
		go s.serveLightGateway(tls.Server(accepted, config), linkNumber, watch)
	}
}

func (s *Server) serveLightGateway(conn *tls.Conn, linkNumber uint64, watch func(*tls.Conn)) {
	ctx, cancel := context.WithTimeout(s.draining, linkHandshakeTimeout)
	err := conn.HandshakeContext(ctx)
	cancel()
	if err == nil {
		watch(conn)
	}
	switch {
	case err != nil:
		_ = conn.Close()
	case conn.ConnectionState().NegotiatedProtocol == callProtocol:
		connlimit.SetIdle(conn, false)
		s.serveForwardedCalls(conn, linkNumber)
	default:
		_ = s.http.ServeConn(makeDetachable(conn)) // The client sees the end of its connection.
	}
}

// isFromLightGateway relies on the public port, which asks for no certificate.
func isFromLightGateway(conn net.Conn) bool {
	secured, isTLS := unwrapDetachable(conn).(*tls.Conn)
	return isTLS && len(secured.ConnectionState().VerifiedChains) > 0
}

func (s *Server) serveForwardedCalls(conn net.Conn, linkNumber uint64) {
	writer, closeLink := startLinkWriter(s.drained, conn, s.getTimeout())
	defer closeLink()
	callContext, cancelCalls := context.WithCancel(s.callContext)
	defer cancelCalls()
	reader := bufio.NewReaderSize(deadlineConn{conn, s.getTimeout()}, linkBufferBytes)
	var budget linkBudget
	for {
		var request forwardedRequest
		err := binary.Read(reader, binary.BigEndian, &request)
		byteCount := int64(request.TokenBytes) + int64(request.BodyBytes)
		if err != nil || byteCount > maxForwardedBytes {
			return
		}
		content, err := readBody(reader, int(byteCount))
		switch {
		case err != nil:
			return
		case request.ID == pingID:
			writer.send(s.newForwardedResponse(pingID, &Call{}))
		case !budget.tryAcquire(request.Client, byteCount):
			refused := &Call{body: errLinkFull.encode(), hasFailed: true, needsFailover: true}
			writer.send(s.newForwardedResponse(request.ID, refused))
		default:
			isOnWebSocket := request.ConnectionID&webSocketConnectionBit != 0
			request.ConnectionID = linkNumber<<forwardedConnectionBits | request.ConnectionID%(1<<forwardedConnectionBits)
			s.workers.startTask(func() {
				defer budget.release(request.Client, byteCount)
				session := s.newForwardedSession(callContext, &request)
				session.proxy.isClientOnWebSocket = isOnWebSocket
				defer session.containPanic(closeLink)
				session.verifyToken(content[:request.TokenBytes], session.acquireTokenSlot)
				writer.send(session.answerForwarded(request.ID, content[request.TokenBytes:]))
			})
		}
	}
}

// newForwardedSession returns the session of an HTTP request from a balancer that retries.
func (s *Server) newForwardedSession(ctx context.Context, request *forwardedRequest) *session {
	proxy := proxyState{
		isRetrying: true, isLightGateway: true, requiredLevel: LevelFresh, delay: min(max(request.Delay, 0), maxProxyDelay),
	}
	if request.Path == pathProvisional {
		proxy.requiredLevel = LevelStale
	}
	return &session{
		server: s, ctx: ctx, connectionID: request.ConnectionID, pacer: readPacer{turns: s.readTurns}, proxy: proxy,
		path: request.Path, rates: s.clients.getRates(netip.AddrFrom16(request.Client).Unmap()),
	}
}

func (s *session) answerForwarded(id uint64, message []byte) linkFrame {
	// A read from memory cannot fail.
	exchange, _ := s.answerMessage(bytes.NewReader(message), int64(len(message)))
	response := s.server.newForwardedResponse(id, &exchange.calls[0])
	response.release = exchange.release
	return response
}

func (s *Server) newForwardedResponse(id uint64, call *Call) linkFrame {
	return linkFrame{body: call.body, header: &forwardedResponse{
		ID: id, BodyBytes: uint64(len(call.body)), HasFailed: call.hasFailed, IsStale: call.isStale,
		NeedsFailover: call.needsFailover, Level: s.getServiceLevel(), IsPrivate: s.options.Verifier != nil,
	}}
}
