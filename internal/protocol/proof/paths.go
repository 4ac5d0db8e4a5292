package proof

import (
	"errors"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// pathSource gives the leaves and the Merkle paths of one block.
type pathSource interface {
	getLeafCount() uint32
	getLeaf(index uint32) common.Hash
	hasPrefix(prefix chain.Prefix) bool
	buildPath(index, count uint32) []common.Hash
}

// suppliedPaths is a pathSource for one payment. Its hasPrefix checks each path against the signed root.
type suppliedPaths chain.PaymentPaths

// ListLeafCounts returns, in ascending order, the distinct payment counts of the prefixes that certificate signs.
func ListLeafCounts(certificate *chain.Certificate) (leafCounts []uint32) {
	for _, prefix := range certificate.ListPrefixes() {
		leafCounts = append(leafCounts, prefix.Position.Count)
	}
	slices.Sort(leafCounts)
	return slices.Compact(leafCounts)
}

// BuildFromPaths is Build with the paths for ListLeafCounts of certificate.
func BuildFromPaths(paths *chain.PaymentPaths, certificate *chain.Certificate) (*Preconfirmation, error) {
	p := (*suppliedPaths)(paths)
	if err := checkCoverage(certificate, p.Index); err != nil {
		return nil, err
	}
	return assemble(p, certificate, p.Index)
}

// BuildFinalityFromPaths is Cache.BuildFinality with the path for the payment count of seal.
func BuildFinalityFromPaths(
	paths *chain.PaymentPaths, seal *chain.Entry, signatures []chain.FinalitySignature,
) (*Finality, error) {
	p := (*suppliedPaths)(paths)
	if !p.hasPrefix(seal.Prefix()) {
		return nil, fmt.Errorf("%w: no path of index %d leads to the root of block %d",
			ErrNotCovered, p.Index, seal.Block)
	}
	return assembleFinality(p, seal, signatures, p.Index), nil
}

func (p *suppliedPaths) getLeafCount() (leafCount uint32) {
	for _, path := range p.Paths {
		leafCount = max(leafCount, path.LeafCount)
	}
	return leafCount
}

func (p *suppliedPaths) getLeaf(uint32) common.Hash { return p.Leaf }

func (p *suppliedPaths) hasPrefix(prefix chain.Prefix) bool {
	count := prefix.Position.Count
	if p.Index >= count {
		return false
	}
	root, isValid := foldPath(p.Leaf, p.Index, 0, count, p.buildPath(p.Index, count))
	return isValid && root == prefix.PaymentsRoot
}

func (p *suppliedPaths) buildPath(_, count uint32) []common.Hash {
	for _, path := range p.Paths {
		if path.LeafCount == count {
			return path.Siblings
		}
	}
	return []common.Hash{}
}

// UpperTree holds the nodes of a block's Merkle tree above its subtrees of chain.SubtreeLeafCount leaves, which take
// one byte per payment. It is immutable.
type UpperTree struct {
	leafCount uint32
	levels    [32][]common.Hash
}

// NewUpperTree returns the tree of block, whose batches need not be decoded. It does not retain block.
func NewUpperTree(block *chain.Block) (*UpperTree, error) {
	for _, entry := range block.Entries {
		if entry.Kind != chain.KindBatch {
			continue
		}
		if err := entry.ScanBody(); err != nil {
			return nil, err
		}
	}
	var payments tree
	payments.attachEntries(block.Entries)
	return &UpperTree{leafCount: block.SealEntry().Count, levels: payments.levels}, nil
}

// EstimateMemory returns the size of u in bytes.
func (u *UpperTree) EstimateMemory() int {
	const sliceHeaderBytes = 24
	byteCount := 0
	for _, nodes := range u.levels {
		byteCount += sliceHeaderBytes + common.HashLength*cap(nodes)
	}
	return byteCount
}

// LeafReader returns the leaves of a block from index first up to end.
type LeafReader func(first, end uint32) ([]common.Hash, error)

// BuildPaths returns the paths of the payment at index for each of leafCounts. It reads the leaves of one subtree for
// index, and of at most one for each count.
func (u *UpperTree) BuildPaths(index uint32, leafCounts []uint32, readLeaves LeafReader) (*chain.PaymentPaths, error) {
	if len(leafCounts) == 0 {
		return nil, errors.New("leafCounts is empty")
	}
	subtreeNumbers := []uint32{index / chain.SubtreeLeafCount}
	for _, count := range leafCounts {
		if count <= index || count > u.leafCount {
			return nil, fmt.Errorf("%w: leaf count is %d, expected %d to %d", ErrNotCovered, count, index+1, u.leafCount)
		}
		if count%chain.SubtreeLeafCount != 0 {
			subtreeNumbers = append(subtreeNumbers, count/chain.SubtreeLeafCount)
		}
	}
	slices.Sort(subtreeNumbers)
	payments := tree{levels: u.levels, sparse: sparseLeaves{bySubtree: map[uint32][]common.Hash{}}}
	for _, number := range slices.Compact(subtreeNumbers) {
		first := number * chain.SubtreeLeafCount
		leaves, err := readLeaves(first, min(first+chain.SubtreeLeafCount, u.leafCount))
		if err != nil {
			return nil, err
		}
		payments.sparse.bySubtree[number] = leaves
	}
	paths := &chain.PaymentPaths{Index: index, Leaf: payments.getLeaf(index)}
	for _, count := range leafCounts {
		siblings := payments.buildPath(index, count)
		paths.Paths = append(paths.Paths, chain.PrefixPath{LeafCount: count, Siblings: siblings})
	}
	return paths, nil
}
