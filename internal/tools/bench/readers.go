package bench

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/valyala/fastjson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/zamora-pay/zanzibar/internal/base/ctxtime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/tools/bench/pipeline"
	"github.com/zamora-pay/zanzibar/internal/tools/checker"
	"github.com/zamora-pay/zanzibar/proto/readerpb"
)

// A stalling reader reads for stallInterval and then stops for stallDuration, while the load lasts.
const (
	stallInterval = 3 * time.Second
	stallDuration = 10 * time.Second
)

// catchUpReadBytes is the size of a read from which a reader counts as catching up.
const catchUpReadBytes = 100 << 10

// readerDecodeSlots keeps readers that catch up from taking every CPU of the process, which would
// delay the payments and show as their latency.
var readerDecodeSlots = make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/4))

// subscriptionField is the number of the field that differs between the subscribers of a binary event.
var subscriptionField = new(readerpb.Event).ProtoReflect().Descriptor().Fields().ByName("subscription").Number()

type digestPair struct {
	content, hashes uint64
}

// reader follows the sequence stream, and checks that each event continues the previous one.
type reader struct {
	*clock
	batches *batchCache
	// eventKey is the key in batches of the message that is being handled.
	eventKey uint64
	record   checker.Reader
	position streamCursor
	// next is the slot of the next payment. received holds the batches of its block, which a void may
	// shorten, and digests covers them.
	next     chain.Slot
	received []*decodedBatch
	digests  digestPair
	// sealedHeight and isConnected may be read by other goroutines.
	sealedHeight atomic.Uint64
	isConnected  atomic.Bool
}

func newReader(clock *clock, batches *batchCache, firstBlock uint64) *reader {
	return &reader{clock: clock, batches: batches, next: chain.Slot{Block: firstBlock}, position: streamCursor{fromBlock: firstBlock}}
}

// followSequence reads until ctx ends. After each lost connection it resumes on the next of urls.
// A stalling reader stalls until loadContext ends.
func (r *reader) followSequence(ctx, loadContext context.Context, urls []string, token string) {
	nextStallAt := stallInterval
	stream := subscriptions{method: "zanzibar_subscribe", timeout: streamTimeout, handleEvent: r.handleJSONEvent, handleRaw: r.handleRawMessage}
	stream.token = token
	stream.aroundRead = func(byteCount int, handleMessages func()) {
		if byteCount >= catchUpReadBytes {
			readerDecodeSlots <- struct{}{}
			handleMessages()
			<-readerDecodeSlots
		} else {
			handleMessages()
		}
		if r.record.IsStalling && r.getTime() > nextStallAt {
			_ = ctxtime.Sleep(loadContext, stallDuration)
			nextStallAt = r.getTime() + stallInterval
		}
	}
	for attempt := 0; attempt == 0 || sleepBeforeReconnect(ctx); attempt++ {
		options := r.position.buildOptions()
		if r.record.IsBinary {
			options["encoding"] = "protobuf"
		}
		stream.url, stream.params = urls[attempt%len(urls)], [][]any{{"sequence", options}}
		if err := stream.follow(ctx); errors.Is(err, errCursorExpired) {
			r.record.ExpiredCursorCount++
			r.position = streamCursor{fromBlock: r.next.Block}
			r.restartAt(chain.Slot{Block: r.next.Block})
		}
		if r.isConnected.Swap(false) && ctx.Err() == nil {
			r.record.ReconnectCount++
		}
	}
}

// stripSubscriptionID returns the part of a message that all subscribers share, or else the whole message.
func stripSubscriptionID(message []byte, isBinary bool) []byte {
	if !isBinary {
		if _, event, isFound := bytes.Cut(message, []byte(`,"result":`)); isFound {
			return event
		}
	} else if number, _, length := protowire.ConsumeField(message); length > 0 && number == subscriptionField {
		return message[length:]
	}
	return message
}

// handleRawMessage handles a binary message, and a batch that another reader has decoded.
func (r *reader) handleRawMessage(message []byte, isBinary bool) (isHandled bool, err error) {
	var batch *decodedBatch
	if r.eventKey, batch = r.batches.find(stripSubscriptionID(message, isBinary)); batch != nil && !r.record.HasHashDigests {
		r.isConnected.Store(true)
		r.addBatch(batch)
		r.position.advance(batch.cursor)
		return true, nil
	}
	if isBinary {
		return true, r.handleBinaryEvent(message)
	}
	return false, nil
}

