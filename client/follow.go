package client

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"iter"
	"maps"
	"math/rand/v2"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/zamora-pay/zanzibar/internal/base/ctxtime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

const (
	// maxEventBytes holds the largest batch event.
	maxEventBytes = 2 * chain.MaxRecordByteLimit
	// defaultHeartbeatGap does not scale with the block interval.
	defaultHeartbeatGap    = 500 * time.Millisecond
	reconnectSpreadDivisor = 3
)

// FollowOptions says where a stream starts. With neither Cursor nor FromBlock, it starts at the tail.
type FollowOptions struct {
	// Cursor is that of the last event that was processed. It takes precedence over FromBlock.
	Cursor string
	// FromBlock is the first block. Block 1 is the first that can hold payments.
	FromBlock uint64
	// OpenPayments is for FollowPayments with a Cursor. It holds the last event of each payment that an earlier stream
	// has left preconfirmed or provisional, so that this one can yield its void.
	OpenPayments []Payment
	// Provisional also follows the blocks of a solo producer, which a void may withdraw.
	Provisional bool
	// HeartbeatGap is the longest time between two heartbeats, from 500 ms, the default, to 30 s. A long one suits many
	// idle followers, such as phones. It delays no event, but a follower then leaves a frozen gateway only after about
	// twice that time, and waits for up to a third of it before it reconnects.
	HeartbeatGap time.Duration
}

// getGapExtension returns the time by which HeartbeatGap exceeds the default.
func (o *FollowOptions) getGapExtension() time.Duration {
	return max(0, o.HeartbeatGap-defaultHeartbeatGap)
}

// computeReconnectDelay spreads the followers that one gateway has disconnected together.
func (o *FollowOptions) computeReconnectDelay(failureCount int) time.Duration {
	return computeRetryDelay(failureCount) + rand.N(o.getGapExtension()/reconnectSpreadDivisor+1)
}

// FollowSequence yields every batch, seal and void of the chain in order, and heartbeats.
//
// It resumes by cursor on the next gateway when a connection fails or the gateway's chain falls
// three block intervals behind schedule. The stream ends with one error: the cause of ctx, ErrUnauthorized,
// or an *Error such as CodeExpired. It reads only as fast as the loop consumes events.
func (c *Client) FollowSequence(ctx context.Context, options FollowOptions) iter.Seq2[Event, error] {
	return follower{
		client: c, options: options, name: "sequence", params: map[string]any{"encoding": "protobuf"}, decode: decodeBinaryEvent,
	}.newIterator(ctx)
}

// FollowPayments is FollowSequence for the payments from or to addresses. It yields a Payment event
// for each change of status. A Void event appears only if a gateway cannot name the voided payments. Those that
// this stream has yielded, or that options.OpenPayments holds, precede it, with StatusVoid.
func (c *Client) FollowPayments(ctx context.Context, addresses []common.Address, options FollowOptions) iter.Seq2[Event, error] {
	return follower{
		client: c, options: options, name: "payments", params: map[string]any{"addresses": addresses}, decode: decodeJSONEvent,
	}.newIterator(ctx)
}

// follower is one stream over a series of connections. options.Cursor advances with each event.
type follower struct {
	client  *Client
	options FollowOptions
	name    string
	params  map[string]any
	decode  func(message []byte) (*Event, error)
	// failureCount is the number of consecutive connections that delivered nothing.
	failureCount int
	refusals     refusalCounter
	unsettled    unsettledPayments
}

func (f follower) newIterator(ctx context.Context) iter.Seq2[Event, error] {
	f.unsettled = unsettledPayments{}
	for _, payment := range f.options.OpenPayments {
		f.unsettled.applyEvent(&Event{Payment: &payment})
	}
	return func(yield func(Event, error) bool) {
		if err := f.run(ctx, func(event Event) bool { return yield(event, nil) }); err != nil {
			yield(Event{}, err)
		}
	}
}

