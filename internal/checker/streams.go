package checker

import (
	"encoding/binary"
	"fmt"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/chain"
)

// ExtendDigest appends a well-mixed value to an order-sensitive digest.
func ExtendDigest(digest, value uint64) uint64 {
	const oddMultiplier = 0x9e3779b97f4a7c15
	return digest*oddMultiplier + value
}

// ComputeHashDigest returns the digest of a block's payment hashes.
func ComputeHashDigest(hashes []common.Hash) uint64 {
	var digest uint64
	for _, hash := range hashes {
		digest = ExtendDigest(digest, binary.BigEndian.Uint64(hash[:]))
	}
	return digest
}

// checkReaders checks that each reader received the final chain with no gap or repeat. Readers with
// hash digests are compared with the chain, and all readers with each other.
func (e *evidence) checkReaders() Verdict {
	verdict := Verdict{Name: "Readers get the chain with no gap or repeat"}
	type digestKey struct {
		number   uint64
		isBinary bool
	}
	contentDigests := map[digestKey]uint64{}
	sealCount := 0
	for readerIndex, reader := range e.Readers {
		for _, event := range reader.Discontinuities {
			verdict.addViolation("reader %d expected %s at %s, and received %s",
				readerIndex, formatSlot(event.Expected), formatTime(event.ReceivedAt), formatSlot(event.Received))
		}
		if len(reader.Seals) == 0 {
			verdict.addViolation("reader %d received no block", readerIndex)
		}
		for _, seal := range reader.Seals {
			block := e.blocksByNumber[seal.Number]
			if block == nil {
				continue
			}
			sealCount++
			key := digestKey{seal.Number, reader.IsBinary}
			expectedDigest, isKnown := contentDigests[key]
			switch {
			case seal.Hash != block.Hash || int(seal.PaymentCount) != len(block.Payments):
				verdict.addViolation("reader %d received block %d as %s with %d payments, but it is %s with %d",
					readerIndex, seal.Number, seal.Hash, seal.PaymentCount, block.Hash, len(block.Payments))
			case reader.HasHashDigests && seal.HashDigest != ComputeHashDigest(block.Payments):
				verdict.addViolation("reader %d received other payments than block %d holds", readerIndex, seal.Number)
			case isKnown && seal.ContentDigest != expectedDigest:
				verdict.addViolation("reader %d received other payments for block %d than an earlier reader", readerIndex, seal.Number)
			default:
				contentDigests[key] = seal.ContentDigest
			}
		}
	}
	verdict.Evidence = fmt.Sprintf("%d readers, %d blocks received", len(e.Readers), sealCount)
	return verdict
}

// checkMerchants checks that each final payment to a watched address has exactly one final event,
// and that each preconfirmed event is honored or followed by a void event.
func (e *evidence) checkMerchants() Verdict {
	verdict := Verdict{Name: "Merchants hear of each payment once"}
	type eventKey struct {
		merchant uint32
		hash     common.Hash
		slot     chain.Slot
		status   string
	}
	eventCounts := map[eventKey]int{}
	for merchantIndex, merchant := range e.Merchants {
		for index, event := range merchant.Events {
			eventCounts[eventKey{uint32(merchantIndex), event.Hash, event.Slot, event.Status}]++
			if event.Hash != (common.Hash{}) {
				continue
			}
			for _, earlier := range merchant.Events[:index] {
				if earlier.Status == StatusPreconfirmed && earlier.Slot.Compare(event.Slot) >= 0 {
					eventCounts[eventKey{uint32(merchantIndex), earlier.Hash, earlier.Slot, StatusVoid}]++
				}
			}
		}
	}
	for key, count := range eventCounts {
		voidCount := eventCounts[eventKey{key.merchant, key.hash, key.slot, StatusVoid}]
		isHonored := e.isFinalAt(key.hash, key.slot)
		switch {
		case key.status == StatusVoid || e.blocksByNumber[key.slot.Block] == nil:
		case count > 1+voidCount:
			verdict.addViolation("merchant %d received %d %s events for payment %s", key.merchant, count, key.status, key.hash)
		case !isHonored && (key.status == StatusFinal || voidCount == 0):
			verdict.addViolation("merchant %d received payment %s as %s at %s, but it %s",
				key.merchant, key.hash, key.status, formatSlot(key.slot), e.describeFinalSlot(key.hash))
		}
	}
	for index := range e.Payments {
		payment := &e.Payments[index]
		if payment.Merchant == 0 {
			continue
		}
		slot, isFinal := e.findFinalSlot(payment)
		if isFinal && eventCounts[eventKey{payment.Merchant - 1, payment.Hash, slot, StatusFinal}] == 0 {
			verdict.addViolation("merchant %d received no final event for %s", payment.Merchant-1, e.describePayment(payment))
		}
	}
	verdict.Evidence = fmt.Sprintf("%d merchants, %d events", len(e.Merchants), len(eventCounts))
	return verdict
}
