// Package chain defines the data that all nodes share: the genesis, payments, the entries of the
// hash-linked stream, blocks, and the signed statements that make up a preconfirmation.
package chain

import (
	"cmp"
	"encoding/binary"
	"fmt"

	"github.com/ethereum/go-ethereum/common"
)

// Position identifies an entry and locates it in the stream. The zero value means "none".
type Position struct {
	Hash common.Hash `proto:"1"`
	// Epoch is the entry's quorum epoch. A solo entry repeats the epoch of its parent.
	Epoch uint64 `proto:"2"`
	// Sequence is the number of ancestors of the entry. The genesis seal has sequence 0.
	Sequence uint64 `proto:"3"`
	// Block is the number of the block that the entry belongs to. A seal belongs to the block it seals.
	Block uint64 `proto:"4"`
	// Count is the number of payments in Block up to and including the entry.
	Count uint32 `proto:"5"`
}

// IsZero reports whether p names no entry.
func (p Position) IsZero() bool { return p.Hash == common.Hash{} }

// Outranks reports whether p is greater than other, ordered by epoch and then by sequence number.
func (p Position) Outranks(other Position) bool {
	if p.Epoch != other.Epoch {
		return p.Epoch > other.Epoch
	}
	return p.Sequence > other.Sequence
}

// MaxPosition returns the position of higher rank, or first if the ranks are equal.
func MaxPosition(first, second Position) Position {
	if second.Outranks(first) {
		return second
	}
	return first
}

func (p Position) String() string {
	return fmt.Sprintf("block %d count %d (epoch %d, sequence %d, %x)", p.Block, p.Count, p.Epoch, p.Sequence, p.Hash[:4])
}

// appendBinary appends the fixed-width form of p that signatures cover.
func (p Position) appendBinary(buffer []byte) []byte {
	buffer = append(buffer, p.Hash[:]...)
	buffer = binary.BigEndian.AppendUint64(buffer, p.Epoch)
	buffer = binary.BigEndian.AppendUint64(buffer, p.Sequence)
	buffer = binary.BigEndian.AppendUint64(buffer, p.Block)
	return binary.BigEndian.AppendUint32(buffer, p.Count)
}

// Slot is the block number and index of one payment.
type Slot struct {
	Block uint64 `proto:"1"`
	Index uint32 `proto:"2"`
}

// Compare orders slots by block and then by index.
func (s Slot) Compare(other Slot) int {
	return cmp.Or(cmp.Compare(s.Block, other.Block), cmp.Compare(s.Index, other.Index))
}
