package chain

import (
	"encoding/binary"
	"fmt"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/protocol/membership"
)

// The entry formats, which are the first byte of an entry.
const (
	// ProtocolVersion1 writes configChangeEntryFormat for the record of a ConfigChange, and otherwise plainEntryFormat.
	plainEntryFormat        = 1
	configChangeEntryFormat = 2
	// sectionedEntryFormat has a longer header, and a body of sections. Later protocol versions keep that header, so
	// that a node can tell an entry that it does not support from a malformed one.
	sectionedEntryFormat = 3
	// originEntryFormat is a batch of ProtocolVersion1 with optional sections. It has the short header.
	originEntryFormat = 4

	plainHeaderBytes     = 112
	sectionedHeaderBytes = 124
)

// EntryHeader is the fixed-width part of an entry.
type EntryHeader struct {
	Kind     Kind
	Producer uint8
	// Solo is set on the entries of a solo epoch.
	Solo bool
	// Epoch, Sequence, Block and Count are described at Position.
	Epoch    uint64
	Sequence uint64
	Block    uint64
	// Offset is the number of earlier entries in Block. The parent is a seal if and only if it is 0.
	Offset uint32
	// FirstIndex is the number of payments in Block before this entry.
	FirstIndex uint32
	Count      uint32
	// GasUsed is the gas of the first Count payments of Block.
	GasUsed uint64
	Parent  common.Hash
	// PaymentsRoot is the Accumulator root of the first Count payments of Block.
	PaymentsRoot common.Hash

	// The first entry of Block fixes the remaining fields, and all later ones repeat them, whoever writes those.
	// They are zero in block 0 and in a block of ProtocolVersion1.

	// Timestamp is that of the block header.
	Timestamp       uint64
	ProtocolVersion ProtocolVersion
	// Members names the producers of Block.
	Members membership.ID
}

// NewChildHeader returns the header of an entry that follows parent and adds no payment. The first entry of a block
// keeps the time and the configuration of the block before it, so a writer calls Schedule.NewChildHeader.
func NewChildHeader(parent *Entry, kind Kind) EntryHeader {
	header := parent.EntryHeader
	header.Kind, header.Parent = kind, parent.Hash
	header.Sequence++
	header.Offset++
	header.FirstIndex = header.Count
	if parent.Kind == KindSeal {
		header.Block++
		header.Offset, header.FirstIndex, header.Count, header.GasUsed = 0, 0, 0, 0
		header.PaymentsRoot = common.Hash{}
	}
	return header
}

// NewChildHeader returns the header of an entry that follows parent, in a chain with the changes of s, and adds no
// payment. It calls getUnixTime only for an entry that fixes its block's timestamp, which is never below the parent's.
func (s Schedule) NewChildHeader(parent *Entry, kind Kind, getUnixTime func() uint64) EntryHeader {
	header := NewChildHeader(parent, kind)
	if header.Offset > 0 {
		return header
	}
	if version := s.GetProtocolVersion(header.Block); version > ProtocolVersion1 {
		header.Timestamp = max(getUnixTime(), parent.Seal().Header.Time)
		header.ProtocolVersion = version
		header.Members = s.GetMembers(header.Block).ID()
	}
	return header
}

func (h *EntryHeader) hasSections() bool { return h.ProtocolVersion > ProtocolVersion1 }

func (h *EntryHeader) getEncodedBytes() int {
	if h.hasSections() {
		return sectionedHeaderBytes
	}
	return plainHeaderBytes
}

