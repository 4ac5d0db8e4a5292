package effects

import (
	"errors"
	"fmt"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/holiman/uint256"
)

// MaxEncodedBytes bounds the encoded effects of one payment.
const MaxEncodedBytes = 128 << 10

// maxTopicCount is Ethereum's limit for one log.
const maxTopicCount = 4

// ErrMalformed reports bytes that are not valid effects.
var ErrMalformed = errors.New("malformed effects")

// encodedEffects is the RLP form of Effects. An address that equals the sender is empty, and empty fields at the end
// are omitted.
type encodedEffects struct {
	GasUsed   uint64
	NextNonce uint64
	Transfers []encodedTransfer
	FeePayer  *common.Address `rlp:"nil,optional"`
	Writes    []Write         `rlp:"optional"`
	Events    []Event         `rlp:"optional"`
}

type encodedTransfer struct {
	To    common.Address
	Value *uint256.Int
	// Asset is empty for the native asset.
	Asset      *common.Address `rlp:"nil,optional"`
	MemoOffset uint32          `rlp:"optional"`
	MemoLength uint32          `rlp:"optional"`
	From       *common.Address `rlp:"nil,optional"`
}

func omitAddress(address *common.Address, implied common.Address) *common.Address {
	if *address == implied {
		return nil
	}
	return address
}

func restoreAddress(address *common.Address, implied common.Address) common.Address {
	if address == nil {
		return implied
	}
	return *address
}

// omitEmpty returns nil for an empty list, because RLP omits an optional slice only if it is nil.
func omitEmpty[Element any](list []Element) []Element {
	if len(list) == 0 {
		return nil
	}
	return list
}

// Encode returns the encoding of e without Sender, which the record of the payment states. Equal effects have equal
// encodings.
func (e *Effects) Encode() []byte {
	encoded := encodedEffects{
		GasUsed:   e.GasUsed,
		NextNonce: e.NextNonce,
		Transfers: make([]encodedTransfer, len(e.Transfers)),
		FeePayer:  omitAddress(&e.FeePayer, e.Sender),
		Writes:    omitEmpty(e.Writes),
		Events:    omitEmpty(e.Events),
	}
	for index := range e.Transfers {
		transfer := &e.Transfers[index]
		encoded.Transfers[index] = encodedTransfer{
			To:         transfer.To,
			Value:      &transfer.Value,
			Asset:      omitAddress(&transfer.Asset, common.Address{}),
			MemoOffset: transfer.Memo.Offset,
			MemoLength: transfer.Memo.Length,
			From:       omitAddress(&transfer.From, e.Sender),
		}
	}
	result, err := rlp.EncodeToBytes(&encoded)
	if err != nil {
		panic(fmt.Errorf("encode effects: %w", err))
	}
	return result
}

// Decode returns the effects of a payment of sender whose signed transaction has signedBytes bytes.
func Decode(data []byte, sender common.Address, signedBytes int) (*Effects, error) {
	if len(data) > MaxEncodedBytes {
		return nil, fmt.Errorf("%w: %d bytes, limit %d", ErrMalformed, len(data), MaxEncodedBytes)
	}
	var encoded encodedEffects
	if err := rlp.DecodeBytes(data, &encoded); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	result := &Effects{
		Sender:    sender,
		NextNonce: encoded.NextNonce,
		FeePayer:  restoreAddress(encoded.FeePayer, sender),
		GasUsed:   encoded.GasUsed,
		Transfers: make([]Transfer, len(encoded.Transfers)),
		Writes:    omitEmpty(encoded.Writes),
		Events:    omitEmpty(encoded.Events),
	}
	for index, transfer := range encoded.Transfers {
		result.Transfers[index] = Transfer{
			From:  restoreAddress(transfer.From, sender),
			To:    transfer.To,
			Asset: restoreAddress(transfer.Asset, common.Address{}),
			Value: *transfer.Value,
			Memo:  Span{Offset: transfer.MemoOffset, Length: transfer.MemoLength},
		}
	}
	if err := result.checkBounds(signedBytes); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	return result, nil
}

func (e *Effects) checkBounds(signedBytes int) error {
	for index := range e.Transfers {
		memo := e.Transfers[index].Memo
		if end := int(memo.Offset) + int(memo.Length); end > signedBytes {
			return fmt.Errorf("the memo of transfer %d ends at byte %d of a transaction of %d", index, end, signedBytes)
		}
	}
	for index, write := range e.Writes {
		if len(write.Key) == 0 {
			return fmt.Errorf("write %d has an empty key", index)
		}
	}
	for index, event := range e.Events {
		if len(event.Topics) > maxTopicCount {
			return fmt.Errorf("event %d has %d topics, limit %d", index, len(event.Topics), maxTopicCount)
		}
	}
	return nil
}
