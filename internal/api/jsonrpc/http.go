package jsonrpc

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/valyala/fasthttp"
)

const writeBufferBytes = 64 << 10

// apiPath is one of the URL paths of the API.
type apiPath uint8

const (
	pathDefault apiPath = iota
	pathProvisional
	pathWallet
)

var apiPaths = map[string]apiPath{
	"/":            pathDefault,
	"/provisional": pathProvisional, "/provisional/": pathProvisional,
	"/wallet": pathWallet, "/wallet/": pathWallet,
}

// ListPaths returns the URL paths that a Server answers, in order.
func ListPaths() []string { return slices.Sorted(maps.Keys(apiPaths)) }

var writerPool = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, writeBufferBytes) }}

// writeBuffered runs write on a pooled buffer in front of destination, and flushes it.
func writeBuffered(destination io.Writer, write func(*bufio.Writer)) error {
	writer := writerPool.Get().(*bufio.Writer)
	writer.Reset(destination)
	write(writer)
	err := writer.Flush()
	writer.Reset(nil)
	writerPool.Put(writer)
	return err
}

func (s *Server) serveHTTP(request *fasthttp.RequestCtx) {
	client, handle := s.options.TrustedProxies.findClient(request), getHandle(request.Conn())
	session := &session{
		server: s, ctx: s.callContext, connectionID: request.ConnID(), pacer: readPacer{turns: s.readTurns},
		rates: s.httpConnections.selectClient(handle, client), tcp: getTCPConn(handle), client: client, httpConn: handle,
	}
	defer session.containPanic(func() { refuseHTTP(request, fasthttp.StatusInternalServerError, panicMessage) })
	session.paceInput(max(minInputCostBytes, len(request.RequestURI())+len(request.Request.Header.RawHeaders())))
	path, isKnown := apiPaths[string(request.Path())]
	if !isKnown {
		refuseHTTP(request, fasthttp.StatusNotFound, "the JSON-RPC API is at /, /wallet and /provisional")
		return
	}
	session.path = path
	session.proxy, isKnown = parseProxyState(&request.Request.Header, path)
	if !isKnown {
		refuseHTTP(request, fasthttp.StatusBadRequest, "header "+failoverHeader+": expected stale, cut-off or never")
		return
	}
	isOriginAllowed := s.applyOriginPolicy(request)
	switch {
	case request.IsPost():
		session.servePost(request)
	case request.IsOptions():
		answerPreflight(request)
	case request.IsGet() && hasHeaderToken(&request.Request.Header, fasthttp.HeaderUpgrade, "websocket"):
		session.serveHandshake(request, client, isOriginAllowed)
	case request.IsGet() || request.IsHead():
		request.SetBodyString("Zanzibar JSON-RPC: send a POST request or open a WebSocket.\n")
		closeIfBodyUnread(request)
	case string(request.Method()) == probeMethod:
		session.answerProbe(request)
	default:
		refuseHTTP(request, fasthttp.StatusMethodNotAllowed, "send a POST request or open a WebSocket")
	}
}

func refuseHTTP(request *fasthttp.RequestCtx, status int, message string) {
	request.SetStatusCode(status)
	request.SetBodyString(message + "\n")
	request.SetConnectionClose()
}

// refuseMalformed implements fasthttp.Server.ErrorHandler.
func (s *Server) refuseMalformed(request *fasthttp.RequestCtx, err error) {
	_, isTooLarge := errors.AsType[*fasthttp.ErrSmallBuffer](err)
	networkError, isNetworkError := errors.AsType[net.Error](err)
	switch {
	case isTooLarge:
		message := fmt.Sprintf("request header too large: max_header_bytes is %d", s.options.Limits.MaxHeaderBytes)
		refuseHTTP(request, fasthttp.StatusRequestHeaderFieldsTooLarge, message)
	case isNetworkError && networkError.Timeout():
		refuseHTTP(request, fasthttp.StatusRequestTimeout, "request timeout")
	default:
		refuseHTTP(request, fasthttp.StatusBadRequest, "malformed HTTP request")
	}
}

// closeIfBodyUnread keeps the body of a request from being parsed as the next request.
func closeIfBodyUnread(request *fasthttp.RequestCtx) {
	if length := request.Request.Header.ContentLength(); length > 0 || length == -1 {
		request.SetConnectionClose()
	}
}

