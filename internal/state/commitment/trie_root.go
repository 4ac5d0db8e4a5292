package commitment

import (
	"bytes"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// A signed transaction has at least 30 bytes, so every node has more than 32, and its parent holds its hash.

// The flags in the first nibble of a path in hex-prefix encoding.
const (
	extensionFlags byte = 0
	oddLengthFlag  byte = 1
	leafFlags      byte = 2
)

var emptyLeafPath = encodePath(nil, leafFlags)

// encodePath returns the hex-prefix encoding of nibbles.
func encodePath(nibbles []byte, flags byte) []byte {
	encoded := []byte{flags << nibbleBits}
	if len(nibbles)%2 == 1 {
		encoded[0], nibbles = (flags|oddLengthFlag)<<nibbleBits|nibbles[0], nibbles[1:]
	}
	for pair := range slices.Chunk(nibbles, 2) {
		encoded = append(encoded, pair[0]<<nibbleBits|pair[1])
	}
	return encoded
}

// appendString appends the RLP of value.
func appendString(buffer, value []byte) []byte {
	if rlp.BytesSize(value) > 1 || len(value) == 0 {
		// The header of a string differs from that of a list only in its first byte.
		headerIndex := len(buffer)
		buffer = chain.AppendListHeader(buffer, len(value))
		buffer[headerIndex] -= rlp.EmptyList[0] - rlp.EmptyString[0]
	}
	return append(buffer, value...)
}

// appendShortNode appends a leaf or an extension node.
func appendShortNode(buffer, encodedPath, value []byte) []byte {
	buffer = chain.AppendListHeader(buffer, int(rlp.BytesSize(encodedPath)+rlp.BytesSize(value)))
	return appendString(appendString(buffer, encodedPath), value)
}

// appendBranchNode appends a branch node without a value. The zero hash stands for no child.
func appendBranchNode(buffer []byte, children *[branchWidth]common.Hash) []byte {
	var references [branchWidth + 1][]byte
	contentBytes := len(references)
	for nibble := range children {
		if children[nibble] != (common.Hash{}) {
			references[nibble], contentBytes = children[nibble][:], contentBytes+common.HashLength
		}
	}
	buffer = chain.AppendListHeader(buffer, contentBytes)
	for _, reference := range references {
		buffer = append(append(buffer, rlp.EmptyString[0]+byte(len(reference))), reference...)
	}
	return buffer
}

// subtree is a part of a trie with the nibbles that lead to it. It has a value if it is a leaf that may have a path, and else a hash.
type subtree struct {
	path  []byte
	hash  common.Hash
	value []byte
}

// computeSubtreePath returns the nibbles that the keys in subtree number of level share.
func computeSubtreePath(level int, number uint32) (path []byte) {
	for _, keyByte := range rlp.AppendUint64(nil, uint64(number)<<(nibbleBits*level)) {
		path = append(path, keyByte>>nibbleBits, keyByte%branchWidth)
	}
	return path[:len(path)-level]
}

// computeRoot returns the root hash. It hashes about 20 nodes at most.
func (s *trieState) computeRoot() common.Hash {
	if s.Count == 0 {
		return types.EmptyRootHash
	}
	subtrees := []subtree{{path: computeSubtreePath(0, 0), value: s.First}}
	for level, hashes := range s.Levels {
		for index, hash := range hashes {
			number := uint32(index + 1)
			if number >= branchWidth {
				number = s.Count>>(nibbleBits*level) - uint32(len(hashes)-index)
			}
			next := subtree{path: computeSubtreePath(level, number), hash: hash}
			if level == 0 && number == s.Count-1 {
				next.value = s.Last
			}
			subtrees = append(subtrees, next)
		}
	}
	slices.SortFunc(subtrees, func(a, b subtree) int { return bytes.Compare(a.path, b.path) })
	return hashSubtrees(subtrees, 0)
}

// hashSubtrees returns the hash of the node at depth above subtrees, which are sorted and share that many nibbles.
func hashSubtrees(subtrees []subtree, depth int) common.Hash {
	first, last := &subtrees[0], &subtrees[len(subtrees)-1]
	if len(subtrees) == 1 && first.value != nil {
		return chain.ComputeKeccak(appendShortNode(nil, encodePath(first.path[depth:], leafFlags), first.value))
	}
	sharedCount := depth
	for sharedCount < len(first.path) && first.path[sharedCount] == last.path[sharedCount] {
		sharedCount++
	}
	if sharedCount > depth {
		child := hashSubtrees(subtrees, sharedCount)
		return chain.ComputeKeccak(appendShortNode(nil, encodePath(first.path[depth:sharedCount], extensionFlags), child[:]))
	}
	if len(subtrees) == 1 {
		return first.hash
	}
	var children [branchWidth]common.Hash
	for len(subtrees) > 0 {
		nibble, count := subtrees[0].path[depth], 1
		for count < len(subtrees) && subtrees[count].path[depth] == nibble {
			count++
		}
		children[nibble], subtrees = hashSubtrees(subtrees[:count], depth+1), subtrees[count:]
	}
	return chain.ComputeKeccak(appendBranchNode(nil, &children))
}
