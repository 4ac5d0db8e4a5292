package chain

import (
	"sync"
	"unsafe"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/base/sha256fast"
)

const (
	subtreeLevel = 6
	// SubtreeLeafCount is the number of leaves under each of Entry.GetSubtreeRoots.
	SubtreeLeafCount = 1 << subtreeLevel
	// leafGroupCount is the number of leaves that are hashed together. Their nodes fit in the L1 cache.
	leafGroupCount = 512
	// Up to maxLeafTaskCount goroutines hash the transfers of a group's payments, each at least minTransfersPerTask.
	// One would hash only about 1.5 million a second.
	maxLeafTaskCount    = 4
	minTransfersPerTask = 512
)

// levelBuffers holds two levels of the tree. Element 0 of each is kept free for the peak that precedes the nodes.
type levelBuffers [2][1 + leafGroupCount]common.Hash

var levelBufferPool = sync.Pool{New: func() any { return new(levelBuffers) }}

// HashPairs sets parents[i] to HashChildren(children[2*i], children[2*i+1]), several at a time. It ignores an odd last
// child. The slices must not overlap.
func HashPairs(parents, children []common.Hash) {
	pairCount := len(children) / 2
	if pairCount > 0 {
		sha256fast.HashPairs(convertToArrays(parents[:pairCount]), convertToArrays(children[:2*pairCount]))
	}
}

func convertToArrays(hashes []common.Hash) [][common.HashLength]byte {
	return unsafe.Slice((*[common.HashLength]byte)(&hashes[0]), len(hashes))
}

// AddPayments is Add for the leaf of each payment. It returns the roots of the aligned subtrees of SubtreeLeafCount
// leaves that the payments complete, concatenated.
func (a *Accumulator) AddPayments(payments []Payment) (subtreeRoots []byte) {
	return a.addLeaves(len(payments), func(leaves []common.Hash, first int) {
		computeLeaves(leaves, payments[first:][:len(leaves)])
	})
}

// addHashes is AddPayments for the hashes of payments without Effects.
func (a *Accumulator) addHashes(hashes []common.Hash) (subtreeRoots []byte) {
	return a.addLeaves(len(hashes), func(leaves []common.Hash, first int) { copy(leaves, hashes[first:]) })
}

// AddBatch is AddPayments for those of batch. It decodes them only if one has Effects.
func (a *Accumulator) AddBatch(batch *Entry) {
	if batch.hasPayments.Load() || len(batch.Records().effectRows) > 0 {
		a.AddPayments(batch.Payments())
	} else {
		a.addHashes(batch.Records().Hashes())
	}
}

// addLeaves adds leafCount leaves in groups. fillGroup sets those from the index first on.
func (a *Accumulator) addLeaves(leafCount int, fillGroup func(leaves []common.Hash, first int)) (subtreeRoots []byte) {
	buffers := levelBufferPool.Get().(*levelBuffers)
	defer levelBufferPool.Put(buffers)
	for first := 0; first < leafCount; {
		count := min(leafCount-first, leafGroupCount-int(a.count%leafGroupCount))
		fillGroup(buffers[0][1:][:count], first)
		subtreeRoots = a.addLeafGroup(buffers, count, subtreeRoots)
		first += count
	}
	return subtreeRoots
}

// computeLeaves sets the first of leaves to those of payments.
func computeLeaves(leaves []common.Hash, payments []Payment) {
	transferCount := 0
	for index := range payments {
		if recorded := payments[index].Effects; recorded != nil {
			transferCount += len(recorded.Transfers)
		}
	}
	taskCount := min(transferCount/minTransfersPerTask, maxLeafTaskCount)
	if taskCount <= 1 {
		for index := range payments {
			leaves[index] = payments[index].ComputeLeaf()
		}
		return
	}
	var tasks sync.WaitGroup
	for task := range taskCount {
		tasks.Go(func() {
			for index := len(payments) * task / taskCount; index < len(payments)*(task+1)/taskCount; index++ {
				leaves[index] = payments[index].ComputeLeaf()
			}
		})
	}
	tasks.Wait()
}

// addLeafGroup adds the first leafCount leaves of buffers[0], and appends to subtreeRoots as AddPayments describes.
func (a *Accumulator) addLeafGroup(buffers *levelBuffers, leafCount int, subtreeRoots []byte) []byte {
	for level, nodeCount := 0, leafCount; nodeCount > 0; level++ {
		current, next := &buffers[level%2], &buffers[(level+1)%2]
		nodes := current[1 : 1+nodeCount]
		if level == subtreeLevel {
			for index := range nodes {
				subtreeRoots = append(subtreeRoots, nodes[index][:]...)
			}
		}
		if a.count>>level&1 == 1 {
			current[0] = a.peaks[level]
			nodes = current[:1+nodeCount]
		}
		if len(nodes)%2 == 1 {
			a.peaks[level] = nodes[len(nodes)-1]
		}
		HashPairs(next[1:], nodes)
		nodeCount = len(nodes) / 2
	}
	a.count += uint32(leafCount)
	return subtreeRoots
}

// countSubtreeRoots returns the number of subtrees of SubtreeLeafCount leaves that the entry completes.
func (h *EntryHeader) countSubtreeRoots() int {
	return int(h.Count/SubtreeLeafCount - h.FirstIndex/SubtreeLeafCount)
}

// BoundSubtreeRootBytes returns the most bytes that the subtree roots of paymentCount payments add to a batch.
func BoundSubtreeRootBytes(paymentCount int) int {
	return (paymentCount/SubtreeLeafCount + 1) * common.HashLength
}

// GetSubtreeRoots returns the roots of the aligned subtrees of SubtreeLeafCount leaves that a batch completes, which
// have the numbers from FirstIndex/SubtreeLeafCount to below Count/SubtreeLeafCount. It returns nil for a batch that
// does not record them. The result is a part of Encoded.
func (e *Entry) GetSubtreeRoots() []common.Hash {
	body, err := e.getBody()
	if err != nil || len(body.subtreeRoots) == 0 {
		return nil
	}
	return unsafe.Slice((*common.Hash)(body.subtreeRoots), e.countSubtreeRoots())
}
