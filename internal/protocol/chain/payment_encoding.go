package chain

import (
	"errors"
	"fmt"
	"math/bits"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/zamora-pay/zanzibar/internal/base/rlplist"
	"github.com/zamora-pay/zanzibar/internal/protocol/effects"
)

const (
	// maxTransactionType is the greatest first byte of an EIP-2718 typed transaction.
	maxTransactionType = 0x7f
	maxIntegerBytes    = 32
)

var errTypedTransactionTooShort = errors.New("typed transaction too short")

// transactionFields locates the fields of a signed transaction. The slices point into its encoding,
// and integers are big-endian with at most maxIntegerBytes.
type transactionFields struct {
	transactionType uint8
	// chainID is empty in a legacy transaction, whose v holds the chain ID.
	chainID         []byte
	nonce, gasLimit uint64
	// tipCap and feeCap are both the gas price in a transaction without EIP-1559 fees.
	tipCap, feeCap                     []byte
	to, value, calldata                []byte
	accessAddressCount, accessKeyCount int
	// memo locates calldata in the encoding.
	memo effects.Span
	// unsigned is the encoding of the list elements before v.
	unsigned []byte
	v, r, s  []byte
}

// decode accepts only canonical RLP, so one transaction has one encoding and one hash.
func (f *transactionFields) decode(raw []byte) error {
	signedBytes := len(raw)
	if len(raw) == 0 || raw[0] <= maxTransactionType {
		if len(raw) <= 1 {
			return errTypedTransactionTooShort
		}
		f.transactionType, raw = raw[0], raw[1:]
		if f.transactionType != types.AccessListTxType && f.transactionType != types.DynamicFeeTxType {
			return fmt.Errorf("%w: type %d", types.ErrTxTypeNotSupported, f.transactionType)
		}
	}
	elements, trailing, err := rlp.SplitList(raw)
	if err != nil {
		return err
	}
	if len(trailing) != 0 {
		return rlp.ErrMoreThanOneValue
	}

	reader := rlplist.NewReader(elements)
	if f.transactionType != types.LegacyTxType {
		f.chainID = reader.ReadInteger()
	}
	f.nonce = reader.ReadUint64()
	f.tipCap = reader.ReadInteger()
	f.feeCap = f.tipCap
	if f.transactionType == types.DynamicFeeTxType {
		f.feeCap = reader.ReadInteger()
	}
	f.gasLimit = reader.ReadUint64()
	f.to, f.value, f.calldata = reader.ReadString(), reader.ReadInteger(), reader.ReadString()
	f.memo = effects.NewSpanBefore(signedBytes-reader.CountRemainingBytes(), len(f.calldata))
	if f.transactionType != types.LegacyTxType {
		reader.RecordError(f.countAccessList(reader.ReadList()))
	}
	f.unsigned = reader.GetConsumed()
	f.v, f.r, f.s = reader.ReadInteger(), reader.ReadInteger(), reader.ReadInteger()
	if err := reader.CheckEnd(); err != nil {
		return err
	}
	if len(f.to) == 0 {
		return ErrContractCreation
	}
	return checkStringLength("to", f.to, common.AddressLength)
}

// PeekNonce returns the nonce of a transaction of type 0, 1 or 2, and reads no later field. It returns false for any
// other raw, but does not detect every invalid one.
func PeekNonce(raw []byte) (nonce uint64, hasNonce bool) {
	isTyped := len(raw) > 0 && (raw[0] == types.AccessListTxType || raw[0] == types.DynamicFeeTxType)
	if isTyped {
		raw = raw[1:]
	}
	elements, _, err := rlp.SplitList(raw)
	if err == nil && isTyped {
		_, elements, err = rlp.SplitString(elements)
	}
	if err == nil {
		nonce, _, err = rlp.SplitUint64(elements)
	}
	return nonce, err == nil
}

func (f *transactionFields) countAccessList(tuples rlplist.Reader) error {
	for ; tuples.HasMore(); f.accessAddressCount++ {
		tuple := tuples.ReadList()
		tuple.RecordError(checkStringLength("access list address", tuple.ReadString(), common.AddressLength))
		keys := tuple.ReadList()
		for ; keys.HasMore(); f.accessKeyCount++ {
			keys.RecordError(checkStringLength("access list key", keys.ReadString(), common.HashLength))
		}
		tuple.RecordError(keys.CheckEnd())
		tuples.RecordError(tuple.CheckEnd())
	}
	return tuples.CheckEnd()
}

func checkStringLength(field string, value []byte, expectedLength int) error {
	if len(value) != expectedLength {
		return fmt.Errorf("rlp: %s has %d bytes, expected %d", field, len(value), expectedLength)
	}
	return nil
}

// The first byte of an RLP list, and the longest content whose length is part of that byte.
const shortListTag, maxShortBytes = 0xc0, 55

// AppendListHeader appends the header of an RLP list whose elements take contentBytes.
func AppendListHeader(buffer []byte, contentBytes int) []byte {
	const longListTag = shortListTag + maxShortBytes
	if contentBytes <= maxShortBytes {
		return append(buffer, shortListTag+byte(contentBytes))
	}
	lengthBytes := (bits.Len(uint(contentBytes)) + 7) / 8
	buffer = append(buffer, longListTag+byte(lengthBytes))
	for index := lengthBytes - 1; index >= 0; index-- {
		buffer = append(buffer, byte(contentBytes>>(8*index)))
	}
	return buffer
}