// run returns nil when yield returns false.
func (f *follower) run(ctx context.Context, yield func(Event) bool) error {
	genesis, err := f.client.getGenesis(ctx)
	if err != nil {
		return err
	}
	// A producer serves the wallet API only, so the stream gives up only once every URL has said that it lacks the method.
	gatewaysWithoutMethod := map[*gateway]bool{}
	for ; ; f.failureCount++ {
		current, failOver := f.client.selectGateway()
		watch := newProgressWatch(genesis.Interval(), f.options.getGapExtension())
		err := f.readConnection(ctx, current, watch, yield)
		if getCode(err) == codeMethodNotFound {
			gatewaysWithoutMethod[current] = true
		} else if err == nil || isDefinite(err) {
			return err
		}
		if err := f.refusals.countAttempt(f.client, err); err != nil {
			return err
		}
		if len(gatewaysWithoutMethod) == len(f.client.gateways) {
			return err
		}
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		failOver(err)
		if ctxtime.Sleep(ctx, f.options.computeReconnectDelay(f.failureCount)) != nil {
			return describeCancellation(ctx, err)
		}
	}
}

func (f *follower) readConnection(ctx context.Context, current *gateway, watch *progressWatch, yield func(Event) bool) error {
	dialContext, cancel := context.WithTimeout(ctx, f.client.options.AttemptTimeout)
	socket, err := f.dial(dialContext, current)
	cancel()
	if err != nil {
		return err
	}
	defer socket.close()
	for {
		event, err := f.readEvent(ctx, socket, watch)
		if err != nil {
			return err
		}
		if event == nil {
			continue
		}
		if heartbeat := event.Heartbeat; heartbeat != nil && f.options.Provisional {
			watch.observeHeight(heartbeat.SealedHeight)
		} else if heartbeat != nil {
			watch.observeHeight(heartbeat.FinalHeight)
		}
		// These keep the previous cursor, so that a stream which resumes between them gets the Void again.
		for _, payment := range f.unsettled.applyEvent(event) {
			if !yield(Event{Cursor: f.options.Cursor, Payment: payment}) {
				return nil
			}
		}
		event.Cursor = cmp.Or(event.Cursor, f.options.Cursor)
		f.options.Cursor, f.failureCount = event.Cursor, 0
		f.refusals = 0
		if !yield(*event) {
			return nil
		}
	}
}

// dial connects and subscribes. It sends the handshake through Options.HTTPClient, so that it has the same credentials as a call.
func (f *follower) dial(ctx context.Context, current *gateway) (*webSocket, error) {
	target := current.endpoint
	if f.options.Provisional {
		target = target.JoinPath("provisional")
	}
	socket, err := dialWebSocket(ctx, current.withToken(f.client.options.HTTPClient), target.String())
	if err != nil {
		return nil, err
	}
	if err := f.subscribe(ctx, socket); err != nil {
		socket.close()
		return nil, err
	}
	return socket, nil
}

func (f *follower) subscribe(ctx context.Context, socket *webSocket) error {
	params := maps.Clone(f.params)
	if f.options.Cursor != "" {
		params["cursor"] = f.options.Cursor
	} else if f.options.FromBlock != 0 {
		params["fromBlock"] = hexutil.Uint64(f.options.FromBlock)
	}
	if f.options.HeartbeatGap != 0 {
		params["heartbeatMilliseconds"] = f.options.HeartbeatGap.Milliseconds()
	}
	request := map[string]any{"jsonrpc": "2.0", "id": 1, "method": "zanzibar_subscribe", "params": []any{f.name, params}}
	if err := socket.writeJSON(ctx, request); err != nil {
		return err
	}
	message, err := socket.readMessage(ctx)
	if err != nil {
		return err
	}
	var response struct{ Error *Error }
	if err := json.Unmarshal(message, &response); err != nil || response.Error == nil {
		return err
	}
	return markChainReplaced(response.Error)
}

func (f *follower) readEvent(ctx context.Context, socket *webSocket, watch *progressWatch) (*Event, error) {
	startTime := time.Now()
	readContext, cancel := context.WithTimeout(ctx, watch.getRemainingTime())
	defer cancel()
	header, err := socket.waitForMessage(readContext)
	watch.addWaitingTime(time.Since(startTime))
	if watch.getRemainingTime() <= 0 {
		return nil, fmt.Errorf("%w: it is at height %d", ErrNoProgress, watch.height)
	}
	if err != nil {
		return nil, err
	}
	// The time that a message takes to arrive depends on the link, and says nothing about the gateway's chain.
	message, err := socket.readPayload(ctx, header, getLagTimeout(watch.interval))
	if err != nil {
		return nil, err
	}
	return f.decode(message)
}
