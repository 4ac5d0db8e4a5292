package effects

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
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

// encoder appends to buffer, or with isCounting only adds to byteCount.
type encoder struct {
	buffer     []byte
	byteCount  int
	isCounting bool
}

func (w *encoder) writeBytes(content []byte) {
	if w.isCounting {
		w.byteCount += len(content)
		return
	}
	w.buffer = append(w.buffer, content...)
}

func (w *encoder) writeVarint(value uint64) {
	if w.isCounting {
		w.byteCount += (bits.Len64(value|1) + 6) / 7
		return
	}
	w.buffer = binary.AppendUvarint(w.buffer, value)
}

func (w *encoder) writeValue(value *uint256.Int) {
	length := value.ByteLen()
	if w.isCounting {
		w.byteCount += 1 + length
		return
	}
	padded := value.Bytes32()
	w.buffer = append(append(w.buffer, byte(length)), padded[maxValueBytes-length:]...)
}

func selectFlag(isSet bool, flag uint64) uint64 {
	if isSet {
		return flag
	}
	return 0
}

// AppendEncoding appends the encoding of e without Sender, which the record of the payment states. Equal effects have
// equal encodings.
func (e *Effects) AppendEncoding(buffer []byte) []byte {
	writer := encoder{buffer: buffer}
	writer.writeEffects(e)
	return writer.buffer
}

// Encode returns the result of AppendEncoding in new memory.
func (e *Effects) Encode() []byte { return e.AppendEncoding(nil) }

// CountEncodedBytes returns the length of the result of Encode, without allocating.
func (e *Effects) CountEncodedBytes() int {
	writer := encoder{isCounting: true}
	writer.writeEffects(e)
	return writer.byteCount
}

func (w *encoder) writeEffects(e *Effects) {
	flags := selectFlag(e.FeePayer != e.Sender, hasFeePayer) | selectFlag(e.IntentID != common.Hash{}, hasIntentID)
	w.writeVarint(flags)
	w.writeVarint(e.GasUsed)
	w.writeVarint(e.NextNonce)
	w.writeVarint(uint64(e.FirstLogIndex))
	if flags&hasFeePayer != 0 {
		w.writeBytes(e.FeePayer[:])
	}
	if flags&hasIntentID != 0 {
		w.writeBytes(e.IntentID[:])
	}
	w.writeVarint(uint64(len(e.Transfers)))
	previousAsset := &common.Address{}
	for index := range e.Transfers {
		w.writeTransfer(&e.Transfers[index], &e.Sender, previousAsset)
		previousAsset = &e.Transfers[index].Asset
	}
	w.writeVarint(uint64(len(e.Writes)))
	for index := range e.Writes {
		write := &e.Writes[index]
		w.writeBytes(write.Key[:])
		w.writeValue(&write.Value)
		w.writeVarint(uint64(write.ExpiresAt))
	}
	w.writeVarint(uint64(len(e.Events)))
	for index := range e.Events {
		w.writeEvent(&e.Events[index])
	}
}

func (w *encoder) writeTransfer(transfer *Transfer, sender, previousAsset *common.Address) {
	flags := selectFlag(transfer.From != *sender, hasFrom) |
		selectFlag(transfer.Asset != *previousAsset, hasAsset) |
		selectFlag(transfer.Memo != Span{}, hasMemo)
	w.writeVarint(flags)
	w.writeBytes(transfer.To[:])
	w.writeValue(&transfer.Value)
	if flags&hasFrom != 0 {
		w.writeBytes(transfer.From[:])
	}
	if flags&hasAsset != 0 {
		w.writeBytes(transfer.Asset[:])
	}
	if flags&hasMemo != 0 {
		w.writeVarint(uint64(transfer.Memo.Offset))
		w.writeVarint(uint64(transfer.Memo.Length))
	}
}

func (w *encoder) writeEvent(event *Event) {
	w.writeVarint(uint64(event.TransferCount))
	w.writeBytes(event.Address[:])
	w.writeVarint(uint64(len(event.Topics)))
	for index := range event.Topics {
		w.writeBytes(event.Topics[index][:])
	}
	w.writeVarint(uint64(len(event.Data)))
	w.writeBytes(event.Data)
}

// decoder keeps its first error, and reads zeros after it.
type decoder struct {
	remaining []byte
	err       error
}

