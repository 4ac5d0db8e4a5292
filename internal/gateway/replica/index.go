package replica

import (
	"maps"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/state/entrytree"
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
	slots slotTable
	voids map[paymentKey][]localVoid
}

func newPaymentIndex() paymentIndex {
	return paymentIndex{voids: map[paymentKey][]localVoid{}}
}

func (p *paymentIndex) add(tree *entrytree.Tree, applied []*chain.Entry) {
	for _, entry := range applied {
		payments := entry.Payments()
		p.slots.prefetchGroups(payments)
		for offset := range payments {
			p.slots.put(getKey(&payments[offset].Hash), chain.Slot{Block: entry.Block, Index: entry.FirstIndex + uint32(offset)})
		}
		if entry.Kind == chain.KindSeal {
			if mark, isMarked := chain.GetVoidMark(entry.Seal().Header); isMarked {
				p.addVoids(tree, entry, mark)
			}
		}
	}
}

// addVoids records the payments of the quorum chain at or after mark that the chain of seal lacks.
// They include solo batches, which a quorum epoch in the same block may have preconfirmed.
// If the chains diverge before the solo open, mark.Index can lie inside a batch.
func (p *paymentIndex) addVoids(tree *entrytree.Tree, seal *chain.Entry, mark chain.VoidMark) {
	best := tree.Best()
	for _, entry := range tree.GetPath(tree.FindCommonAncestor(seal, best).Sequence, best) {
		if entry.Block != mark.Block {
			continue
		}
		for index, payment := range chain.IteratePayments([]*chain.Entry{entry}) {
			key, void := getKey(&payment.Hash), localVoid{chain.Slot{Block: entry.Block, Index: index}, seal.Position()}
			if index >= mark.Index && !slices.Contains(p.voids[key], void) {
				p.voids[key] = append(p.voids[key], void)
			}
		}
	}
}

func (p *paymentIndex) expire(firstBlock, finalHeight uint64) {
	p.slots.expire(firstBlock, finalHeight)
	maps.DeleteFunc(p.voids, func(_ paymentKey, voids []localVoid) bool {
		return voids[len(voids)-1].seal.Block+displacedBlockCount < finalHeight
	})
}
