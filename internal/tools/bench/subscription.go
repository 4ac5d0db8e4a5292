package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/valyala/fastjson"

	"github.com/zamora-pay/zanzibar/internal/base/ctxtime"
	"github.com/zamora-pay/zanzibar/internal/tools/bench/pipeline"
)

const (
	// streamTimeout ends a reader's connection that misses several heartbeats.
	streamTimeout      = 3 * time.Second
	maxReconnectJitter = 400 * time.Millisecond
)

var errCursorExpired = errors.New("cursor expired")

// subscriptions are the subscriptions of one WebSocket.
type subscriptions struct {
	url, token, method string
	// params holds the parameters of each subscription.
	params [][]any
	// timeout ends a silent connection. Zero means none.
	timeout time.Duration
	// handleEvent gets the index of the subscription. An event is valid only until its handler returns.
	handleEvent func(index int, event *fastjson.Value)
	// handleRaw, if set, sees each message first, and reports whether it has handled it.
	handleRaw func(message []byte, isBinary bool) (bool, error)
	// aroundRead is pipeline.Receiver.AroundRead.
	aroundRead func(byteCount int, handleMessages func())
	// indexes maps the ids of the current connection's subscriptions to their indexes.
	indexes map[string]int
	parser  fastjson.Parser
}

// follow delivers events until the connection ends, and returns why it did.
func (s *subscriptions) follow(ctx context.Context) error {
	socket, err := pipeline.DialSocket(ctx, s.url, s.token)
	if err != nil {
		return err
	}
	defer socket.Close()
	var frames []byte
	for index, params := range s.params {
		request, err := json.Marshal(map[string]any{"jsonrpc": "2.0", "id": index, "method": s.method, "params": params})
		if err != nil {
			return err
		}
		frames = pipeline.AppendFrame(frames, request)
	}
	if err := socket.WriteFrames(frames, streamTimeout); err != nil {
		return err
	}
	s.indexes = make(map[string]int, len(s.params))
	return socket.ReadMessages(pipeline.Receiver{HandleMessage: s.handleMessage, AroundRead: s.aroundRead, Timeout: s.timeout})
}

func (s *subscriptions) handleMessage(encoded []byte, isBinary bool) error {
	if s.handleRaw != nil {
		if isHandled, err := s.handleRaw(encoded, isBinary); isHandled || err != nil {
			return err
		}
	}
	message := pipeline.ParseJSON(&s.parser, encoded)
	params := message.Get("params")
	if index, isKnown := s.indexes[pipeline.GetText(params, "subscription")]; isKnown {
		s.handleEvent(index, params.Get("result"))
		return nil
	}
	if message.GetInt("error", "code") == codeCursorExpired {
		return errCursorExpired
	}
	id := message.GetStringBytes("result")
	index := message.GetInt("id")
	if len(id) == 0 || index < 0 || index >= len(s.params) {
		return fmt.Errorf("%s: %s", s.method, encoded)
	}
	s.indexes[string(id)] = index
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
	return ctxtime.Sleep(ctx, pipeline.ReconnectDelay+rand.N(maxReconnectJitter)) == nil
}
