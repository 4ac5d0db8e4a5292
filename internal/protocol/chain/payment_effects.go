package chain

import (
	"fmt"
	"iter"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/protocol/effects"
)

// GetEffects returns what the payment does if it is executed. For a plain transfer it fills and returns buffer, and
// allocates nothing once buffer has been used. The caller must not modify the result.
func (p *Payment) GetEffects(buffer *effects.Effects) *effects.Effects {
	if p.Effects != nil {
		return p.Effects
	}
	*buffer.SetPlainTransfer(&p.Sender, p.Nonce, p.GasUsed) = p.getPlainTransfer()
	return buffer
}

// HasSameOutcome reports whether other, which may be nil, is the executed payment p with the same transfers and events.
// On another chain those of one hash can differ: a capture may meet another hold, and moveFrozenFunds another balance.
func (p *Payment) HasSameOutcome(other *Payment) bool {
	if other == nil || other.Hash != p.Hash {
		return false
	}
	if p.Effects == nil || other.Effects == nil {
		return p.Effects == other.Effects
	}
	return slices.Equal(p.Effects.Transfers, other.Effects.Transfers) &&
		slices.EqualFunc(p.Effects.Events, other.Effects.Events, effects.Event.Equal)
}

// GetExecutedGas returns the gas that the payment adds to its block once it has been executed.
func (p *Payment) GetExecutedGas() uint64 {
	if p.Effects != nil {
		return p.Effects.GasUsed
	}
	return p.GasUsed
}

// Transfers yields each transfer of the payment's effects with its index. It allocates nothing.
func (p *Payment) Transfers() iter.Seq2[int, effects.Transfer] {
	return func(yield func(int, effects.Transfer) bool) {
		if p.Effects == nil {
			yield(0, p.getPlainTransfer())
			return
		}
		for index, transfer := range p.Effects.Transfers {
			if !yield(index, transfer) {
				return
			}
		}
	}
}

// Parties yields the sender, the fee payer, both sides of each transfer and the accounts of each event.
// An address may repeat.
func (p *Payment) Parties() iter.Seq[common.Address] {
	return func(yield func(common.Address) bool) {
		if !yield(p.Sender) || p.Effects != nil && !yield(p.Effects.FeePayer) {
			return
		}
		for _, transfer := range p.Transfers() {
			if transfer.From != p.Sender && !yield(transfer.From) || !yield(transfer.To) {
				return
			}
		}
		for index := 0; p.Effects != nil && index < len(p.Effects.Events); index++ {
			for account := range p.Effects.Events[index].Accounts() {
				if !yield(account) {
					return
				}
			}
		}
	}
}

// HasParty reports whether Parties yields address.
func (p *Payment) HasParty(address common.Address) bool {
	for party := range p.Parties() {
		if party == address {
			return true
		}
	}
	return false
}

// IsListedUnder reports whether address is a party or a contract of the payment. The ID of a hold is neither.
func (p *Payment) IsListedUnder(address common.Address) bool {
	return p.HasParty(address) || p.Effects != nil && slices.Contains(slices.Collect(p.Effects.Contracts()), address)
}

func (p *Payment) getPlainTransfer() effects.Transfer {
	return effects.Transfer{From: p.Sender, To: p.To, Value: p.Value, Memo: p.Memo}
}

// DecodeEffects fills results, which has one element for each payment of a batch. Unlike DecodeBody it hashes nothing.
// For a plain transfer it allocates nothing if the element's Transfers has a capacity.
func (e *Entry) DecodeEffects(results []effects.Effects) error {
	_, body, err := e.getSection()
	if err != nil {
		return fmt.Errorf("%w: body of %s: %w", ErrMalformedEntry, e.Position(), err)
	}
	for index := range results {
		var record batchRecord
		rest, err := record.decode(&e.EntryHeader, body)
		if err != nil {
			return fmt.Errorf("%w: record %d of %s: %w", ErrMalformedEntry, index, e.Position(), err)
		}
		body = rest
		if record.effects != nil {
			results[index] = *record.effects
			continue
		}
		transfer := results[index].SetPlainTransfer(record.sender, record.fields.nonce, record.getGasUsed())
		transfer.To = common.Address(record.fields.to)
		transfer.Value.SetBytes(record.fields.value)
		transfer.Memo = record.fields.memo
	}
	if len(body) != 0 {
		return fmt.Errorf("%w: %d bytes follow the last record of %s", ErrMalformedEntry, len(body), e.Position())
	}
	return nil
}
