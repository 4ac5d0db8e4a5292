package chain

import (
	"crypto/sha256"
	"io"
	"math/bits"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/rlp"
)

// Accumulator is an append-only Merkle tree over the payment hashes of one block, shaped as in
// RFC 9162: the left subtree of a node holds the largest power of two of its leaves. A leaf is the
// payment hash itself. A signed root always comes with its leaf count, which fixes the depth of
// every leaf, so an inner node cannot pass as a leaf. The zero value is the empty tree.
type Accumulator struct {
	count uint32
	// peaks[level] is the root of a full subtree of 2^level leaves if that bit of count is set.
	peaks [32]common.Hash
}

// encodedAccumulator is the RLP form of an Accumulator.
type encodedAccumulator struct {
	Count uint32
	Peaks [32]common.Hash
}

// EncodeRLP implements rlp.Encoder.
func (a *Accumulator) EncodeRLP(writer io.Writer) error {
	return rlp.Encode(writer, &encodedAccumulator{a.count, a.peaks})
}

// DecodeRLP implements rlp.Decoder.
func (a *Accumulator) DecodeRLP(stream *rlp.Stream) error {
	var decoded encodedAccumulator
	err := stream.Decode(&decoded)
	a.count, a.peaks = decoded.Count, decoded.Peaks
	return err
}

// HashChildren returns the inner node above left and right.
func HashChildren(left, right common.Hash) common.Hash {
	var buffer [2 * common.HashLength]byte
	copy(buffer[:], left[:])
	copy(buffer[common.HashLength:], right[:])
	return sha256.Sum256(buffer[:])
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
