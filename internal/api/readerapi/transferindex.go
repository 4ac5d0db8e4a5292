package readerapi

import (
	"cmp"
	"encoding/binary"
	"slices"
	"unsafe"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// transferIndex finds the payments of an address in one final block without a scan. It holds no pointer to the block.
type transferIndex struct {
	seal      entryID
	blockTime uint64
	payments  []paymentSummary
	// paymentBytes is the estimated memory of payments.
	paymentBytes int
	// postings has one element for each party of each payment, sorted by key.
	postings []posting
}

type posting struct {
	key   uint64
	index uint32
}

func getPostingKey(address common.Address) uint64 {
	return binary.BigEndian.Uint64(address[common.AddressLength-8:])
}

func newTransferIndex(block *chain.Block) *transferIndex {
	count := int(block.SealEntry().Count)
	result := &transferIndex{
		seal:     getSealID(block.Entries),
		payments: make([]paymentSummary, 0, count),
		postings: make([]posting, 0, 2*count),
	}
	result.blockTime = block.SealEntry().Seal().Header.Time
	for index, payment := range block.Payments() {
		result.payments = append(result.payments, *summarizePayment(payment))
		result.paymentBytes += result.payments[index].estimateMemory()
		for party := range payment.Parties() {
			result.postings = append(result.postings, posting{key: getPostingKey(party), index: index})
		}
	}
	slices.SortFunc(result.postings, func(a, b posting) int { return cmp.Compare(a.key, b.key) })
	return result
}

func (t *transferIndex) getByteCount() int {
	return t.paymentBytes + len(t.postings)*int(unsafe.Sizeof(posting{}))
}

// findPayments returns the ascending indexes of the payments with a party in addresses.
func (t *transferIndex) findPayments(addresses addressSet) []uint32 {
	var indexes []uint32
	collect := func(index uint32) {
		if t.payments[index].hasPartyIn(addresses) {
			indexes = append(indexes, index)
		}
	}
	if len(addresses) > len(t.payments)/4 {
		for index := range uint32(len(t.payments)) {
			collect(index)
		}
		return indexes
	}
	// Addresses that share a key share one search, so the work is bounded by the size of the block.
	isSearched := make(map[uint64]bool, len(addresses))
	for address := range addresses {
		key := getPostingKey(address)
		if isSearched[key] {
			continue
		}
		isSearched[key] = true
		next, _ := slices.BinarySearchFunc(t.postings, key, func(p posting, key uint64) int { return cmp.Compare(p.key, key) })
		for ; next < len(t.postings) && t.postings[next].key == key; next++ {
			collect(t.postings[next].index)
		}
	}
	slices.Sort(indexes)
	return slices.Compact(indexes)
}
