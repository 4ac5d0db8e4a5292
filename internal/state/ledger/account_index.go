package ledger

import (
	"hash/maphash"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/common"
)

// addressSeed is secret because senders choose the receiver addresses, and could otherwise make them
// collide. It affects no result: accounts are always enumerated in creation order.
var addressSeed = maphash.MakeSeed()

func hashAddress(address *common.Address) uint64 { return maphash.Bytes(addressSeed, address[:]) }

// isSameAddress is ==, without the call of the runtime that the compiler emits for 20 bytes.
func isSameAddress(first, second *common.Address) bool {
	return *(*[16]byte)(first[:]) == *(*[16]byte)(second[:]) && *(*[4]byte)(first[16:]) == *(*[4]byte)(second[16:])
}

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

// insertAccount uses an atomic store if isShared is set, and so does removeNewest.
func (x *accountIndex) insertAccount(hash uint64, index uint32, isShared bool) {
	_, tag := splitHash(hash, x.getMask())
	storeWord(x.findSlot(hash, 0), tag|(index+1), isShared)
}

// removeNewest removes the account that was inserted last. No other probe sequence passes through its
// slot, so it needs no tombstone.
func (x *accountIndex) removeNewest(hash uint64, index uint32, isShared bool) {
	storeWord(x.findSlot(hash, index+1), 0, isShared)
}

func storeWord(word *uint32, value uint32, isShared bool) {
	if isShared {
		atomic.StoreUint32(word, value)
	} else {
		*word = value
	}
}

// findCandidate returns the first account in the probe sequence of hash that has its hash bits, or 0.
func (x *accountIndex) findCandidate(hash uint64) uint32 {
	mask := x.getMask()
	for slot, tag := splitHash(hash, mask); x.elements[slot] != 0; slot = (slot + 1) & mask {
		if value := x.elements[slot]; value&^mask == tag {
			return value&mask - 1
		}
	}
	return 0
}
