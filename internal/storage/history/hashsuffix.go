package history

import (
	"encoding/binary"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// A payer can construct two payments with one payment key, and a pruned block cannot tell them apart. So each payment has a second
// item, with 62 other bits of its hash. Both kinds of key below have the kind of VoidKey.

// hasSuffixesKey has one slot in each block whose payments have suffix items. Earlier releases wrote none.
const hasSuffixesKey = VoidKey + 1

func getSuffixKey(hash common.Hash) Key {
	return max(hasSuffixesKey+1, VoidKey|Key(binary.BigEndian.Uint64(hash[common.HashLength-8:])))
}

// ExcludesPayment reports whether the index shows that the payment at slot has another hash. It is false for a block
// that the index does not cover, or that has no suffix items.
func (x *Index) ExcludesPayment(hash common.Hash, slot chain.Slot) (bool, error) {
	isExcluded, err := x.searchSuffix(hash, slot)
	return isExcluded, x.handleLookupError(err)
}

// searchSuffix reads both items from one run, because the run that replaces it may be of the other sort.
func (x *Index) searchSuffix(hash common.Hash, slot chain.Slot) (bool, error) {
	x.mu.RLock()
	defer x.mu.RUnlock()
	for _, current := range x.mu.runs {
		if !current.blocks.Contains(slot.Block) {
			continue
		}
		isMatch, err := current.contains(item{getSuffixKey(hash), packSlot(slot)})
		if isMatch || err != nil {
			return false, err
		}
		return current.contains(item{hasSuffixesKey, packSlot(chain.Slot{Block: slot.Block})})
	}
	return false, nil
}
