package checker

import (
	"encoding/binary"
	"fmt"
	"maps"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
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
	finals, eventCount := make([]map[placement]bool, len(e.Merchants)), 0
	for index, merchant := range e.Merchants {
		finals[index] = e.checkMerchantEvents(index, merchant.Events, &verdict)
		eventCount += len(merchant.Events)
	}
	for index := range e.Payments {
		payment := &e.Payments[index]
		if payment.Merchant == 0 {
			continue
		}
		slot, isFinal := e.findFinalSlot(payment)
		if isFinal && !finals[payment.Merchant-1][placement{payment.Hash, slot}] {
			verdict.addViolation("merchant %d received no final event for %s", payment.Merchant-1, e.describePayment(payment))
		}
	}
	verdict.Evidence = fmt.Sprintf("%d merchants, %d events", len(e.Merchants), eventCount)
	return verdict
}

// placement is a payment at a slot.
type placement struct {
	hash common.Hash
	slot chain.Slot
}

// checkMerchantEvents checks one merchant's events in their order, and returns those that were final.
func (e *evidence) checkMerchantEvents(merchantIndex int, events []MerchantEvent, verdict *Verdict) map[placement]bool {
	preconfirmed, final := map[placement]bool{}, map[placement]bool{}
	received := map[string]map[placement]bool{StatusPreconfirmed: preconfirmed, StatusFinal: final}
	for _, event := range events {
		switch key, standing := (placement{event.Hash, event.Slot}), received[event.Status]; {
		case event.Status == StatusVoid && event.Hash == (common.Hash{}):
			maps.DeleteFunc(preconfirmed, func(key placement, _ bool) bool { return key.slot.Compare(event.Slot) >= 0 })
		case event.Status == StatusVoid:
			delete(preconfirmed, key)
		case standing[key]:
			verdict.addViolation("merchant %d received payment %s as %s twice", merchantIndex, event.Hash, event.Status)
		case standing == nil:
			verdict.addViolation("merchant %d received payment %s with the status %q", merchantIndex, event.Hash, event.Status)
		default:
			standing[key] = true
		}
	}
	for status, standing := range received {
		for key := range standing {
			if e.blocksByNumber[key.slot.Block] != nil && !e.isFinalAt(key.hash, key.slot) {
				verdict.addViolation("merchant %d received payment %s as %s at %s, but it %s",
					merchantIndex, key.hash, status, formatSlot(key.slot), e.describeFinalSlot(key.hash))
			}
		}
	}
	return final
}
