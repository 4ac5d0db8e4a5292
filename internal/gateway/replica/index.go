package replica

import (
	"maps"
	"slices"
	"sort"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/state/entrytree"
)

// displacedBlockCount is the number of final blocks for which a reverted payment is remembered. By
// then the producers have sequenced it again or written a notice.
const displacedBlockCount = 64

// maxCachedBlockCount bounds the cache of a quiet chain.
const maxCachedBlockCount = 1 << 16

// paymentKey is the first half of a payment hash. A collision would take about 2^64 signed payments.
type paymentKey [16]byte

func getKey(hash *common.Hash) paymentKey { return paymentKey(hash[:len(paymentKey{})]) }

// localVoid is a slot that a void mark cancelled, as worked out from the entries that this node held.
type localVoid struct {
	slot chain.Slot
	// seal carries the mark.
	seal chain.Position
}

// paymentIndex locates the payments of the window and of the tail.
type paymentIndex struct {
	slots slotTable
	voids map[paymentKey][]localVoid
}

func newPaymentIndex() paymentIndex {
	return paymentIndex{voids: map[paymentKey][]localVoid{}}
}

func (p *paymentIndex) add(tree *entrytree.Tree, applied []*chain.Entry) {
	// A long solo chain has a mark in every block, so the path is found once for all of them.
	var displaced []*chain.Entry
	hasDisplaced := false
	for _, entry := range applied {
		p.slots.add(entry)
		if entry.Kind == chain.KindSeal {
			if mark, isMarked := chain.GetVoidMark(entry.Seal().Header); isMarked {
				if !hasDisplaced {
					displaced, hasDisplaced = listDisplacedEntries(tree, applied[len(applied)-1]), true
				}
				p.addVoids(displaced, tree.GetBlockEntries(entry), mark)
			}
		}
	}
}

// listDisplacedEntries returns the entries of the quorum chain that conflict with the chain of tip.
func listDisplacedEntries(tree *entrytree.Tree, tip *chain.Entry) []*chain.Entry {
	fork := tree.FindCommonAncestor(tip, tree.Best())
	if fork == tip {
		return nil
	}
	return tree.GetPath(fork.Sequence, tree.Best())
}

// addVoids records the payments of displaced at or after mark, unless sealed, the block of mark, has their outcome.
// They include solo batches, which a quorum epoch in the same block may have preconfirmed.
// If the chains diverge before the solo open, mark.Index can lie inside a batch.
func (p *paymentIndex) addVoids(displaced, sealed []*chain.Entry, mark chain.VoidMark) {
	seal := sealed[len(sealed)-1]
	first := sort.Search(len(displaced), func(index int) bool { return displaced[index].Block >= mark.Block })
	for _, entry := range displaced[first:] {
		if entry.Block != mark.Block {
			break
		}
		for index, payment := range chain.IteratePayments([]*chain.Entry{entry}) {
			key, void := getKey(&payment.Hash), localVoid{chain.Slot{Block: entry.Block, Index: index}, seal.Position()}
			isVoid := index >= mark.Index && !payment.HasSameOutcome(chain.FindPayment(sealed, void.slot))
			if isVoid && !slices.Contains(p.voids[key], void) {
				p.voids[key] = append(p.voids[key], void)
			}
		}
	}
}

func (p *paymentIndex) expire(finalHeight uint64) {
	p.slots.expireDisplaced(finalHeight)
	maps.DeleteFunc(p.voids, func(_ paymentKey, voids []localVoid) bool {
		return voids[len(voids)-1].seal.Block+displacedBlockCount < finalHeight
	})
}
