package lookupguard

import (
	"bytes"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/base/hashindex"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
)

const (
	// A full segment takes 10 MiB.
	segmentPaymentCount = 56_000
	segmentRawBytes     = 7 << 20
	// maxCachedRawBytes keeps large memos from evicting everything else.
	maxCachedRawBytes = 1 << 10
)

// cachedPayment holds what chain.Payment.Decode does not restore from the signed bytes.
type cachedPayment struct {
	// key spares most false candidates of the index their decoding.
	key                  hashindex.Key
	sender               common.Address
	index, blockIndex    uint32
	rawOffset, rawLength uint32
	cumulativeGasUsed    uint64
}

type cachedBlock struct {
	number, time uint64
	hash         common.Hash
}

// segment holds consecutive payments. Its contents have no pointers, so the garbage collector skips them.
type segment struct {
	index    *hashindex.Index
	payments []cachedPayment
	blocks   []cachedBlock
	raw      []byte
}

// paymentCache holds the newest final payments. It evicts, and reuses, a whole segment at a time.
type paymentCache struct {
	// segments are in order of age.
	segments        []*segment
	capacity        int
	maxSegmentCount int
}

func newPaymentCache(maxSegmentCount int) paymentCache {
	return paymentCache{capacity: segmentPaymentCount, maxSegmentCount: maxSegmentCount}
}

// getWritableSegment returns the newest segment, with room for one payment.
func (c *paymentCache) getWritableSegment() *segment {
	if count := len(c.segments); count > 0 {
		if newest := c.segments[count-1]; len(newest.payments) < c.capacity && len(newest.raw)+maxCachedRawBytes <= segmentRawBytes {
			return newest
		}
	}
	var next *segment
	if len(c.segments) < c.maxSegmentCount {
		next = &segment{index: hashindex.New(c.capacity), payments: make([]cachedPayment, 0, c.capacity), raw: make([]byte, 0, segmentRawBytes)}
	} else {
		next, c.segments = c.segments[0], c.segments[1:]
		next.index.Clear()
		next.payments, next.blocks, next.raw = next.payments[:0], next.blocks[:0], next.raw[:0]
	}
	c.segments = append(c.segments, next)
	return next
}

func (c *paymentCache) add(payment *chain.Payment, slot chain.Slot, seal *chain.Seal) {
	// Explicit effects do not follow from the signed bytes.
	if len(payment.Raw) > maxCachedRawBytes || payment.Effects != nil {
		return
	}
	target := c.getWritableSegment()
	if count := len(target.blocks); count == 0 || target.blocks[count-1].number != slot.Block {
		target.blocks = append(target.blocks, cachedBlock{number: slot.Block, time: seal.Header.Time, hash: seal.BlockHash})
	}
	key := hashindex.NewKey(payment.Hash[:])
	target.index.Add(key)
	target.payments = append(target.payments, cachedPayment{
		key: key, sender: payment.Sender, index: slot.Index, blockIndex: uint32(len(target.blocks) - 1),
		rawOffset: uint32(len(target.raw)), rawLength: uint32(len(payment.Raw)), cumulativeGasUsed: payment.CumulativeGasUsed,
	})
	target.raw = append(target.raw, payment.Raw...)
}

// get returns a record that shares no memory with the cache, or nil.
func (c *paymentCache) get(hash common.Hash) *chainview.PaymentRecord {
	key := hashindex.NewKey(hash[:])
	for _, source := range slices.Backward(c.segments) {
		for position := range source.index.IterateCandidates(key) {
			if cached := &source.payments[position]; cached.key == key {
				if record := source.decodeRecord(cached); record != nil && record.Payment.Hash == hash {
					return record
				}
			}
		}
	}
	return nil
}

func (s *segment) decodeRecord(cached *cachedPayment) *chainview.PaymentRecord {
	payment := new(chain.Payment)
	if payment.Decode(bytes.Clone(s.raw[cached.rawOffset:][:cached.rawLength])) != nil {
		return nil
	}
	payment.Sender, payment.CumulativeGasUsed = cached.sender, cached.cumulativeGasUsed
	block := &s.blocks[cached.blockIndex]
	return &chainview.PaymentRecord{
		Status: chainview.StatusFinal, Payment: payment, Slot: chain.Slot{Block: block.number, Index: cached.index},
		BlockHash: block.hash, BlockTime: block.time,
	}
}