func (r *decoder) recordError(format string, arguments ...any) {
	if r.err == nil {
		r.err = fmt.Errorf(format, arguments...)
	}
	r.remaining = nil
}

// readBytes returns nil after an error.
func (r *decoder) readBytes(byteCount int) []byte {
	if byteCount > len(r.remaining) {
		r.recordError("a field of %d bytes, but %d remain", byteCount, len(r.remaining))
		return nil
	}
	content := r.remaining[:byteCount]
	r.remaining = r.remaining[byteCount:]
	return content
}

func (r *decoder) readInto(field []byte) { copy(field, r.readBytes(len(field))) }

func (r *decoder) readVarint(name string, maximum uint64) uint64 {
	value, byteCount := binary.Uvarint(r.remaining)
	if byteCount <= 0 {
		r.recordError("%s is truncated or exceeds 64 bits", name)
		return 0
	}
	if value > maximum {
		r.recordError("%s is %d, expected at most %d", name, value, maximum)
		return 0
	}
	r.remaining = r.remaining[byteCount:]
	return value
}

func (r *decoder) readValue(value *uint256.Int) {
	value.SetBytes(r.readBytes(int(r.readVarint("the length of a value", maxValueBytes))))
}

// resizeList reads the length of a list, which the remaining bytes bound, and returns that many zero elements in the
// memory of list, if they fit.
func resizeList[Element any](r *decoder, list []Element, name string, minElementBytes int) []Element {
	count := int(r.readVarint(name, uint64(len(r.remaining)/minElementBytes)))
	if count > cap(list) {
		return make([]Element, count)
	}
	clear(list[:count])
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

// Decode replaces e with the result of the function Decode, in the memory of its lists.
func (e *Effects) Decode(data []byte, sender common.Address, signedBytes int) error {
	if len(data) > MaxEncodedBytes {
		return fmt.Errorf("%w: %d bytes, limit %d", ErrMalformed, len(data), MaxEncodedBytes)
	}
	reader := decoder{remaining: data}
	*e = Effects{Sender: sender, FeePayer: sender, Transfers: e.Transfers, Writes: e.Writes, Events: e.Events}
	flags := reader.readVarint("the flags", allEffectsFlags)
	e.GasUsed = reader.readVarint("gasUsed", math.MaxUint64)
	e.NextNonce = reader.readVarint("nextNonce", math.MaxUint64)
	e.FirstLogIndex = uint32(reader.readVarint("firstLogIndex", math.MaxUint32))
	if flags&hasFeePayer != 0 {
		reader.readInto(e.FeePayer[:])
	}
	if flags&hasIntentID != 0 {
		reader.readInto(e.IntentID[:])
	}
	reader.readTransfers(e, uint64(signedBytes))
	reader.readWrites(e)
	reader.readEvents(e)
	if len(reader.remaining) > 0 {
		reader.recordError("%d bytes follow the events", len(reader.remaining))
	}
	if reader.err != nil {
		return fmt.Errorf("%w: %w", ErrMalformed, reader.err)
	}
	return nil
}

func (r *decoder) readTransfers(result *Effects, signedBytes uint64) {
	result.Transfers = resizeList(r, result.Transfers, "the transfer count", minTransferBytes)
	var asset common.Address
	for index := range result.Transfers {
		transfer := &result.Transfers[index]
		flags := r.readVarint("the flags of a transfer", allTransferFlags)
		r.readInto(transfer.To[:])
		r.readValue(&transfer.Value)
		transfer.From = result.Sender
		if flags&hasFrom != 0 {
			r.readInto(transfer.From[:])
		}
		if flags&hasAsset != 0 {
			r.readInto(asset[:])
		}
		transfer.Asset = asset
		if flags&hasMemo != 0 {
			offset := r.readVarint("the offset of a memo", signedBytes)
			length := r.readVarint("the length of a memo", signedBytes-offset)
			transfer.Memo = Span{Offset: uint32(offset), Length: uint32(length)}
		}
	}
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
		r.readInto(event.Address[:])
		event.Topics = make([]common.Hash, r.readVarint("the topic count", MaxTopicCount))
		for topicIndex := range event.Topics {
			r.readInto(event.Topics[topicIndex][:])
		}
		if data := r.readBytes(int(r.readVarint("the length of an event's data", MaxEncodedBytes))); len(data) > 0 {
			event.Data = bytes.Clone(data)
		}
	}
}