func answerPreflight(request *fasthttp.RequestCtx) {
	header := &request.Response.Header
	header.Set(fasthttp.HeaderAccessControlAllowMethods, "POST, GET, OPTIONS")
	allowedHeaders := request.Request.Header.Peek(fasthttp.HeaderAccessControlRequestHeaders)
	if len(allowedHeaders) == 0 {
		allowedHeaders = []byte("content-type")
	}
	header.SetBytesV(fasthttp.HeaderAccessControlAllowHeaders, allowedHeaders)
	header.Set(fasthttp.HeaderAccessControlMaxAge, "86400")
	request.SetStatusCode(fasthttp.StatusNoContent)
	closeIfBodyUnread(request)
}

func (s *session) serveHandshake(request *fasthttp.RequestCtx, client netip.Addr, isOriginAllowed bool) {
	if !isOriginAllowed {
		refuseHTTP(request, fasthttp.StatusForbidden, "the request's origin is not in allowed_origins")
		return
	}
	s.upgradeConnection(request, client)
}

func (s *session) servePost(request *fasthttp.RequestCtx) {
	body := request.RequestBodyStream()
	if body == nil {
		body = bytes.NewReader(request.PostBody())
	}
	if refusal := s.server.httpConnections.startRequest(s.httpConn); refusal != nil {
		s.refusePost(request, body, refusal)
		return
	}
	s.authenticate(request)
	exchange, err := s.answerMessage(body, int64(request.Request.Header.ContentLength()))
	if err != nil {
		refuseHTTP(request, fasthttp.StatusBadRequest, "read request body: "+err.Error())
		return
	}
	exchange.delayResponse()
	request.SetContentType("application/json")
	if exchange.isUnauthorized {
		setUnauthorizedStatus(request)
	} else if exchange.needsFailover() {
		request.SetStatusCode(fasthttp.StatusServiceUnavailable)
	}
	if length := exchange.measureResponse(); length > writeBufferBytes {
		request.SetBodyStream(responseStream{exchange, length, request.Conn()}, length)
		return
	}
	_ = writeBuffered(request, exchange.writeResponse) // It appends to memory.
	exchange.release()
}

// refusePost keeps the connection of a small request open. A new one would cost both ends more than the call.
func (s *session) refusePost(request *fasthttp.RequestCtx, body io.Reader, refusal *Error) {
	request.SetStatusCode(fasthttp.StatusServiceUnavailable)
	request.SetBodyString(refusal.Message + "\n")
	length := request.Request.Header.ContentLength()
	if length < 0 || length > largeMessageBytes || s.discardMessage(body) != nil {
		request.SetConnectionClose()
	}
}

// answerMessage is receiveMessage for a session without a WebSocket, and returns once all calls have finished.
func (s *session) answerMessage(body io.Reader, lengthHint int64) (*exchange, error) {
	s.httpDone.Add(1)
	exchange, err := s.receiveMessage(body, lengthHint)
	if err != nil {
		return nil, err
	}
	s.prepareToBlock()
	s.paceInput(0)
	s.httpDone.Wait()
	s.payForWaste()
	s.delayWastedResponse()
	return exchange, nil
}

// responseStream writes a large response without a copy of it. The HTTP server closes it in every case.
type responseStream struct {
	exchange *exchange
	length   int
	socket   net.Conn
}

var _ fasthttp.BodyWriterTo = responseStream{}

// SupportsBodyWriteTo makes the HTTP server call WriteTo. It would otherwise copy and write 4 KiB at a time.
func (responseStream) SupportsBodyWriteTo() bool { return true }

func (s responseStream) WriteTo(destination io.Writer) (int64, error) {
	setDeadline := func(deadline time.Time) { _ = s.socket.SetWriteDeadline(deadline) }
	writer := progressWriter{destination, getTCPConn(s.socket), s.exchange.session.server.getTimeout(), setDeadline}
	defer writer.watchSendQueue()()
	return int64(s.length), writeBuffered(writer, s.exchange.writeResponse)
}

func (responseStream) Read([]byte) (int, error) { return 0, errors.ErrUnsupported }

func (s responseStream) Close() error {
	s.exchange.release()
	return nil
}
