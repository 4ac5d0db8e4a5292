package client

import (
	"bufio"
	"bytes"
	"context"
	"crypto/rand"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"
)

const socketBufferBytes = 64 << 10

// webSocket is the client's end of a WebSocket, for one goroutine. It closes if the context of a call ends during that call.
type webSocket struct {
	stream io.ReadWriteCloser
	frames wsutil.Reader
}

// dialWebSocket upgrades a request to url. ws.Dial would bypass the credentials, the proxy and the TLS settings of httpClient.
func dialWebSocket(ctx context.Context, httpClient *http.Client, url string) (*webSocket, error) {
	// A client with a timeout returns a read-only body, so the context bounds the handshake instead.
	upgradeClient := *httpClient
	if upgradeClient.Timeout = 0; httpClient.Timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, httpClient.Timeout)
		defer cancel()
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	var key [16]byte
	_, _ = rand.Read(key[:]) // It never fails.
	request.Header.Set("Connection", "Upgrade")
	request.Header.Set("Upgrade", "websocket")
	request.Header.Set("Sec-WebSocket-Version", "13")
	request.Header.Set("Sec-WebSocket-Key", base64.StdEncoding.EncodeToString(key[:]))
	response, err := upgradeClient.Do(request)
	if err != nil {
		return nil, err
	}
	stream, isWritable := response.Body.(io.ReadWriteCloser)
	if response.StatusCode != http.StatusSwitchingProtocols || !isWritable {
		_ = response.Body.Close()
		return nil, fmt.Errorf("WebSocket handshake: got status %d and a %T, expected status 101 and a writable body", response.StatusCode, response.Body)
	}
	socket := &webSocket{stream: stream}
	socket.frames = wsutil.Reader{
		Source: bufio.NewReaderSize(stream, socketBufferBytes), State: ws.StateClientSide, MaxFrameSize: maxEventBytes,
		OnIntermediate: socket.handleControlFrame,
	}
	return socket, nil
}

// handleControlFrame handles a close frame itself, because wsutil takes a stale gateway's status 1013 for a protocol error.
func (s *webSocket) handleControlFrame(header ws.Header, payload io.Reader) error {
	if header.OpCode != ws.OpClose {
		return wsutil.ControlFrameHandler(s.stream, ws.StateClientSide)(header, payload)
	}
	body, err := io.ReadAll(payload)
	if err != nil {
		return err
	}
	code, reason := ws.ParseCloseFrameData(body)
	_ = wsutil.WriteClientMessage(s.stream, ws.OpClose, body) // The server need not wait for the echo.
	return wsutil.ClosedError{Code: code, Reason: reason}
}

func (s *webSocket) close() { _ = s.stream.Close() }

// runUntilDone returns the error of operation, or interrupts it and returns that of ctx.
func (s *webSocket) runUntilDone(ctx context.Context, operation func() error) error {
	stop := context.AfterFunc(ctx, s.close)
	err := operation()
	if !stop() {
		return context.Cause(ctx)
	}
	return err
}

func (s *webSocket) writeJSON(ctx context.Context, value any) error {
	message, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return s.runUntilDone(ctx, func() error { return wsutil.WriteClientText(s.stream, message) })
}

// waitForMessage returns once the next text or binary message begins, and answers the control frames before it.
func (s *webSocket) waitForMessage(ctx context.Context) (header ws.Header, _ error) {
	err := s.runUntilDone(ctx, func() (err error) {
		for header, err = s.frames.NextFrame(); err == nil && header.OpCode.IsControl(); header, err = s.frames.NextFrame() {
			if err := s.handleControlFrame(header, &s.frames); err != nil {
				return err
			}
		}
		return err
	})
	return header, err
}

// readPayload returns the message that header begins. It takes as long as that needs, unless it stalls for stallTimeout.
func (s *webSocket) readPayload(ctx context.Context, header ws.Header, stallTimeout time.Duration) ([]byte, error) {
	ctx, stall, cancel := withStallTimeout(ctx, stallTimeout)
	defer cancel()
	var message bytes.Buffer
	err := s.runUntilDone(ctx, func() error {
		message.Grow(int(header.Length) + bytes.MinRead)
		_, err := message.ReadFrom(io.LimitReader(&progressReader{Reader: &s.frames, stall: stall}, maxEventBytes+1))
		if message.Len() > maxEventBytes {
			return fmt.Errorf("WebSocket message exceeds %d bytes", maxEventBytes)
		}
		return err
	})
	return message.Bytes(), err
}

// readMessage is waitForMessage followed by readPayload, for a small message.
func (s *webSocket) readMessage(ctx context.Context) ([]byte, error) {
	header, err := s.waitForMessage(ctx)
	if err != nil {
		return nil, err
	}
	return s.readPayload(ctx, header, defaultAttemptTimeout)
}
