package history

import (
	"encoding/binary"
	"iter"
	"math/bits"
	"slices"
	"sync"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/base/sha256fast"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// Key is a short index key: a kind in the top two bits, and 62 bits of a hash. Different values can
// share a key, so the caller checks a match against the block.
type Key uint64

const (
	paymentKind Key = iota << 62
	addressKind
	blockKind
	// VoidKey has the void marks as its slots. No other value shares it.
	VoidKey
)

// GetPaymentKey returns the key whose slot holds the payment with hash, or with that intent ID.
func GetPaymentKey(hash common.Hash) Key {
	return paymentKind | Key(binary.BigEndian.Uint64(hash[:])>>2)
}

// GetBlockKey returns the key whose slot is in the block with hash.
func GetBlockKey(hash common.Hash) Key { return blockKind | Key(binary.BigEndian.Uint64(hash[:])>>2) }

// GetAddressKey returns the key whose slots hold the payments from or to address. It hashes the address
// because a payer can choose any receiver, such as many with one prefix.
func GetAddressKey(address common.Address) Key {
	hash := sha256fast.Sum256(address[:])
	return addressKind | Key(binary.BigEndian.Uint64(hash[:])>>2)
}

// addressKeyCache is a direct-mapped cache of GetAddressKey, which spares the hash for busy addresses.
type addressKeyCache [1 << 12]struct {
	address common.Address
	// key is 0 in an empty slot, which is no key of addressKind.
	key Key
}

func (c *addressKeyCache) getKey(address *common.Address) Key {
	cached := &c[int(binary.BigEndian.Uint16(address[common.AddressLength-2:]))%len(c)]
	// The compiler would call a function to compare 20 bytes.
	isCached := [16]byte(cached.address[:]) == [16]byte(address[:]) && [4]byte(cached.address[16:]) == [4]byte(address[16:])
	if cached.key == 0 || !isCached {
		cached.address, cached.key = *address, GetAddressKey(*address)
	}
	return cached.key
}

// slotIndexBits holds every index of a block of chain.MaxBlockByteLimit. The block has the other 40 bits.
const slotIndexBits = 24

// item is one element of the index. Items are ordered by key and then by slot.
type item struct {
	key  Key
	slot uint64
}

func packSlot(slot chain.Slot) uint64 {
	return min(slot.Block, 1<<(64-slotIndexBits)-2)<<slotIndexBits + min(uint64(slot.Index), 1<<slotIndexBits)
}

func (i item) getSlot() chain.Slot {
	return chain.Slot{Block: i.slot >> slotIndexBits, Index: uint32(i.slot & (1<<slotIndexBits - 1))}
}

func (i item) isBefore(other item) bool { return i.computeBorrow(other) == 1 }

// computeBorrow returns 1 if i is before other, and else 0. It has no branch to mispredict.
func (i item) computeBorrow(other item) uint64 {
	_, borrow := bits.Sub64(i.slot, other.slot, 0)
	_, borrow = bits.Sub64(uint64(i.key), uint64(other.key), borrow)
	return borrow
}

func compareItems(a, b item) int {
	if a.isBefore(b) {
		return -1
	} else if a == b {
		return 0
	}
	return 1
}

// itemBuilder holds the memory that buildItems reuses.
type itemBuilder struct {
	addressKeys addressKeyCache
	sorter      itemSorter
	// starts, addresses and ends hold the unsorted items of the payments, by kind.
	starts, addresses, ends []item
	// hasRepeats is set if addresses may hold an item twice.
	hasRepeats bool
}

var itemBuilders = sync.Pool{New: func() any { return new(itemBuilder) }}

// itemsPerTransfer is the number of items of a plain transfer.
const itemsPerTransfer = 4

func (b *itemBuilder) addHash(hash *common.Hash, slot uint64) {
	b.starts = append(b.starts, item{GetPaymentKey(*hash), slot})
	b.ends = append(b.ends, item{getSuffixKey(*hash), slot})
}

func (b *itemBuilder) addPayment(payment *chain.Payment, slot uint64) {
	b.addHash(&payment.Hash, slot)
	if payment.Effects == nil {
		b.addresses = append(b.addresses, item{b.addressKeys.getKey(&payment.Sender), slot})
		if receiver := b.addressKeys.getKey(&payment.To); receiver != b.addresses[len(b.addresses)-1].key {
			b.addresses = append(b.addresses, item{receiver, slot})
		}
		return
	}
	if intentID, hasIntentID := payment.GetIntentID(); hasIntentID {
		b.addHash(&intentID, slot)
		b.ends = append(b.ends, newIntentMarker(intentID, payment.Sender, slot))
	}
	b.hasRepeats = true
	var previous common.Address
	start := len(b.addresses)
	for address := range listIndexedAddresses(payment) {
		if len(b.addresses) == start || address != previous {
			b.addresses = append(b.addresses, item{b.addressKeys.getKey(&address), slot})
			previous = address
		}
	}
}

// appendSorted overwrites unsorted. items has the capacity for it.
func (b *itemBuilder) appendSorted(items, unsorted []item) []item {
	start := len(items)
	items = items[:start+len(unsorted)]
	b.sorter.sortInto(items[start:], unsorted)
	return items
}

const (
	// paymentsPerPaceStep take about 1 ms to scan.
	paymentsPerPaceStep = 4096
	// scanShare is the part of the work of buildItems that precedes the sorting.
	scanShare = 0.6
)

// buildItems returns the items of block, in order.
func buildItems(block *chain.Block) []item { return buildItemsAtPace(block, func(float64) {}) }

func buildItemsAtPace(block *chain.Block, pace Pace) []item {
	builder := itemBuilders.Get().(*itemBuilder)
	defer itemBuilders.Put(builder)
	seal := block.SealEntry()
	builder.starts = slices.Grow(builder.starts[:0], int(seal.Count))
	builder.addresses = slices.Grow(builder.addresses[:0], 2*int(seal.Count))
	builder.ends = slices.Grow(builder.ends[:0], int(seal.Count))
	blockSlot := packSlot(chain.Slot{Block: seal.Block})
	for index, payment := range block.ScanPayments() {
		builder.addPayment(payment, blockSlot+uint64(index))
		if index%paymentsPerPaceStep == 0 {
			pace(scanShare * float64(index) / float64(seal.Count))
		}
	}
	ofBlock := []item{{GetBlockKey(seal.Seal().BlockHash), blockSlot}}
	if mark, isMarked := chain.GetVoidMark(seal.Seal().Header); isMarked {
		ofBlock = append(ofBlock, item{VoidKey, packSlot(mark)})
	}
	if seal.Count > 0 {
		ofBlock = append(ofBlock, item{hasSuffixesKey, blockSlot})
	}
	items := make([]item, 0, len(builder.starts)+len(builder.addresses)+len(ofBlock)+len(builder.ends))
	for _, kind := range [][]item{builder.starts, builder.addresses, ofBlock, builder.ends} {
		pace(scanShare + (1-scanShare)*float64(len(items))/float64(cap(items)))
		items = builder.appendSorted(items, kind)
	}
	if builder.hasRepeats {
		builder.hasRepeats = false
		return slices.Compact(items)
	}
	return items
}

// listIndexedAddresses yields the parties of payment, its assets, and the addresses of its events. Some may repeat.
// It also yields the IDs of holds that have the form of an address, by which a gateway of df36867a finds their logs.
func listIndexedAddresses(payment *chain.Payment) iter.Seq[common.Address] {
	return func(yield func(common.Address) bool) {
		for party := range payment.Parties() {
			if !yield(party) {
				return
			}
		}
		if payment.Effects == nil {
			return
		}
		for address := range payment.Effects.Contracts() {
			if !yield(address) {
				return
			}
		}
		for index := range payment.Effects.Events {
			id, isAddress := payment.Effects.Events[index].ConvertHoldID()
			if isAddress && !yield(id) {
				return
			}
		}
	}
}

// IsIndexedUnder reports whether the index of address includes payment. Clients see only the payments with
// chain.Payment.IsListedUnder.
func IsIndexedUnder(payment *chain.Payment, address common.Address) bool {
	for indexed := range listIndexedAddresses(payment) {
		if indexed == address {
			return true
		}
	}
	return false
}
