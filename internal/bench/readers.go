package bench

import (
	"context"
	"encoding/binary"
	"errors"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/valyala/fastjson"
	"google.golang.org/protobuf/proto"

	"github.com/zamora-pay/zanzibar/internal/bench/pipeline"
	"github.com/zamora-pay/zanzibar/internal/chain"
	"github.com/zamora-pay/zanzibar/internal/checker"
	"github.com/zamora-pay/zanzibar/proto/readerpb"
)

// A stalling reader reads for stallInterval and then stops for stallDuration, while the load lasts.
const (
	stallInterval = 3 * time.Second
	stallDuration = 10 * time.Second
)

// readerDecodeSlots keeps readers that catch up from taking every CPU of the process, which would
// delay the payments and show as their latency.
var readerDecodeSlots = make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/4))

type digestPair struct {
	content, hashes uint64
}

// reader follows the sequence stream, and checks that each event continues the previous one.
type reader struct {
	*clock
	record   checker.Reader
	position streamCursor
	// block is the open block, and digests[i] covers its first i+1 payments.
	block   uint64
	digests []digestPair
	// sealedHeight and isConnected may be read by other goroutines.
	sealedHeight atomic.Uint64
	isConnected  atomic.Bool
}

func newReader(clock *clock, firstBlock uint64) *reader {
	return &reader{clock: clock, block: firstBlock, position: streamCursor{fromBlock: firstBlock}}
}

// followSequence reads until ctx ends. After each lost connection it resumes on the next of urls.
// A stalling reader stalls until loadContext ends.
func (r *reader) followSequence(ctx, loadContext context.Context, urls []string) {
	nextStallAt := stallInterval
	stream := subscription{method: "zanzibar_subscribe", timeout: streamTimeout, handleEvent: r.handleJSONEvent, handleBinary: r.handleBinaryEvent}
	stream.decodeSlots = readerDecodeSlots
	stream.afterMessage = func() {
		if r.record.IsStalling && r.getTime() > nextStallAt {
			sleep(loadContext, stallDuration)
			nextStallAt = r.getTime() + stallInterval
		}
	}
	for attempt := 0; attempt == 0 || sleepBeforeReconnect(ctx); attempt++ {
		options := r.position.buildOptions()
		if r.record.IsBinary {
			options["encoding"] = "protobuf"
		}
		stream.url, stream.params = urls[attempt%len(urls)], []any{"sequence", options}
		if err := stream.follow(ctx); errors.Is(err, errCursorExpired) {
			r.record.ExpiredCursorCount++
			r.position, r.digests = streamCursor{fromBlock: r.block}, nil
		}
		if r.isConnected.Swap(false) && ctx.Err() == nil {
			r.record.ReconnectCount++
		}
	}
}

func (r *reader) handleJSONEvent(event *fastjson.Value) {
	r.isConnected.Store(true)
	block, _ := pipeline.GetQuantity(event, "blockNumber")
	index, _ := pipeline.GetQuantity(event, "firstIndex")
	switch string(event.GetStringBytes("type")) {
	case "batch":
		r.expectSlot(chain.Slot{Block: block, Index: uint32(index)})
		for _, transaction := range event.GetArray("transactions") {
			text := transaction.GetStringBytes()
			r.addPayment(text, func() []byte { return common.FromHex(string(text)) })
		}
	case "seal":
		count, _ := pipeline.GetQuantity(event, "transactionCount")
		r.addSeal(chain.Slot{Block: block, Index: uint32(count)}, common.HexToHash(string(event.GetStringBytes("blockHash"))))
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
		r.expectSlot(chain.Slot{Block: batch.GetBlockNumber(), Index: batch.GetFirstIndex()})
		for _, signed := range batch.GetTransactions() {
			r.addPayment(signed, func() []byte { return signed })
		}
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
	expected := chain.Slot{Block: r.block, Index: uint32(len(r.digests))}
	if slot == expected {
		return
	}
	r.record.Discontinuities = append(r.record.Discontinuities, checker.Discontinuity{ReceivedAt: r.getTime(), Expected: expected, Received: slot})
	const maxRealignedPayments = 1 << 20
	r.block, r.digests = slot.Block, make([]digestPair, min(slot.Index, maxRealignedPayments))
}

func (r *reader) getDigests() digestPair {
	if len(r.digests) == 0 {
		return digestPair{}
	}
	return r.digests[len(r.digests)-1]
}

// addPayment takes the transaction as received. getSigned decodes it, which only a reader with hash digests needs.
func (r *reader) addPayment(received []byte, getSigned func() []byte) {
	digests := r.getDigests()
	digests.content = checker.ExtendDigest(digests.content, xxhash.Sum64(received))
	if r.record.HasHashDigests {
		digests.hashes = checker.ExtendDigest(digests.hashes, binary.BigEndian.Uint64(crypto.Keccak256(getSigned())))
	}
	r.digests = append(r.digests, digests)
}

// addSeal takes the slot after the last payment of the block.
func (r *reader) addSeal(end chain.Slot, hash common.Hash) {
	r.expectSlot(end)
	digests := r.getDigests()
	r.record.Seals = append(r.record.Seals, checker.ReaderSeal{
		Number: end.Block, Hash: hash, PaymentCount: end.Index,
		ContentDigest: digests.content, HashDigest: digests.hashes, ReceivedAt: r.getTime(),
	})
	r.block, r.digests = end.Block+1, r.digests[:0]
	r.sealedHeight.Store(end.Block)
}

// discardFrom applies a void. A void of a block whose seal was received is a discontinuity.
func (r *reader) discardFrom(slot chain.Slot) {
	if slot.Block < r.block {
		r.expectSlot(slot)
	} else if slot.Block == r.block {
		r.digests = r.digests[:min(len(r.digests), int(slot.Index))]
	}
}
