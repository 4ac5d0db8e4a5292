package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/valyala/fastjson"

	"github.com/zamora-pay/zanzibar/internal/bench/pipeline"
)

const (
	// streamTimeout ends a reader's connection that misses several heartbeats.
	streamTimeout      = 3 * time.Second
	maxReconnectJitter = 400 * time.Millisecond
)

var errCursorExpired = errors.New("cursor expired")

// subscription is one subscription on its own WebSocket.
type subscription struct {
	url, method string
	params      []any
	// timeout ends a silent connection. Zero means none.
	timeout time.Duration
	// An event is valid only until its handler returns. handleBinary is set for a binary stream.
	handleEvent  func(event *fastjson.Value)
	handleBinary func(message []byte) error
	// If decodeSlots is set, a message is decoded and handled while one of its slots is held, and
	// afterMessage is called when the slot is free again.
	decodeSlots  chan struct{}
	afterMessage func()
}

// follow delivers events until the connection ends, and returns why it did.
func (s *subscription) follow(ctx context.Context) error {
	socket, err := pipeline.DialSocket(ctx, s.url)
	if err != nil {
		return err
	}
	defer socket.Close()
	if err := socket.WriteJSON(map[string]any{"jsonrpc": "2.0", "id": 1, "method": s.method, "params": s.params}); err != nil {
		return err
	}
	var parser fastjson.Parser
	for {
		message, isBinary, err := socket.ReadMessage(s.timeout)
		if err != nil {
			return err
		}
		if err := s.handleMessage(&parser, message, isBinary); err != nil {
			return err
		}
	}
}

func (s *subscription) handleMessage(parser *fastjson.Parser, encoded []byte, isBinary bool) error {
	if s.decodeSlots != nil {
		s.decodeSlots <- struct{}{}
		defer s.afterMessage()
		defer func() { <-s.decodeSlots }()
	}
	if isBinary && s.handleBinary != nil {
		return s.handleBinary(encoded)
	}
	message, err := parser.ParseBytes(encoded)
	if err != nil {
		return err
	}
	if event := message.Get("params", "result"); event != nil {
		s.handleEvent(event)
	} else if message.GetInt("error", "code") == codeCursorExpired {
		return errCursorExpired
	} else if !message.Exists("result") {
		return fmt.Errorf("%s: %s", s.method, encoded)
	}
	return nil
}

// streamCursor is where a reader or a merchant resumes.
type streamCursor struct {
	// fromBlock applies while cursor is empty.
	fromBlock uint64
	cursor    []byte
}

func (c *streamCursor) advance(cursor []byte) {
	if len(cursor) > 0 {
		c.cursor = append(c.cursor[:0], cursor...)
	}
}

func (c *streamCursor) buildOptions() map[string]any {
	if len(c.cursor) == 0 {
		return map[string]any{"fromBlock": hexutil.Uint64(c.fromBlock)}
	}
	return map[string]any{"cursor": string(c.cursor)}
}

// sleepBeforeReconnect waits for a random time, so that readers do not reconnect in step.
func sleepBeforeReconnect(ctx context.Context) bool {
	return sleep(ctx, pipeline.ReconnectDelay+rand.N(maxReconnectJitter))
}
