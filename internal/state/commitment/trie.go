package commitment

import (
	"slices"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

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
	// maxLeafTaskCount goroutines hash the leaves of one batch, each at least minLeavesPerTask. One would hash only
	// about 800,000 receipts per second.
	maxLeafTaskCount = 4
	minLeavesPerTask = 768
	// effectsWorkFactor is what the logs and the bloom of a receipt multiply the work of its record by.
	effectsWorkFactor = 3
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
	// Bloom is the union of the blooms of the values that are receipts.
	Bloom types.Bloom `rlp:"optional"`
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
	clone := trieState{Count: s.Count, First: slices.Clone(s.First), Last: slices.Clone(s.Last), Bloom: s.Bloom}
	for level := range s.Levels {
		clone.Levels[level] = slices.Clone(s.Levels[level])
	}
	return clone
}

// trieBuilder computes the root of the index trie of a block's payments. It hashes the nodes of a level together,
// which chain.ComputeKeccaks does several at a time.
type trieBuilder struct {
	trieState
	appendValue func(*chain.ReceiptEncoder, []byte, *chain.Payment) []byte
	// isParallel permits goroutines, which end before addEntry returns.
	isParallel bool
	hashers    [maxLeafTaskCount]nodeHasher
}

func appendTransaction(_ *chain.ReceiptEncoder, buffer []byte, payment *chain.Payment) []byte {
	return append(buffer, payment.Raw...)
}

func (b *trieBuilder) addEntry(batch *chain.Entry, _ []ledger.Change) {
	rowCount, firstLeafRow, first := batch.CountRows(), 0, &b.hashers[0]
	if rowCount == 0 {
		return
	}
	if b.Count == 0 {
		b.First = b.appendValue(&first.receipts, nil, first.peeker.Peek(batch, 0))
		firstLeafRow = 1
	}
	b.Last = b.appendValue(&first.receipts, b.Last[:0], first.peeker.Peek(batch, rowCount-1))
	b.Count += uint32(rowCount)
	b.hashLeaves(batch, firstLeafRow, b.extendLevel(0, rowCount-firstLeafRow))
	for task := range b.hashers {
		b.hashers[task].receipts.MoveBloom(&b.Bloom)
	}
	for level := 0; len(b.Levels[level]) >= 2*branchWidth-1; level++ {
		children := b.Levels[level][branchWidth-1:]
		parents := b.extendLevel(level+1, len(children)/branchWidth)
		b.hashers[0].hashNodes(parents, func(buffer []byte, index int) []byte {
			return appendBranchNode(buffer, (*[branchWidth]common.Hash)(children[index*branchWidth:]))
		})
		b.Levels[level] = append(b.Levels[level][:branchWidth-1], children[len(parents)*branchWidth:]...)
	}
}

// extendLevel appends count hashes to a level, and returns them.
func (b *trieBuilder) extendLevel(level, count int) []common.Hash {
	b.Levels[level] = append(b.Levels[level], make([]common.Hash, count)...)
	return b.Levels[level][len(b.Levels[level])-count:]
}

// estimateLeafWork returns the work of hashing the leaves of batch, in plain transfers.
func estimateLeafWork(batch *chain.Entry) int {
	work := batch.EstimateWork()
	return work + (effectsWorkFactor-1)*work*len(batch.Records().ListEffectRows())/batch.CountRows()
}

// hashLeaves sets hashes to those of the leaves of the rows of batch from firstRow on.
func (b *trieBuilder) hashLeaves(batch *chain.Entry, firstRow int, hashes []common.Hash) {
	taskCount := 1
	if b.isParallel {
		taskCount = min(max(estimateLeafWork(batch)/minLeavesPerTask, 1), maxLeafTaskCount)
	}
	runTask := func(task int) {
		hasher, first, end := &b.hashers[task], len(hashes)*task/taskCount, len(hashes)*(task+1)/taskCount
		value := hasher.value
		hasher.hashNodes(hashes[first:end], func(buffer []byte, index int) []byte {
			value = b.appendValue(&hasher.receipts, value[:0], hasher.peeker.Peek(batch, firstRow+first+index))
			return appendShortNode(buffer, emptyLeafPath, value)
		})
		hasher.value = value
	}
	var tasks sync.WaitGroup
	for task := 1; task < taskCount; task++ {
		tasks.Go(func() { runTask(task) })
	}
	runTask(0)
	tasks.Wait()
}

// nodeHasher is the scratch memory of one goroutine.
type nodeHasher struct {
	// nodes holds the encoded nodes that wait for their hashes. They are parts of buffer.
	nodes         [][]byte
	buffer, value []byte
	receipts      chain.ReceiptEncoder
	peeker        chain.PaymentPeeker
}

// hashNodes sets each of hashes to the hash of the node that appendNode encodes for its index.
func (h *nodeHasher) hashNodes(hashes []common.Hash, appendNode func(buffer []byte, index int) []byte) {
	nodes, buffer := h.nodes, h.buffer
	for index := range hashes {
		start := len(buffer)
		buffer = appendNode(buffer, index)
		nodes = append(nodes, buffer[start:])
		isFull := len(buffer) >= maxPendingNodeBytes && len(nodes)%chain.KeccakWayCount == 0
		if isFull || index == len(hashes)-1 {
			chain.ComputeKeccaks(nodes, hashes[index+1-len(nodes):])
			nodes, buffer = nodes[:0], buffer[:0]
		}
	}
	h.nodes, h.buffer = nodes, buffer
}
