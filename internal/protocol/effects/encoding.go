package effects

import (
	"encoding/binary"
	"errors"
	"math/bits"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"
)

// MaxEncodedBytes bounds the encoded effects of one payment.
const MaxEncodedBytes = 128 << 10

const (
	// MaxTopicCount is Ethereum's limit for one log.
	MaxTopicCount = 4
	maxValueBytes = 32

	// The least sizes of the elements of the three lists.
	minTransferBytes = 1 + common.AddressLength + 1
	minWriteBytes    = KeyBytes + 2
	minEventBytes    = common.AddressLength + 3
)

// The flags in the first byte of the effects say which optional fields follow.
const (
	hasFeePayer = 1 << iota
	hasIntentID
	allEffectsFlags = 1<<iota - 1
)

// The flags in the first byte of a transfer.
const (
	hasFrom = 1 << iota
	// hasAsset is set if the asset differs from that of the previous transfer, or for the first from the native one.
	hasAsset
	hasMemo
	allTransferFlags = 1<<iota - 1
)

// ErrMalformed reports bytes that are not valid effects.
var ErrMalformed = errors.New("malformed effects")

// isSameAddress is ==, without the call of the runtime that the compiler emits for 20 bytes.
func isSameAddress(first, second *common.Address) bool {
	return *(*[16]byte)(first[:]) == *(*[16]byte)(second[:]) && *(*[4]byte)(first[16:]) == *(*[4]byte)(second[16:])
}

func selectFlag(isSet bool, flag byte) byte {
	if isSet {
		return flag
	}
	return 0
}

func (e *Effects) getFlags() byte {
	return selectFlag(!isSameAddress(&e.FeePayer, &e.Sender), hasFeePayer) |
		selectFlag(e.IntentID != common.Hash{}, hasIntentID)
}

func (t *Transfer) getFlags(sender, previousAsset *common.Address) byte {
	return selectFlag(!isSameAddress(&t.From, sender), hasFrom) |
		selectFlag(!isSameAddress(&t.Asset, previousAsset), hasAsset) |
		selectFlag(t.Memo != Span{}, hasMemo)
}

func appendVarint[Integer int | uint32 | uint64](buffer []byte, value Integer) []byte {
	return binary.AppendUvarint(buffer, uint64(value))
}

func countVarintBytes[Integer int | uint32 | uint64](value Integer) int {
	return (bits.Len64(uint64(value)|1) + 6) / 7
}

func appendValue(buffer []byte, value *uint256.Int) []byte {
	length := value.ByteLen()
	var padded [maxValueBytes]byte
	value.WriteToArray32(&padded)
	return append(append(buffer, byte(length)), padded[maxValueBytes-length:]...)
}

// Encode returns the result of AppendEncoding in new memory.
func (e *Effects) Encode() []byte { return e.AppendEncoding(nil) }

// AppendEncoding appends the encoding of e without Sender, which the record of the payment states. Equal effects have
// equal encodings.
func (e *Effects) AppendEncoding(buffer []byte) []byte {
	flags := e.getFlags()
	buffer = append(buffer, flags)
	buffer = appendVarint(buffer, e.GasUsed)
	buffer = appendVarint(buffer, e.NextNonce)
	buffer = appendVarint(buffer, e.FirstLogIndex)
	if flags&hasFeePayer != 0 {
		buffer = append(buffer, e.FeePayer[:]...)
	}
	if flags&hasIntentID != 0 {
		buffer = append(buffer, e.IntentID[:]...)
	}
	buffer = appendVarint(buffer, len(e.Transfers))
	previousAsset := &common.Address{}
	for index := range e.Transfers {
		transfer := &e.Transfers[index]
		buffer = transfer.appendEncoding(buffer, transfer.getFlags(&e.Sender, previousAsset))
		previousAsset = &transfer.Asset
	}
	buffer = appendVarint(buffer, len(e.Writes))
	for index := range e.Writes {
		write := &e.Writes[index]
		buffer = append(buffer, write.Key[:]...)
		buffer = appendValue(buffer, &write.Value)
		buffer = appendVarint(buffer, write.ExpiresAt)
	}
	buffer = appendVarint(buffer, len(e.Events))
	for index := range e.Events {
		buffer = e.Events[index].appendEncoding(buffer)
	}
	return buffer
}

func (t *Transfer) appendEncoding(buffer []byte, flags byte) []byte {
	buffer = append(append(buffer, flags), t.To[:]...)
	buffer = appendValue(buffer, &t.Value)
	if flags&hasFrom != 0 {
		buffer = append(buffer, t.From[:]...)
	}
	if flags&hasAsset != 0 {
		buffer = append(buffer, t.Asset[:]...)
	}
	if flags&hasMemo != 0 {
		buffer = appendVarint(appendVarint(buffer, t.Memo.Offset), t.Memo.Length)
	}
	return buffer
}

func (e *Event) appendEncoding(buffer []byte) []byte {
	buffer = appendVarint(buffer, e.TransferCount)
	buffer = append(buffer, e.Address[:]...)
	buffer = appendVarint(buffer, len(e.Topics))
	for index := range e.Topics {
		buffer = append(buffer, e.Topics[index][:]...)
	}
	return append(appendVarint(buffer, len(e.Data)), e.Data...)
}

// CountEncodedBytes returns the length of the result of Encode. A leader calls it several times for each payment.
func (e *Effects) CountEncodedBytes() int {
	flags := e.getFlags()
	count := 1 + countVarintBytes(e.GasUsed) + countVarintBytes(e.NextNonce) + countVarintBytes(e.FirstLogIndex) +
		countVarintBytes(len(e.Transfers)) + countVarintBytes(len(e.Writes)) + countVarintBytes(len(e.Events))
	if flags&hasFeePayer != 0 {
		count += common.AddressLength
	}
	if flags&hasIntentID != 0 {
		count += common.HashLength
	}
	previousAsset := &common.Address{}
	for index := range e.Transfers {
		transfer := &e.Transfers[index]
		flags := transfer.getFlags(&e.Sender, previousAsset)
		count += minTransferBytes + transfer.Value.ByteLen()
		count += common.AddressLength * bits.OnesCount8(flags&(hasFrom|hasAsset))
		if flags&hasMemo != 0 {
			count += countVarintBytes(transfer.Memo.Offset) + countVarintBytes(transfer.Memo.Length)
		}
		previousAsset = &transfer.Asset
	}
	for index := range e.Writes {
		write := &e.Writes[index]
		count += KeyBytes + 1 + write.Value.ByteLen() + countVarintBytes(write.ExpiresAt)
	}
	for index := range e.Events {
		event := &e.Events[index]
		count += countVarintBytes(event.TransferCount) + common.AddressLength
		count += countVarintBytes(len(event.Topics)) + len(event.Topics)*common.HashLength
		count += countVarintBytes(len(event.Data)) + len(event.Data)
	}
	return count
}