// appendEncoding appends the header in that entry format.
func (h *EntryHeader) appendEncoding(buffer []byte, format byte) []byte {
	var solo byte
	if h.Solo {
		solo = 1
	}
	buffer = append(buffer, format, byte(h.Kind), h.Producer, solo)
	buffer = binary.BigEndian.AppendUint64(buffer, h.Epoch)
	buffer = binary.BigEndian.AppendUint64(buffer, h.Sequence)
	buffer = binary.BigEndian.AppendUint64(buffer, h.Block)
	buffer = binary.BigEndian.AppendUint32(buffer, h.Offset)
	buffer = binary.BigEndian.AppendUint32(buffer, h.FirstIndex)
	buffer = binary.BigEndian.AppendUint32(buffer, h.Count)
	buffer = binary.BigEndian.AppendUint64(buffer, h.GasUsed)
	buffer = append(buffer, h.Parent[:]...)
	buffer = append(buffer, h.PaymentsRoot[:]...)
	if format != sectionedEntryFormat {
		return buffer
	}
	buffer = binary.BigEndian.AppendUint64(buffer, h.Timestamp)
	buffer = binary.BigEndian.AppendUint16(buffer, uint16(h.ProtocolVersion))
	return binary.BigEndian.AppendUint16(buffer, uint16(h.Members))
}

// decode reads the header of an encoded entry.
func (h *EntryHeader) decode(encoded []byte) error { return h.decodeWithin(encoded, len(encoded)) }

// decodeWithin is decode for the start of an entry of entryBytes.
func (h *EntryHeader) decodeWithin(encoded []byte, entryBytes int) error {
	headerBytes := plainHeaderBytes
	if len(encoded) > 0 && encoded[0] == sectionedEntryFormat {
		headerBytes = sectionedHeaderBytes
	}
	if len(encoded) < headerBytes || entryBytes < headerBytes+len(Signature{}) {
		return fmt.Errorf("%d bytes, expected at least %d", len(encoded), headerBytes+len(Signature{}))
	}
	*h = EntryHeader{
		Kind: Kind(encoded[1]), Producer: encoded[2], Solo: encoded[3] == 1,
		Epoch:      binary.BigEndian.Uint64(encoded[4:]),
		Sequence:   binary.BigEndian.Uint64(encoded[12:]),
		Block:      binary.BigEndian.Uint64(encoded[20:]),
		Offset:     binary.BigEndian.Uint32(encoded[28:]),
		FirstIndex: binary.BigEndian.Uint32(encoded[32:]),
		Count:      binary.BigEndian.Uint32(encoded[36:]),
		GasUsed:    binary.BigEndian.Uint64(encoded[40:]),
		Parent:     common.Hash(encoded[48:80]), PaymentsRoot: common.Hash(encoded[80:112]),
	}
	switch format := encoded[0]; {
	case format == sectionedEntryFormat:
		h.Timestamp = binary.BigEndian.Uint64(encoded[112:])
		h.ProtocolVersion = ProtocolVersion(binary.BigEndian.Uint16(encoded[120:]))
		h.Members = membership.ID(binary.BigEndian.Uint16(encoded[122:]))
		if !h.hasSections() || h.Members == 0 {
			return fmt.Errorf("protocol version %d and members %#x in format %d", h.ProtocolVersion, h.Members, format)
		}
	case format == plainEntryFormat, format == configChangeEntryFormat && h.Kind == KindNotice:
	case format == originEntryFormat && h.Kind == KindBatch:
	default:
		return fmt.Errorf("format %d of kind %d, expected %d to %d", format, h.Kind, plainEntryFormat, originEntryFormat)
	}
	isCountValid := h.Count == h.FirstIndex
	if h.Kind == KindBatch {
		isCountValid = h.Count > h.FirstIndex && int(h.Count-h.FirstIndex) <= entryBytes/batchRecordOverheadBytes
	}
	members, isValidSet := decodeMembers(h.Members)
	isMember := isValidSet && members.Contains(h.Producer)
	if h.Kind < KindOpen || h.Kind > KindSeal || !isMember || encoded[3] > 1 || !isCountValid {
		return fmt.Errorf("kind %d, producer %d, members %#x, solo %d, first index %d, count %d",
			h.Kind, h.Producer, h.Members, encoded[3], h.FirstIndex, h.Count)
	}
	return nil
}
