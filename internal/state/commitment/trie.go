package commitment

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/state/ledger"
)

const (
	// branchWidth is the number of children of a branch node, one for each nibble.
	branchWidth = 16
	nibbleBits  = 4
	// trieLevelCount covers every index of a block, which has 32 bits.
	trieLevelCount = 32 / nibbleBits
	// maxPendingNodeBytes keeps the encoded nodes that wait for their hashes in the L1 cache.
	maxPendingNodeBytes = 16 << 10
)

// trieState is all that the root of an index trie still depends on. An index trie is the Patricia trie that
// maps the RLP of each index below Count to a value.
//
// Subtree j of level h holds the indexes from j*16^h up to (j+1)*16^h. Unless j is 0, their keys have one length,
// differ only in the last h nibbles, and share the others with no other key. So a complete subtree is a full
// 16-ary tree whose hash never changes, and 16 of them make subtree j/16 of level h+1, unless that would be subtree 0.
type trieState struct {
	Count uint32
	// Levels[h] holds the hashes of the complete subtrees of level h that are not part of a larger one: those
	// from 1 to 15, and then those after the last multiple of 16. Level 0 holds leaves with an empty path.
	Levels [trieLevelCount][]common.Hash
	// First and Last are the values of index 0 and of index Count-1. Only their leaves can have a path.
	First, Last []byte
}

// countLevelHashes returns the length of Levels[level].
func (s *trieState) countLevelHashes(level int) int {
	completeCount := int(s.Count >> (nibbleBits * level))
	if completeCount < branchWidth {
		return max(completeCount-1, 0)
	}
	return branchWidth - 1 + completeCount%branchWidth
}

func (s *trieState) clone() trieState {
	clone := trieState{Count: s.Count, First: slices.Clone(s.First), Last: slices.Clone(s.Last)}
	for level := range s.Levels {
		clone.Levels[level] = slices.Clone(s.Levels[level])
	}
	return clone
}

// trieBuilder computes the root of the index trie of a block's payments. It hashes the nodes of a level together,
// which chain.ComputeKeccaks does several at a time.
type trieBuilder struct {
	trieState
	appendValue func([]byte, *chain.Payment) []byte
	// pending holds the encoded nodes that wait for their hashes. They are parts of buffer.
	pending [][]byte
	buffer  []byte
}

func appendTransaction(buffer []byte, payment *chain.Payment) []byte {
	return append(buffer, payment.Raw...)
}

// emptyBloomAndLogs is the RLP of the last two fields of a receipt without logs.
var emptyBloomAndLogs = append(chain.MustEncodeRLP(types.Bloom{}), rlp.EmptyList...)

func appendReceipt(buffer []byte, payment *chain.Payment) []byte {
	if payment.Type() != types.LegacyTxType {
		buffer = append(buffer, payment.Type())
	}
	buffer = chain.AppendListHeader(buffer, 1+rlp.IntSize(payment.CumulativeGasUsed)+len(emptyBloomAndLogs))
	buffer = rlp.AppendUint64(buffer, types.ReceiptStatusSuccessful)
	buffer = rlp.AppendUint64(buffer, payment.CumulativeGasUsed)
	return append(buffer, emptyBloomAndLogs...)
}

func (b *trieBuilder) addEntry(batch *chain.Entry, _ []ledger.Change) {
	payments := batch.Payments()
	for index := range payments {
		b.Last = b.appendValue(b.Last[:0], &payments[index])
		if b.Count++; b.Count == 1 {
			b.First = slices.Clone(b.Last)
		} else {
			b.queueNode(0, appendShortNode(b.buffer, emptyLeafPath, b.Last))
		}
	}
	b.hashPending(0)
	for level := 0; len(b.Levels[level]) >= 2*branchWidth-1; level++ {
		children := b.Levels[level][branchWidth-1:]
		for ; len(children) >= branchWidth; children = children[branchWidth:] {
			b.queueNode(level+1, appendBranchNode(b.buffer, (*[branchWidth]common.Hash)(children)))
		}
		b.hashPending(level + 1)
		b.Levels[level] = append(b.Levels[level][:branchWidth-1], children...)
	}
}

// queueNode takes extended, which is buffer followed by the next node of level.
func (b *trieBuilder) queueNode(level int, extended []byte) {
	b.pending, b.buffer = append(b.pending, extended[len(b.buffer):]), extended
	if len(b.buffer) >= maxPendingNodeBytes && len(b.pending)%chain.KeccakWayCount == 0 {
		b.hashPending(level)
	}
}

func (b *trieBuilder) hashPending(level int) {
	hashedCount := len(b.Levels[level])
	b.Levels[level] = append(b.Levels[level], make([]common.Hash, len(b.pending))...)
	chain.ComputeKeccaks(b.pending, b.Levels[level][hashedCount:])
	b.pending, b.buffer = b.pending[:0], b.buffer[:0]
}
