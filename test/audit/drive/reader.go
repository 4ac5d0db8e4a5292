package drive

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/gorilla/websocket"
	"github.com/tidwall/gjson"

	"github.com/zamora-pay/zanzibar/test/audit/proof"
	"github.com/zamora-pay/zanzibar/test/audit/record"
)

const (
	streamTimeout = 2 * time.Second
	// A reader moves to another gateway after a random time of up to maxSessionDuration, to test its cursor.
	maxSessionDuration = 20 * time.Second
	minRecordedSilence = 400 * time.Millisecond
)

// stream is a subscription that resumes by cursor on random gateways.
type stream struct {
	cluster   record.Cluster
	fromBlock uint32
	addresses []common.Address // Nil for a sequence stream.
	// onEvent also gets the synthetic types "connect" and "error". It returns false to end the stream.
	onEvent func(node int, eventType string, event gjson.Result) bool
	cursor  string
}

func (s *stream) followEvents(ctx context.Context) {
	gateways := s.cluster.ListIndexes(record.Gateway)
	for s.readSession(ctx, gateways[rand.IntN(len(gateways))]) {
		if !sleepFor(ctx, reconnectInterval) {
			return
		}
	}
}

func (s *stream) encodeParameters() string {
	kind, options := "sequence", map[string]any{"fromBlock": s.fromBlock}
	if s.cursor != "" {
		options = map[string]any{"cursor": s.cursor}
	}
	if s.addresses != nil {
		kind, options["addresses"] = "payments", s.addresses
	}
	encoded, _ := json.Marshal(options) // These types always encode.
	return fmt.Sprintf(`"%s",%s`, kind, encoded)
}

func (s *stream) readSession(ctx context.Context, node int) (shouldResume bool) {
	ctx, cancel := context.WithTimeout(ctx, streamTimeout+rand.N(maxSessionDuration))
	defer cancel()
	socket, err := dialSocket(ctx, s.cluster.GetSocketURL(node, ""))
	if err != nil {
		return true
	}
	context.AfterFunc(ctx, func() { socket.Close() })
	if socket.WriteMessage(websocket.TextMessage, encodeRequest(1, "zanzibar_subscribe", s.encodeParameters())) != nil {
		return true
	}
	s.onEvent(node, "connect", gjson.Result{})
	for socket.SetReadDeadline(time.Now().Add(streamTimeout)) == nil {
		_, data, err := socket.ReadMessage()
		if err != nil {
			break
		}
		message := gjson.ParseBytes(data)
		event := message.Get("params.result")
		if !event.Exists() {
			if failure := message.Get("error"); failure.Exists() {
				return failure.Get("code").Int() == -32005 || s.onEvent(node, "error", failure)
			}
			continue
		}
		for _, field := range []string{"cursor", "checkpoint"} {
			if cursor := event.Get(field).Str; cursor != "" {
				s.cursor = cursor
				break
			}
		}
		if !s.onEvent(node, event.Get("type").Str, event) {
			return false
		}
	}
	return true
}

// openBlock has the payments that a sequence stream delivered since its last seal.
type openBlock struct {
	hashes   []common.Hash
	payments []record.ChainPayment
	// onHoldExpiry may be nil.
	onHoldExpiry func(index uint32, raw []byte)
}

