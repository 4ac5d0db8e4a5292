package history

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/base/sha256fast"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// An intent ID has the items of a hash, so a pruned block cannot tell which of the two a lookup has found, or whose it
// is. Each intent ID therefore has a third item, its marker, in the same block. In place of the payment's index, the
// marker has a tag of the intent ID and the sender. A release that knows no markers never looks their keys up.

// getIntentMarkerKey depends only on the bits of the payment key, so every hash that finds an intent finds its marker.
func getIntentMarkerKey(intentID common.Hash) Key {
	return max(hasSuffixesKey+1, VoidKey|GetPaymentKey(intentID))
}

func computeSenderTag(intentID common.Hash, sender common.Address) uint32 {
	var input [common.HashLength + common.AddressLength]byte
	copy(input[copy(input[:], intentID[:]):], sender[:])
	hash := sha256fast.Sum256(input[:])
	return binary.BigEndian.Uint32(hash[:]) % (1 << slotIndexBits)
}

// newIntentMarker takes the packed slot of the payment.
func newIntentMarker(intentID common.Hash, sender common.Address, slot uint64) item {
	blockSlot := slot >> slotIndexBits << slotIndexBits
	return item{getIntentMarkerKey(intentID), blockSlot | uint64(computeSenderTag(intentID, sender))}
}

// IsForeignIntent reports whether the index shows that key has the bits of an intent ID in block, and that none of
// senders has signed it. It is false for a block that the index does not cover, or that has no markers.
func (x *Index) IsForeignIntent(key common.Hash, block uint64, senders []common.Address) (bool, error) {
	markers, _, err := x.Lookup(getIntentMarkerKey(key), chain.Slot{Block: block}, block, math.MaxInt)
	if err != nil || len(markers) == 0 {
		return false, err
	}
	isSender := func(sender common.Address) bool {
		return slices.Contains(markers, chain.Slot{Block: block, Index: computeSenderTag(key, sender)})
	}
	return !slices.ContainsFunc(senders, isSender), nil
}
