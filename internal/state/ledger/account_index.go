package ledger

import (
	"hash/maphash"

	"github.com/ethereum/go-ethereum/common"
)

// addressSeed is secret because senders choose the receiver addresses, and could otherwise make them
// collide. It affects no result: accounts are always enumerated in creation order.
var addressSeed = maphash.MakeSeed()

func hashAddress(address *common.Address) uint64 { return maphash.Bytes(addressSeed, address[:]) }

// accountIndex is a linear-probing hash table with a power of two of slots, never full. A slot is 0 if
// empty. Otherwise its bits under the mask are 1 + an account index, and the others are hash bits that
// spare most probes the read of an account.
type accountIndex struct {
	array[uint32]
}

func newAccountIndex(slotCount int, mode growthMode) accountIndex {
	return accountIndex{allocateArray[uint32](slotCount, mode)}
}

func (x *accountIndex) getMask() uint32 { return uint32(len(x.elements) - 1) }

// splitHash returns the first slot to probe, and the hash bits that the slot's value holds.
func splitHash(hash uint64, mask uint32) (slot, tag uint32) {
	return uint32(hash) & mask, uint32(hash>>32) &^ mask
}

// findSlot returns the first slot in the probe sequence of hash whose bits under the mask equal value.
func (x *accountIndex) findSlot(hash uint64, value uint32) *uint32 {
	mask := x.getMask()
	slot, _ := splitHash(hash, mask)
	for x.elements[slot]&mask != value {
		slot = (slot + 1) & mask
	}
	return &x.elements[slot]
}

func (x *accountIndex) insertAccount(hash uint64, index uint32) {
	_, tag := splitHash(hash, x.getMask())
	*x.findSlot(hash, 0) = tag | (index + 1)
}

// removeNewest removes the account that was inserted last. No other probe sequence passes through its
// slot, so it needs no tombstone.
func (x *accountIndex) removeNewest(hash uint64, index uint32) { *x.findSlot(hash, index+1) = 0 }
