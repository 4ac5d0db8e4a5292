package readerapi

import (
	"bytes"
	"iter"
	"unsafe"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/effects"
)

// paymentSummary is the part of a payment that a payment event shows. It does not keep its block in memory.
type paymentSummary struct {
	hash   common.Hash
	sender common.Address
	// receiver, value and memo are those of a plain transfer.
	receiver common.Address
	value    uint256.Int
	memo     []byte
	// explicit is nil for a plain transfer. It has only Raw, Sender and Effects.
	explicit *chain.Payment
}

func summarizePayment(payment *chain.Payment) *paymentSummary {
	summary := &paymentSummary{hash: payment.Hash, sender: payment.Sender}
	if payment.Effects != nil {
		summary.explicit = &chain.Payment{Raw: bytes.Clone(payment.Raw), Sender: payment.Sender, Effects: payment.Effects}
		return summary
	}
	for _, transfer := range payment.Transfers() {
		summary.receiver = transfer.To
		summary.value = transfer.Value
		summary.memo = bytes.Clone(transfer.Memo.GetBytes(payment.Raw))
	}
	return summary
}

// iterateParties is chain.Payment.Parties.
func (s *paymentSummary) iterateParties() iter.Seq[common.Address] {
	return func(yield func(common.Address) bool) {
		if s.explicit == nil {
			_ = yield(s.sender) && yield(s.receiver)
			return
		}
		for party := range s.explicit.Parties() {
			if !yield(party) {
				return
			}
		}
	}
}

func (s *paymentSummary) hasPartyIn(addresses addressSet) bool {
	for party := range s.iterateParties() {
		if addresses.contains(party) {
			return true
		}
	}
	return false
}

// estimateMemory includes the summary itself.
func (s *paymentSummary) estimateMemory() int {
	byteCount := int(unsafe.Sizeof(*s)) + cap(s.memo)
	if s.explicit != nil {
		byteCount += int(unsafe.Sizeof(*s.explicit)+unsafe.Sizeof(*s.explicit.Effects)) + cap(s.explicit.Raw)
		byteCount += len(s.explicit.Effects.Transfers) * int(unsafe.Sizeof(effects.Transfer{}))
	}
	return byteCount
}
