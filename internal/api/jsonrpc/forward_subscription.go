package jsonrpc

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"time"

	"github.com/gobwas/ws"
	"github.com/gorilla/websocket"
	"github.com/tidwall/gjson"
	"github.com/valyala/fasthttp"
)

const (
	// subscribeTimeout bounds the connection to a replica and its response.
	subscribeTimeout  = 5 * time.Second
	replicaLostReason = "stale: this gateway has lost its replica; resume from your last cursor"
)

var pathNames = [...]string{pathDefault: "/", pathProvisional: "/provisional", pathWallet: "/wallet"}

// forwardSubscription gives a subscription a WebSocket of its own to a replica, whose ID and notifications it relays.
func (f *forwarder) forwardSubscription(call *Call) ([]byte, error) {
	if !call.IsOnWebSocket() {
		return nil, call.newNeedsWebSocketError()
	}
	for _, next := range f.listCandidates(call.ConnectionID(), linkForBriefCalls) {
		// The limit of subscriptions also bounds the connections that are being opened.
		release, err := call.Acquire(call.exchange.session.server.subscriptions, 1)
		if err != nil {
			return nil, err
		}
		source, response, err := call.subscribeAt(next)
		release()
		if err != nil {
			continue
		}
		var result []byte
		if failure := response.Get("error"); failure.Exists() {
			err = parseReplicaError([]byte(failure.Raw))
		} else {
			call.isAuthorized = true
			result, err = call.subscribeWithID(response.Get("result").Str, frame{}, func(subscription *Subscription) {
				subscription.relay(next.link.ctx, source)
			})
		}
		if err != nil {
			f.withholder.closeSource(source)
		}
		return result, err
	}
	return nil, errNoReplica
}

// subscribeAt sends the call on a new WebSocket, and returns that and the response.
func (c *Call) subscribeAt(target candidate) (*websocket.Conn, gjson.Result, error) {
	ctx, cancel := context.WithTimeout(c.Context(), subscribeTimeout)
	defer cancel()
	defer context.AfterFunc(target.link.ctx, cancel)()
	session := c.exchange.session
	header := http.Header{fasthttp.HeaderXForwardedFor: {session.client.String()}}
	if token := c.getForwardedToken(); token != "" {
		header.Set(fasthttp.HeaderAuthorization, "Bearer "+token)
	}
	dialer := websocket.Dialer{NetDialTLSContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
		return target.replica.Dial(ctx, httpProtocol)
	}}
	//nolint:bodyclose // The library's documentation says that the body needs no Close.
	source, _, err := dialer.DialContext(ctx, "wss://"+target.replica.Name+pathNames[session.path], header)
	if err != nil {
		return nil, gjson.Result{}, err
	}
	source.SetReadLimit(int64(session.server.options.Limits.MaxConnectionQueueBytes))
	withholder := &session.server.forwarder.withholder
	withholder.add(source)
	keepOpen := context.AfterFunc(ctx, func() { _ = source.Close() })
	var response []byte
	err = source.WriteMessage(websocket.TextMessage, c.appendRequest(nil))
	if err == nil {
		_, response, err = source.ReadMessage()
	}
	if !keepOpen() || err != nil {
		withholder.closeSource(source)
		return nil, gjson.Result{}, errors.Join(err, ctx.Err())
	}
	return source, gjson.ParseBytes(response), nil
}

// relay passes on the messages of source, and then its reason for closing. linkContext ends with the replica's link.
func (s *Subscription) relay(linkContext context.Context, source *websocket.Conn) {
	closeSource := func() { s.conn.server.forwarder.withholder.closeSource(source) }
	defer closeSource()
	defer context.AfterFunc(s.ctx, closeSource)()
	defer context.AfterFunc(linkContext, closeSource)()
	for {
		messageType, message, err := source.NextReader()
		if err == nil {
			// While the client has a backlog, the message stays unread, and the replica treats it as a slow reader.
			err = s.RunInTurn(func() error { return s.relayMessage(messageType, message) })
		}
		closure, isClosure := errors.AsType[*websocket.CloseError](err)
		switch {
		case err == nil:
		case s.ctx.Err() != nil:
			return
		case isClosure && closure.Code != websocket.CloseAbnormalClosure:
			s.conn.closeWithStatus(ws.StatusCode(closure.Code), closure.Text)
			return
		default:
			s.conn.Close(replicaLostReason)
			return
		}
	}
}

// relayMessage charges its buffer as that grows, because a message does not announce its length to this reader.
func (s *Subscription) relayMessage(messageType int, message io.Reader) error {
	var payload []byte
	heldBytes := 0
	for {
		if len(payload) == cap(payload) {
			addedBytes := max(len(payload), initialReadBytes)
			if err := s.conn.HoldBytes(addedBytes); err != nil {
				s.conn.ReleaseBytes(heldBytes)
				return err
			}
			heldBytes += addedBytes
			payload = append(make([]byte, 0, heldBytes), payload...)
		}
		byteCount, err := message.Read(payload[len(payload):cap(payload)])
		payload = payload[:len(payload)+byteCount]
		if err == nil {
			continue
		}
		s.conn.ReleaseBytes(heldBytes)
		if !errors.Is(err, io.EOF) {
			return err
		}
		// The library's message types are the opcodes.
		s.envelope.opCode = ws.OpCode(messageType)
		return s.Notify(payload)
	}
}
