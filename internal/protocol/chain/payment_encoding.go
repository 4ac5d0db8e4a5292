package chain

import (
	"errors"
	"fmt"
	"math/bits"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/zamora-pay/zanzibar/internal/protocol/effects"
)

const (
	// maxTransactionType is the greatest first byte of an EIP-2718 typed transaction.
	maxTransactionType = 0x7f
	maxIntegerBytes    = 32
)

var (
	errTypedTransactionTooShort = errors.New("typed transaction too short")
	errTooFewElements           = errors.New("rlp: too few elements")
	errTooManyElements          = errors.New("rlp: input list has too many elements")
	errIntegerTooLarge          = errors.New("rlp: value too large for uint256")
)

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
	whole := raw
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

	reader := listReader{elements: elements}
	if f.transactionType != types.LegacyTxType {
		f.chainID = reader.readInteger()
	}
	f.nonce = reader.readUint64()
	f.tipCap = reader.readInteger()
	f.feeCap = f.tipCap
	if f.transactionType == types.DynamicFeeTxType {
		f.feeCap = reader.readInteger()
	}
	f.gasLimit = reader.readUint64()
	f.to, f.value, f.calldata = reader.readString(), reader.readInteger(), reader.readString()
	f.memo = locateCalldata(whole, f.calldata)
	if f.transactionType != types.LegacyTxType {
		reader.recordError(f.countAccessList(reader.readList()))
	}
	f.unsigned = elements[:reader.offset]
	f.v, f.r, f.s = reader.readInteger(), reader.readInteger(), reader.readInteger()
	if err := reader.checkEnd(); err != nil {
		return err
	}
	if len(f.to) == 0 {
		return ErrContractCreation
	}
	return checkStringLength("to", f.to, common.AddressLength)
}

func (f *transactionFields) countAccessList(tuples listReader) error {
	for ; tuples.hasMore(); f.accessAddressCount++ {
		tuple := tuples.readList()
		tuple.recordError(checkStringLength("access list address", tuple.readString(), common.AddressLength))
		keys := tuple.readList()
		for ; keys.hasMore(); f.accessKeyCount++ {
			keys.recordError(checkStringLength("access list key", keys.readString(), common.HashLength))
		}
		tuple.recordError(keys.err)
		tuples.recordError(tuple.checkEnd())
	}
	return tuples.err
}

func checkStringLength(field string, value []byte, expectedLength int) error {
	if len(value) != expectedLength {
		return fmt.Errorf("rlp: %s has %d bytes, expected %d", field, len(value), expectedLength)
	}
	return nil
}

// listReader reads the elements of an RLP list. It keeps the first error and is empty after it.
type listReader struct {
	elements []byte
	offset   int
	err      error
}

// The first bytes of an RLP string and list, and the longest content whose length is part of that byte.
const stringTag, shortListTag, maxShortBytes = 0x80, 0xc0, 55

func (r *listReader) hasMore() bool { return r.offset < len(r.elements) }

func (r *listReader) recordError(err error) {
	if err != nil && r.err == nil {
		r.offset, r.err = len(r.elements), err
	}
}

// advance moves to rest, or records the error of reading an element.
func (r *listReader) advance(rest []byte, err error) {
	if err == nil {
		r.offset = len(r.elements) - len(rest)
		return
	}
	if !r.hasMore() {
		err = errTooFewElements
	}
	r.recordError(err)
}

// readString reads a short string, which nearly every field is, without the library's three calls.
func (r *listReader) readString() []byte {
	remaining := r.elements[r.offset:]
	if len(remaining) > 0 {
		length := int(remaining[0]) - stringTag
		if length < 0 {
			r.offset++
			return remaining[:1]
		}
		// A single byte below stringTag must not have a header.
		if length <= maxShortBytes && length < len(remaining) && (length != 1 || remaining[1] >= stringTag) {
			r.offset += 1 + length
			return remaining[1 : 1+length]
		}
	}
	content, rest, err := rlp.SplitString(remaining)
	r.advance(rest, err)
	return content
}

func (r *listReader) readList() listReader {
	content, rest, err := rlp.SplitList(r.elements[r.offset:])
	r.advance(rest, err)
	return listReader{elements: content}
}

func (r *listReader) readUint64() uint64 {
	value, rest, err := rlp.SplitUint64(r.elements[r.offset:])
	r.advance(rest, err)
	return value
}

func (r *listReader) readInteger() []byte {
	content := r.readString()
	if len(content) > maxIntegerBytes {
		r.recordError(errIntegerTooLarge)
	} else if len(content) > 0 && content[0] == 0 {
		r.recordError(rlp.ErrCanonInt)
	}
	return content
}

func (r *listReader) checkEnd() error {
	if r.hasMore() {
		return errTooManyElements
	}
	return r.err
}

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
