package readerapi

import (
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

const (
	cursorFormatVersion = 2
	// anchorlessCursorVersion is still accepted. It has no position.Anchor.
	anchorlessCursorVersion = 1
	maxCursorBytes          = 256
)

var errMalformedCursor = errors.New("malformed cursor")

// position is all that a gateway must know to continue a stream. It names only chain data, so it
// means the same on every gateway. Positions are comparable with ==.
type position struct {
	// Block is the first block that the reader has not received as final.
	Block uint64
	// FinalCount is the number of payments of Block that the reader has received as final.
	FinalCount uint32
	// Anchor names the seal of getAnchorBlock, and through its hash all that the reader has received as
	// final. It is zero until it is known, for a stream that began at fromBlock or at a cursor of version 1.
	Anchor entryID `rlp:"-"`
	// Head is the newest batch or seal that the reader received before it was final, or zero.
	Head head `rlp:"optional"`
}

// entryID is a prefix of an entry's hash. Producers do not lie, so it need only resist chance collisions.
type entryID [12]byte

func getEntryID(hash common.Hash) entryID { return entryID(hash[:len(entryID{})]) }

// getSealID returns the ID of the last of the entries of a sealed block.
func getSealID(entries []*chain.Entry) entryID { return getEntryID(entries[len(entries)-1].Hash) }

// head names an entry, and through its hash all of its ancestors.
type head struct {
	ID     entryID
	Block  uint64
	Offset uint32
	// Count is the number of payments of Block that the reader has received. In a payments stream it
	// may be less than the entry's.
	Count uint32
	Epoch uint64
	Solo  bool
}

func newHead(entry *chain.Entry) head {
	return head{
		ID: getEntryID(entry.Hash), Block: entry.Block, Offset: entry.Offset, Count: entry.Count,
		Epoch: entry.Epoch, Solo: entry.Solo,
	}
}

func (h head) isZero() bool { return h == head{} }

// getEnd returns the slot after the last payment that the reader has received.
func (h head) getEnd() chain.Slot { return chain.Slot{Block: h.Block, Index: h.Count} }

// newHeadBefore returns the head of a reader that has received the payments of entry before index.
func newHeadBefore(entry *chain.Entry, index uint32) head {
	result := newHead(entry)
	result.Count = index
	return result
}

// getAnchorBlock returns the newest block that the reader has received as final, in whole or in part.
func (p position) getAnchorBlock() uint64 {
	if p.FinalCount > 0 || p.Block == 0 {
		return p.Block
	}
	return p.Block - 1
}

// withFinalCount returns p after the first count payments of p.Block, which ends with seal, were received as final.
func (p position) withFinalCount(seal entryID, count uint32) position {
	p.Anchor, p.FinalCount = seal, count
	if p.Head.Block <= p.Block {
		p.Head = head{}
	}
	return p
}

// withFinalSeal returns p after all of p.Block was received as final.
func (p position) withFinalSeal(seal entryID) position {
	p = p.withFinalCount(seal, 0)
	p.Block++
	return p
}

// appendRLP appends what rlp.Encode writes. Every payment event has a cursor, and reflection took a third of its time.
func (p position) appendRLP(buffer []byte) []byte {
	var storage, headStorage [80]byte
	fields := rlp.AppendUint64(rlp.AppendUint64(storage[:0], p.Block), uint64(p.FinalCount))
	if h := p.Head; !h.isZero() {
		headFields := append(append(headStorage[:0], rlp.EmptyString[0]+byte(len(h.ID))), h.ID[:]...)
		var solo uint64
		if h.Solo {
			solo = 1
		}
		for _, value := range [...]uint64{h.Block, uint64(h.Offset), uint64(h.Count), h.Epoch, solo} {
			headFields = rlp.AppendUint64(headFields, value)
		}
		fields = append(chain.AppendListHeader(fields, len(headFields)), headFields...)
	}
	return append(chain.AppendListHeader(buffer, len(fields)), fields...)
}

// cursorCodec converts the positions of one stream of one chain to and from cursors. A cursor is
// the unpadded base64url of: version, anchor, RLP of the position, CRC-32. The checksum also covers the
// genesis hash and the stream name, so a cursor of another chain or stream is refused.
type cursorCodec struct {
	checksumSeed uint32
}

func newCursorCodec(genesisHash common.Hash, streamName string) cursorCodec {
	return cursorCodec{checksumSeed: crc32.ChecksumIEEE(append(genesisHash[:], streamName...))}
}

func (c cursorCodec) appendCursor(buffer []byte, at position) []byte {
	encoded := append(append(make([]byte, 0, 96), cursorFormatVersion), at.Anchor[:]...)
	encoded = at.appendRLP(encoded)
	encoded = binary.BigEndian.AppendUint32(encoded, crc32.Update(c.checksumSeed, crc32.IEEETable, encoded))
	return base64.RawURLEncoding.AppendEncode(buffer, encoded)
}

func (c cursorCodec) formatCursor(at position) string { return string(c.appendCursor(nil, at)) }

// isAnchorlessCursor reports whether a cursor that parseCursor accepts has anchorlessCursorVersion.
func isAnchorlessCursor(cursor string) bool {
	encoded, _ := base64.RawURLEncoding.DecodeString(cursor)
	return encoded[0] == anchorlessCursorVersion
}

func (c cursorCodec) parseCursor(cursor string) (position, error) {
	if len(cursor) > maxCursorBytes {
		return position{}, fmt.Errorf("%w: %d bytes, expected at most %d", errMalformedCursor, len(cursor), maxCursorBytes)
	}
	encoded, err := base64.RawURLEncoding.DecodeString(cursor)
	if err != nil || len(encoded) <= crc32.Size || encoded[0] < anchorlessCursorVersion || encoded[0] > cursorFormatVersion {
		return position{}, fmt.Errorf("%w: expected the cursor of an event, unchanged", errMalformedCursor)
	}
	body, checksum := encoded[:len(encoded)-crc32.Size], encoded[len(encoded)-crc32.Size:]
	if crc32.Update(c.checksumSeed, crc32.IEEETable, body) != binary.BigEndian.Uint32(checksum) {
		return position{}, fmt.Errorf("%w: it is damaged, or belongs to another chain or another kind of subscription", errMalformedCursor)
	}
	var at position
	version, body := body[0], body[1:]
	if version != anchorlessCursorVersion {
		body = body[copy(at.Anchor[:], body):]
	}
	if err := rlp.DecodeBytes(body, &at); err != nil {
		return position{}, fmt.Errorf("%w: %w", errMalformedCursor, err)
	}
	if !at.Head.isZero() && (at.Head.Block < at.Block || at.Head.Block == 0) {
		return position{}, fmt.Errorf("%w: its head is in block %d, which is final", errMalformedCursor, at.Head.Block)
	}
	return at, nil
}
