// Package effects describes what an executed payment did, in terms that do not depend on its type. The leader computes
// effects. Replicas, the history and the readers' streams consume them, and need no rule of any payment type.
//
// The effects of a plain transfer follow from its record in a batch, so they are never encoded. See
// docs/formats/ledger.md.
package effects

import (
	"iter"
	"slices"
	"strconv"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/zamora-pay/zanzibar/internal/base/fasthex"
	"github.com/zamora-pay/zanzibar/internal/protocol/contract"
)

// Effects are the changes of one payment. They apply in the order of the fields, and all or not at all.
type Effects struct {
	// Sender signed the payment.
	Sender common.Address
	// NextNonce is the account nonce of Sender after the payment, or 0 if the payment did not use that nonce.
	NextNonce uint64
	// FeePayer pays the block's base fee for GasUsed to the block's fee account.
	FeePayer common.Address
	GasUsed  uint64

	Transfers []Transfer
	Writes    []Write `rlp:"optional"`
	Events    []Event `rlp:"optional"`

	// IntentID is the same for all transactions that carry one signed intent of Sender, of which a chain executes at
	// most one. It is zero if only the transaction's hash names the intent.
	IntentID common.Hash `rlp:"optional"`
	// FirstLogIndex is the number of logs of the block before the payment, or 0 if the payment has none.
	FirstLogIndex uint32 `rlp:"optional"`
}

// Transfer moves Value from one account to another. It is what listings, statements and streams show of a payment.
type Transfer struct {
	From, To common.Address
	// Asset is the zero address for the native asset. Any other asset is minted from the zero address and burned to it.
	Asset common.Address
	Value uint256.Int
	// Memo is the span that the block commits to. GetMemo returns the bytes to show.
	Memo Span
}

// Span locates bytes within a signed transaction, so that effects need not repeat them. An empty span has Offset 0.
type Span struct {
	Offset, Length uint32
}

// NewSpanBefore returns the span of length bytes whose end is at the offset end.
func NewSpanBefore(end, length int) Span {
	if length == 0 {
		return Span{}
	}
	return Span{Offset: uint32(end - length), Length: uint32(length)}
}

// Event is an Ethereum log that does not follow from a Transfer.
type Event struct {
	Address common.Address
	Topics  []common.Hash
	Data    []byte
	// TransferCount is the number of the payment's transfers that precede the event.
	TransferCount uint32
}

// SetPlainTransfer makes e the effects of a payment that uses the account nonce of its sender, who pays the fee. It
// returns the one transfer, in which the caller sets To, Value and Memo. It reuses the memory of e.Transfers.
func (e *Effects) SetPlainTransfer(sender *common.Address, nonce, gasUsed uint64) *Transfer {
	e.Sender = *sender
	e.NextNonce = nonce + 1
	e.FeePayer = *sender
	e.GasUsed = gasUsed
	e.Transfers = append(e.Transfers[:0], Transfer{})
	e.Transfers[0].From = *sender
	e.Writes = nil
	e.Events = nil
	e.IntentID = common.Hash{}
	e.FirstLogIndex = 0
	return &e.Transfers[0]
}

// Clone returns a copy of e with lists of its own. Like Decode it gives nil for an empty one.
func (e *Effects) Clone() *Effects {
	var clone *Effects
	if len(e.Transfers) == 1 {
		// Most payments have one transfer, which then needs no allocation of its own.
		joined := &struct {
			Effects
			transfers [1]Transfer
		}{*e, [1]Transfer(e.Transfers)}
		clone = &joined.Effects
		clone.Transfers = joined.transfers[:]
	} else {
		clone = new(*e)
		clone.Transfers = cloneList(e.Transfers)
	}
	clone.Writes = cloneList(e.Writes)
	clone.Events = cloneList(e.Events)
	return clone
}

func cloneList[Element any](list []Element) []Element {
	if len(list) == 0 {
		return nil
	}
	return slices.Clone(list)
}

// selectTransfers yields, with their indexes, the transfers that a reader of the addresses for which isOwn is true may
// see: all if the sender is one of them, and otherwise those from or to one.
func (e *Effects) selectTransfers(isOwn func(common.Address) bool) iter.Seq2[int, *Transfer] {
	return func(yield func(int, *Transfer) bool) {
		isSender := isOwn(e.Sender)
		for index := range e.Transfers {
			transfer := &e.Transfers[index]
			if (isSender || isOwn(transfer.From) || isOwn(transfer.To)) && !yield(index, transfer) {
				return
			}
		}
	}
}

// FindPlainTransfer returns the only transfer that selectTransfers yields, if a signer pays the native asset with it, or
// nil. To that reader the payment is like a plain transfer.
func (e *Effects) FindPlainTransfer(isOwn func(common.Address) bool) (only *Transfer) {
	for _, transfer := range e.selectTransfers(isOwn) {
		if only != nil || !transfer.IsNative() || transfer.From != e.Sender || e.Sender == contract.HoldsAddress {
			return nil
		}
		only = transfer
	}
	return only
}

// AppendTransfersJSON appends the APIs' array of the transfers that selectTransfers yields. signed is the transaction.
func (e *Effects) AppendTransfersJSON(buffer, signed []byte, isOwn func(common.Address) bool) []byte {
	buffer = append(buffer, '[')
	firstLength := len(buffer)
	for index, transfer := range e.selectTransfers(isOwn) {
		if len(buffer) > firstLength {
			buffer = append(buffer, ',')
		}
		buffer = strconv.AppendUint(append(buffer, `{"index":"0x`...), uint64(index), 16)
		buffer = fasthex.Append(append(buffer, `","from":"0x`...), transfer.From[:])
		buffer = fasthex.Append(append(buffer, `","to":"0x`...), transfer.To[:])
		if transfer.Value.IsUint64() {
			buffer = strconv.AppendUint(append(buffer, `","value":"0x`...), transfer.Value.Uint64(), 16)
		} else {
			buffer = append(append(buffer, `","value":"`...), transfer.Value.Hex()...)
		}
		buffer = fasthex.Append(append(buffer, `","memo":"0x`...), transfer.GetMemo(signed))
		if !transfer.IsNative() {
			buffer = fasthex.Append(append(buffer, `","asset":"0x`...), transfer.Asset[:])
		}
		buffer = append(buffer, `"}`...)
	}
	return append(buffer, ']')
}

// IsNative reports whether the transfer moves the native asset.
func (t *Transfer) IsNative() bool { return isSameAddress(&t.Asset, &common.Address{}) }

// GetBytes returns the part of signed, the transaction of the span, that s locates. It is nil for an empty span.
func (s Span) GetBytes(signed []byte) []byte {
	if s.Length == 0 {
		return nil
	}
	return signed[s.Offset:][:s.Length:s.Length]
}
