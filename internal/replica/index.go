package replica

import (
	"maps"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/chain"
	"github.com/zamora-pay/zanzibar/internal/entrytree"
)

// displacedBlockCount is the number of final blocks for which a reverted payment is remembered. By
// then the producers have sequenced it again or written a notice.
const displacedBlockCount = 64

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
	slots map[paymentKey]chain.Slot
	// displaced maps a reverted payment to the final height at the time.
	displaced map[paymentKey]uint64
	voids     map[paymentKey][]localVoid
}

func newPaymentIndex() paymentIndex {
	return paymentIndex{slots: map[paymentKey]chain.Slot{}, displaced: map[paymentKey]uint64{}, voids: map[paymentKey][]localVoid{}}
}

func (p *paymentIndex) add(tree *entrytree.Tree, applied []*chain.Entry) {
	for _, entry := range applied {
		payments := entry.Payments()
		for offset := range payments {
			p.slots[getKey(&payments[offset].Hash)] = chain.Slot{Block: entry.Block, Index: entry.FirstIndex + uint32(offset)}
		}
		if entry.Kind == chain.KindSeal {
			if mark, isMarked := chain.GetVoidMark(entry.Seal().Header); isMarked {
				p.addVoids(tree, entry, mark)
			}
		}
	}
}

// addVoids records the payments that a quorum leader sequenced at or after mark, and that the chain of seal lacks.
func (p *paymentIndex) addVoids(tree *entrytree.Tree, seal *chain.Entry, mark chain.VoidMark) {
	best := tree.Best()
	for _, entry := range tree.GetPath(tree.FindCommonAncestor(seal, best).Sequence, best) {
		if entry.Solo || entry.Block != mark.Block || entry.FirstIndex < mark.Index {
			continue
		}
		for index, payment := range chain.IteratePayments([]*chain.Entry{entry}) {
			key, void := getKey(&payment.Hash), localVoid{chain.Slot{Block: entry.Block, Index: index}, seal.Position()}
			if !slices.Contains(p.voids[key], void) {
				p.voids[key] = append(p.voids[key], void)
			}
		}
	}
}

func (p *paymentIndex) remove(reverted []*chain.Entry, finalHeight uint64) {
	for _, payment := range chain.IteratePayments(reverted) {
		delete(p.slots, getKey(&payment.Hash))
		p.displaced[getKey(&payment.Hash)] = finalHeight
	}
}

func (p *paymentIndex) evict(block *chain.Block) {
	for _, payment := range block.Payments() {
		key := getKey(&payment.Hash)
		delete(p.slots, key)
		if len(p.displaced) > 0 {
			delete(p.displaced, key)
		}
	}
}

func (p *paymentIndex) expire(finalHeight uint64) {
	maps.DeleteFunc(p.displaced, func(_ paymentKey, height uint64) bool { return height+displacedBlockCount < finalHeight })
	maps.DeleteFunc(p.voids, func(_ paymentKey, voids []localVoid) bool {
		return voids[len(voids)-1].seal.Block+displacedBlockCount < finalHeight
	})
}