// applyEvent returns the record of a batch, seal or void, and the payments that a seal made final.
func (b *openBlock) applyEvent(eventType string, event gjson.Result) (record.ReaderEvent, []record.ChainPayment) {
	entry := record.ReaderEvent{At: record.Now(), Type: eventType, Position: record.ParsePosition(event, "firstIndex"), Confirmation: event.Get("confirmation").Str}
	var finalPayments []record.ChainPayment
	switch eventType {
	case "batch":
		event.Get("transactions").ForEach(func(_, transaction gjson.Result) bool {
			raw := common.FromHex(transaction.Str)
			hash := crypto.Keccak256Hash(raw)
			id, gas := parsePayment(raw)
			position := record.Position{Block: entry.Position.Block, Index: uint32(len(b.hashes))}
			if id == record.HoldExpiryID && b.onHoldExpiry != nil {
				b.onHoldExpiry(position.Index, raw)
			}
			b.hashes = append(b.hashes, hash)
			b.payments = append(b.payments, record.ChainPayment{ID: id, HashPrefix: record.GetHashPrefix(hash), Position: position, Gas: gas})
			entry.Count++
			return true
		})
	case "void":
		keptCount := min(int(entry.Position.Index), len(b.hashes))
		for _, discarded := range b.payments[keptCount:] {
			entry.IDs = append(entry.IDs, discarded.ID)
		}
		b.hashes, b.payments = b.hashes[:keptCount], b.payments[:keptCount]
	case "seal":
		entry.Count = uint32(record.ParseQuantity(event, "transactionCount"))
		entry.BlockHash, entry.PaymentsRoot = record.ParseHash(event, "blockHash"), proof.ComputeRoot(b.hashes)
		finalPayments, b.payments, b.hashes = b.payments, nil, b.hashes[:0]
	case "error":
		entry.Confirmation = event.Raw
	}
	return entry, finalPayments
}

// reader records one stream.
type reader struct {
	shard *shard
	name  string
	// height is the newest final block that the reader has received in full.
	height atomic.Uint32
}

func (r *reader) recordEvent(node int, entry record.ReaderEvent) {
	entry.Reader, entry.Node = r.name, node
	r.shard.writer.AppendJSON(record.ReadersFile, entry)
}

// readSequence records the blocks from fromBlock to toBlock. onFinal may be nil.
func (r *reader) readSequence(ctx context.Context, fromBlock, toBlock uint32, onFinal func(record.PaymentID)) {
	r.recordEvent(0, record.ReaderEvent{At: record.Now(), Type: "start", Position: record.Position{Block: fromBlock}, Count: toBlock - fromBlock + 1})
	var block openBlock
	s := stream{cluster: r.shard.plan.Cluster, fromBlock: fromBlock}
	s.onEvent = func(node int, eventType string, event gjson.Result) bool {
		if eventType == "heartbeat" || eventType == "connect" {
			return true
		}
		entry, finalPayments := block.applyEvent(eventType, event)
		r.recordEvent(node, entry)
		for index := 0; onFinal != nil && index < len(finalPayments); index++ {
			onFinal(finalPayments[index].ID)
		}
		if eventType == "seal" {
			r.height.Store(entry.Position.Block)
		}
		return eventType != "error" && r.height.Load() < toBlock
	}
	s.followEvents(ctx)
}

// readPayments records the payment events of wallets, and the long intervals between heartbeats.
func (r *reader) readPayments(ctx context.Context, wallets []uint32) {
	r.recordEvent(0, record.ReaderEvent{At: record.Now(), Type: "start", Position: record.Position{Block: 1}, Wallets: wallets})
	s := stream{cluster: r.shard.plan.Cluster, fromBlock: 1}
	for _, wallet := range wallets {
		s.addresses = append(s.addresses, getWalletAddress(wallet))
	}
	var heartbeatAt int64
	s.onEvent = func(node int, eventType string, event gjson.Result) bool {
		entry := record.ReaderEvent{At: record.Now(), Type: eventType}
		switch eventType {
		case "connect":
			heartbeatAt = 0
			return true
		case "heartbeat":
			if event.Get("checkpoint").Str != "" {
				r.height.Store(uint32(record.ParseQuantity(event, "finalHeight")))
			}
			entry.Type, entry.Since, heartbeatAt = "silence", heartbeatAt, entry.At
			if entry.Since == 0 || entry.At-entry.Since < int64(minRecordedSilence) {
				return true
			}
		case "payment":
			entry.Position, entry.Confirmation = record.ParsePosition(event, "transactionIndex"), event.Get("status").Str
			entry.IDs = []record.PaymentID{record.PaymentID(record.ParseQuantity(event, "value"))}
		case "void":
			entry.Position = record.ParsePosition(event, "firstIndex")
		case "error":
			entry.Confirmation = event.Raw
		}
		r.recordEvent(node, entry)
		return eventType != "error"
	}
	s.followEvents(ctx)
}