func (r *reader) handleJSONEvent(_ int, event *fastjson.Value) {
	r.isConnected.Store(true)
	block, _ := pipeline.GetQuantity(event.Get("blockNumber"))
	index, _ := pipeline.GetQuantity(event.Get("firstIndex"))
	switch pipeline.GetText(event, "type") {
	case "batch":
		var texts [][]byte
		for _, transaction := range event.GetArray("transactions") {
			texts = append(texts, transaction.GetStringBytes())
		}
		r.addBatch(r.decodeBatch(chain.Slot{Block: block, Index: uint32(index)}, texts, event.GetStringBytes("cursor")))
	case "seal":
		count, _ := pipeline.GetQuantity(event.Get("transactionCount"))
		r.addSeal(chain.Slot{Block: block, Index: uint32(count)}, common.HexToHash(pipeline.GetText(event, "blockHash")))
	case "void":
		r.discardFrom(chain.Slot{Block: block, Index: uint32(index)})
	}
	r.position.advance(event.GetStringBytes("cursor"))
}

func (r *reader) handleBinaryEvent(message []byte) error {
	r.isConnected.Store(true)
	var event readerpb.Event
	if err := proto.Unmarshal(message, &event); err != nil {
		return err
	}
	if batch := event.GetBatch(); batch != nil {
		first := chain.Slot{Block: batch.GetBlockNumber(), Index: batch.GetFirstIndex()}
		r.addBatch(r.decodeBatch(first, batch.GetTransactions(), []byte(event.GetCursor())))
	} else if seal := event.GetSeal(); seal != nil {
		r.addSeal(chain.Slot{Block: seal.GetBlockNumber(), Index: seal.GetTransactionCount()}, common.BytesToHash(seal.GetBlockHash()))
	} else if void := event.GetVoid(); void != nil {
		r.discardFrom(chain.Slot{Block: void.GetBlockNumber(), Index: void.GetFirstIndex()})
	}
	r.position.advance([]byte(event.GetCursor()))
	return nil
}

// expectSlot records a discontinuity unless the stream is at slot. Later events are judged from slot.
func (r *reader) expectSlot(slot chain.Slot) {
	if slot != r.next {
		r.record.Discontinuities = append(r.record.Discontinuities, checker.Discontinuity{ReceivedAt: r.getTime(), Expected: r.next, Received: slot})
		r.restartAt(slot)
	}
}

func (r *reader) restartAt(slot chain.Slot) {
	r.next, r.received, r.digests = slot, r.received[:0], digestPair{}
}

// decodeBatch takes the transactions as received, and shares the result with the other readers.
func (r *reader) decodeBatch(first chain.Slot, transactions [][]byte, cursor []byte) *decodedBatch {
	batch := &decodedBatch{key: r.eventKey, first: first, cursor: bytes.Clone(cursor), digests: make([]digestPair, len(transactions))}
	for offset, transaction := range transactions {
		batch.digests[offset].content = xxhash.Sum64(transaction)
		if r.record.HasHashDigests {
			if !r.record.IsBinary {
				transaction = common.FromHex(string(transaction))
			}
			batch.digests[offset].hashes = binary.BigEndian.Uint64(crypto.Keccak256(transaction))
		}
	}
	if !r.record.HasHashDigests {
		r.batches.add(batch)
	}
	return batch
}

func (r *reader) addBatch(batch *decodedBatch) {
	r.expectSlot(batch.first)
	for _, payment := range batch.digests {
		r.digests = digestPair{checker.ExtendDigest(r.digests.content, payment.content), checker.ExtendDigest(r.digests.hashes, payment.hashes)}
	}
	r.next.Index, r.received = r.next.Index+uint32(len(batch.digests)), append(r.received, batch)
}

// addSeal takes the slot after the last payment of the block.
func (r *reader) addSeal(end chain.Slot, hash common.Hash) {
	r.expectSlot(end)
	r.record.Seals = append(r.record.Seals, checker.ReaderSeal{
		Number: end.Block, Hash: hash, PaymentCount: end.Index,
		ContentDigest: r.digests.content, HashDigest: r.digests.hashes, ReceivedAt: r.getTime(),
	})
	r.restartAt(chain.Slot{Block: end.Block + 1})
	r.sealedHeight.Store(end.Block)
}

// discardFrom applies a void. A void of a block whose seal was received is a discontinuity.
func (r *reader) discardFrom(slot chain.Slot) {
	if slot.Block < r.next.Block {
		r.expectSlot(slot)
	}
	if slot.Block != r.next.Block || slot.Index >= r.next.Index {
		return
	}
	received := slices.Clone(r.received)
	r.restartAt(slot)
	for index, batch := range received {
		if batch.first.Index >= slot.Index {
			break
		}
		if index == 0 {
			r.next = batch.first
		}
		r.addBatch(&decodedBatch{first: batch.first, digests: batch.digests[:min(len(batch.digests), int(slot.Index-batch.first.Index))]})
	}
}
