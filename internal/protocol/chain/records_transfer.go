package chain

import (
	"encoding/binary"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
)

// The RLP prefixes that a bare transfer has.
const (
	emptyStringPrefix = 0x80
	addressPrefix     = emptyStringPrefix + common.AddressLength
	emptyListPrefix   = 0xc0
	// oneByteListPrefix begins a list whose length, from 56 to 255, is in the next byte.
	oneByteListPrefix = 0xf8
	// maxBareRecordBytes lets one byte hold every position in the record of a bare transfer.
	maxBareRecordBytes = 255
)

// locateBareTransfer fills the fields of r that describe a bare transfer, if the first of records is one, and returns
// the length of that record. Otherwise it returns 0. A bare transfer is a short transaction without calldata, access
// list or Effects.
//
// It reads only the prefixes before the signature, which costs a fifth of transactionFields.decode. It agrees with that
// function on every transaction which that accepts, and the leader executes no other.
func (r *recordRow) locateBareTransfer(records []byte) int {
	if len(records) < batchRecordOverheadBytes+3 {
		return 0
	}
	end := batchRecordOverheadBytes + int(binary.BigEndian.Uint32(records[common.AddressLength:]))
	if end > min(len(records), maxBareRecordBytes) {
		return 0
	}
	record := records[:end]
	// feeFieldCount counts the fields between the nonce and the receiver.
	position, feeFieldCount, isTyped := batchRecordOverheadBytes+1, 2, true
	switch records[batchRecordOverheadBytes] {
	case types.DynamicFeeTxType:
		feeFieldCount = 3
	case types.AccessListTxType:
	default:
		position, isTyped = batchRecordOverheadBytes, false
	}
	if records[position] != oneByteListPrefix {
		return 0
	}
	position += 2
	if isTyped {
		_, position = skipInteger(record, position)
	}
	nonceStart, nonceEnd := skipInteger(record, position)
	position = nonceEnd
	for range feeFieldCount {
		_, position = skipInteger(record, position)
	}
	valueStart, valueEnd := skipInteger(record, position+1+common.AddressLength)
	if valueEnd+1 >= end || record[position] != addressPrefix || record[valueEnd] != emptyStringPrefix ||
		isTyped && record[valueEnd+1] != emptyListPrefix {
		return 0
	}
	for _, digit := range record[nonceStart:nonceEnd] {
		r.nonce = r.nonce<<8 | uint64(digit)
	}
	r.receiverOffset = uint16(position + 1)
	r.valueBytes = uint8(valueEnd - valueStart)
	r.valueEnd = uint8(valueEnd)
	return end
}

// skipInteger returns the bounds of the digits of the RLP integer at position. Without one, end is past the record.
func skipInteger(record []byte, position int) (start, end int) {
	if position >= len(record) || record[position] > emptyStringPrefix+common.HashLength {
		return 0, maxBareRecordBytes
	}
	if record[position] < emptyStringPrefix {
		return position, position + 1
	}
	return position + 1, position + 1 + int(record[position]-emptyStringPrefix)
}
