package effects

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"
)

// Every replica decodes the effects of every payment twice. So the decoder reads the usual forms of a field without a
// call, and writes each field of its result once.

const wordBytes = 8

// decoder keeps its first error, and reads zeros after it.
type decoder struct {
	data []byte
	// offset is that of the next field. Unlike a slice, it changes without a write barrier.
	offset int
	err    error
}

func (r *decoder) countRemaining() int { return len(r.data) - r.offset }

func (r *decoder) recordError(format string, arguments ...any) {
	if r.err == nil {
		r.err = fmt.Errorf(format, arguments...)
	}
	r.offset = len(r.data)
}

// readBytes returns nil after an error.
func (r *decoder) readBytes(byteCount int) []byte {
	if byteCount > r.countRemaining() {
		r.recordError("a field of %d bytes, but %d remain", byteCount, r.countRemaining())
		return nil
	}
	r.offset += byteCount
	return r.data[r.offset-byteCount : r.offset]
}

func (r *decoder) readInto(field []byte) { copy(field, r.readBytes(len(field))) }

func (r *decoder) readAddress(address *common.Address) {
	if r.countRemaining() < common.AddressLength {
		r.readInto(address[:])
		return
	}
	copyAddress(address, (*common.Address)(r.data[r.offset:]))
	r.offset += common.AddressLength
}

// copyAddress is an assignment, without the call of the runtime that the compiler emits for memory that may overlap.
func copyAddress(destination, source *common.Address) {
	*(*[16]byte)(destination[:]) = [16]byte(source[:])
	*(*[4]byte)(destination[16:]) = [4]byte(source[16:])
}

func (r *decoder) readVarint(name string, maximum uint64) uint64 {
	value, byteCount := binary.Uvarint(r.data[r.offset:])
	if byteCount <= 0 {
		r.recordError("%s is truncated or exceeds 64 bits", name)
		return 0
	}
	if value > maximum {
		r.recordError("%s is %d, expected at most %d", name, value, maximum)
		return 0
	}
	r.offset += byteCount
	return value
}

func (r *decoder) readValue(value *uint256.Int) {
	value.SetBytes(r.readBytes(int(r.readVarint("the length of a value", maxValueBytes))))
}

// resizeList reads the length of a list, which the remaining bytes bound, and returns that many elements in the memory
// of list, if they fit. The caller sets all their fields.
func resizeList[Element any](r *decoder, list []Element, name string, minElementBytes int) []Element {
	if r.offset < len(r.data) && r.data[r.offset] == 0 {
		r.offset++
		return list[:0]
	}
	count := int(r.readVarint(name, uint64(r.countRemaining()/minElementBytes)))
	if count > cap(list) {
		return make([]Element, count)
	}
	return list[:count]
}

// Decode returns the effects of a payment of sender whose signed transaction has signedBytes bytes. They share no
// memory with data.
func Decode(data []byte, sender common.Address, signedBytes int) (*Effects, error) {
	result := new(Effects)
	if err := result.Decode(data, sender, signedBytes); err != nil {
		return nil, err
	}
	return result, nil
}

// Decode replaces e with the result of the function Decode, in the memory of its lists. After an error e is undefined.
func (e *Effects) Decode(data []byte, sender common.Address, signedBytes int) error {
	if len(data) > MaxEncodedBytes {
		return fmt.Errorf("%w: %d bytes, limit %d", ErrMalformed, len(data), MaxEncodedBytes)
	}
	reader := decoder{data: data}
	flags := reader.readVarint("the flags", allEffectsFlags)
	e.GasUsed = reader.readVarint("gasUsed", math.MaxUint64)
	e.NextNonce = reader.readVarint("nextNonce", math.MaxUint64)
	e.FirstLogIndex = uint32(reader.readVarint("firstLogIndex", math.MaxUint32))
	e.Sender = sender
	e.FeePayer = sender
	if flags&hasFeePayer != 0 {
		reader.readAddress(&e.FeePayer)
	}
	e.IntentID = common.Hash{}
	if flags&hasIntentID != 0 {
		reader.readInto(e.IntentID[:])
	}
	reader.readTransfers(e, uint64(signedBytes))
	reader.readWrites(e)
	reader.readEvents(e)
	if reader.countRemaining() > 0 {
		reader.recordError("%d bytes follow the events", reader.countRemaining())
	}
	if reader.err != nil {
		return fmt.Errorf("%w: %w", ErrMalformed, reader.err)
	}
	return nil
}

func (r *decoder) readTransfers(result *Effects, signedBytes uint64) {
	result.Transfers = resizeList(r, result.Transfers, "the transfer count", minTransferBytes)
	previousAsset := &common.Address{}
	for index := range result.Transfers {
		transfer := &result.Transfers[index]
		flags := r.readTransferStart(transfer)
		copyAddress(&transfer.From, &result.Sender)
		if flags&hasFrom != 0 {
			r.readAddress(&transfer.From)
		}
		copyAddress(&transfer.Asset, previousAsset)
		if flags&hasAsset != 0 {
			r.readAddress(&transfer.Asset)
		}
		previousAsset = &transfer.Asset
		transfer.Memo = Span{}
		if flags&hasMemo != 0 {
			offset := r.readVarint("the offset of a memo", signedBytes)
			length := r.readVarint("the length of a memo", signedBytes-offset)
			transfer.Memo = Span{Offset: uint32(offset), Length: uint32(length)}
		}
	}
}

// readTransferStart reads the fields that every transfer has: the flags, To and Value.
func (r *decoder) readTransferStart(transfer *Transfer) (flags uint64) {
	if r.countRemaining() >= minTransferBytes {
		start := r.data[r.offset:]
		valueBytes := int(start[minTransferBytes-1])
		end := minTransferBytes + valueBytes
		if start[0] <= allTransferFlags && valueBytes <= wordBytes && end <= len(start) {
			copyAddress(&transfer.To, (*common.Address)(start[1:]))
			// The word that ends with the value starts within To.
			word := binary.BigEndian.Uint64(start[end-wordBytes:])
			transfer.Value = uint256.Int{word & (1<<(8*uint(valueBytes)) - 1)}
			r.offset += end
			return uint64(start[0])
		}
	}
	flags = r.readVarint("the flags of a transfer", allTransferFlags)
	r.readAddress(&transfer.To)
	r.readValue(&transfer.Value)
	return flags
}

func (r *decoder) readWrites(result *Effects) {
	result.Writes = resizeList(r, result.Writes, "the write count", minWriteBytes)
	for index := range result.Writes {
		write := &result.Writes[index]
		r.readInto(write.Key[:])
		r.readValue(&write.Value)
		write.ExpiresAt = uint32(r.readVarint("expiresAt", math.MaxUint32))
		if write.Key.GetKind() <= KindLogCount {
			r.recordError("write %d has a key of kind %d", index, write.Key.GetKind())
		}
	}
}

func (r *decoder) readEvents(result *Effects) {
	result.Events = resizeList(r, result.Events, "the event count", minEventBytes)
	for index := range result.Events {
		event := &result.Events[index]
		event.TransferCount = uint32(r.readVarint("the position of an event", uint64(len(result.Transfers))))
		r.readAddress(&event.Address)
		event.Topics = make([]common.Hash, r.readVarint("the topic count", MaxTopicCount))
		for topicIndex := range event.Topics {
			r.readInto(event.Topics[topicIndex][:])
		}
		event.Data = nil
		data := r.readBytes(int(r.readVarint("the length of an event's data", MaxEncodedBytes)))
		if len(data) > 0 {
			event.Data = bytes.Clone(data)
		}
	}
}
