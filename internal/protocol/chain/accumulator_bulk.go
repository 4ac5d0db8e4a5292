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
	// Up to maxLeafTaskCount goroutines hash the leaves of one batch, each at least minLeafWorkPerTask. A payment with
	// Effects and each of its transfers count as one, and take about 0.7 µs.
	maxLeafTaskCount   = 4
	minLeafWorkPerTask = 512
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
	return a.addLeaves(computeLeaves(payments))
}

// AddBatch is AddPayments for those of batch. It decodes them only if one has Effects.
func (a *Accumulator) AddBatch(batch *Entry) {
	if batch.hasPayments.Load() || len(batch.Records().effectRows) > 0 {
		a.AddPayments(batch.Payments())
	} else {
		a.addLeaves(batch.Records().Hashes())
	}
}

// addLeaves is AddPayments for the leaves. That of a payment without Effects is its hash.
func (a *Accumulator) addLeaves(leaves []common.Hash) (subtreeRoots []byte) {
	buffers := levelBufferPool.Get().(*levelBuffers)
	defer levelBufferPool.Put(buffers)
	for len(leaves) > 0 {
		count := copy(buffers[0][1:][:leafGroupCount-a.count%leafGroupCount], leaves)
		subtreeRoots = a.addLeafGroup(buffers, count, subtreeRoots)
		leaves = leaves[count:]
	}
	return subtreeRoots
}

func computeLeaves(payments []Payment) []common.Hash {
	work := 0
	for index := range payments {
		if recorded := payments[index].Effects; recorded != nil {
			work += 1 + len(recorded.Transfers)
		}
	}
	leaves, taskCount := make([]common.Hash, len(payments)), min(max(work/minLeafWorkPerTask, 1), maxLeafTaskCount)
	runTask := func(task int) {
		for index := len(payments) * task / taskCount; index < len(payments)*(task+1)/taskCount; index++ {
			leaves[index] = payments[index].ComputeLeaf()
		}
	}
	var tasks sync.WaitGroup
	for task := 1; task < taskCount; task++ {
		tasks.Go(func() { runTask(task) })
	}
	runTask(0)
	tasks.Wait()
	return leaves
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
