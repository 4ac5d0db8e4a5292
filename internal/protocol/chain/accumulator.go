package chain

import (
	"encoding/binary"
	"fmt"
	"math/bits"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/base/sha256fast"
)

// Accumulator is an append-only Merkle tree over the payments of one block, shaped as in
// RFC 9162: the left subtree of a node holds the largest power of two of its leaves. A leaf is the
// result of Payment.ComputeLeaf. A signed root always comes with its leaf count, which fixes the depth of
// every leaf, so an inner node cannot pass as a leaf. The zero value is the empty tree.
type Accumulator struct {
	count uint32
	// peaks[level] is the root of a full subtree of 2^level leaves if that bit of count is set.
	peaks [32]common.Hash
}

// MarshalBinary returns the number of leaves in 4 bytes, and the root of each full subtree, the smallest first.
func (a *Accumulator) MarshalBinary() ([]byte, error) {
	encoded := binary.BigEndian.AppendUint32(nil, a.count)
	for remaining := a.count; remaining != 0; remaining &= remaining - 1 {
		encoded = append(encoded, a.peaks[bits.TrailingZeros32(remaining)][:]...)
	}
	return encoded, nil
}

// UnmarshalBinary reads what MarshalBinary wrote.
func (a *Accumulator) UnmarshalBinary(encoded []byte) error {
	var count uint32
	countBytes, err := binary.Decode(encoded, binary.BigEndian, &count)
	if err != nil || len(encoded) != countBytes+bits.OnesCount32(count)*common.HashLength {
		return fmt.Errorf("an accumulator of %d leaves cannot have %d bytes", count, len(encoded))
	}
	*a = Accumulator{count: count}
	peaks := encoded[countBytes:]
	for remaining := count; remaining != 0; remaining &= remaining - 1 {
		a.peaks[bits.TrailingZeros32(remaining)] = common.Hash(peaks)
		peaks = peaks[common.HashLength:]
	}
	return nil
}

// HashChildren returns the inner node above left and right.
func HashChildren(left, right common.Hash) common.Hash {
	var buffer [2 * common.HashLength]byte
	copy(buffer[:], left[:])
	copy(buffer[common.HashLength:], right[:])
	return sha256fast.Sum256(buffer[:])
}

// Add appends one leaf.
func (a *Accumulator) Add(leaf common.Hash) {
	level := 0
	for ; a.count>>level&1 == 1; level++ {
		leaf = HashChildren(a.peaks[level], leaf)
	}
	a.peaks[level] = leaf
	a.count++
}

// Root returns the root of all leaves, or the zero hash if there are none.
func (a *Accumulator) Root() common.Hash {
	if a.count == 0 {
		return common.Hash{}
	}
	root := a.peaks[bits.TrailingZeros32(a.count)]
	for remaining := a.count & (a.count - 1); remaining != 0; remaining &= remaining - 1 {
		root = HashChildren(a.peaks[bits.TrailingZeros32(remaining)], root)
	}
	return root
}
