package chain

import "github.com/ethereum/go-ethereum/common"

// PaymentPaths is all that the proofs of one payment need of its block.
type PaymentPaths struct {
	Index uint32
	Leaf  common.Hash
	Paths []PrefixPath
}

// PrefixPath leads from a leaf to the root of the first LeafCount leaves of its block.
type PrefixPath struct {
	LeafCount uint32
	Siblings  []common.Hash
}
