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
	transfers []transfer
	// memoBytes is the total size of the memos of transfers.
	memoBytes int
	// postings has one element for each sender and each receiver, sorted by key.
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
	result := &transferIndex{seal: getSealID(block.Entries), transfers: make([]transfer, 0, count), postings: make([]posting, 0, 2*count)}
	result.blockTime = block.SealEntry().Seal().Header.Time
	for index, payment := range block.Payments() {
		result.transfers = append(result.transfers, *newTransfer(payment))
		result.memoBytes += cap(result.transfers[index].memo)
		result.postings = append(result.postings,
			posting{key: getPostingKey(payment.Sender), index: index}, posting{key: getPostingKey(payment.To), index: index})
	}
	slices.SortFunc(result.postings, func(a, b posting) int { return cmp.Compare(a.key, b.key) })
	return result
}

func (t *transferIndex) getByteCount() int {
	return t.memoBytes + len(t.transfers)*int(unsafe.Sizeof(transfer{})) + len(t.postings)*int(unsafe.Sizeof(posting{}))
}

// findPayments returns the ascending indexes of the payments from or to one of addresses.
func (t *transferIndex) findPayments(addresses addressSet) []uint32 {
	var indexes []uint32
	collect := func(index uint32) {
		if payment := &t.transfers[index]; addresses.contains(payment.sender) || addresses.contains(payment.receiver) {
			indexes = append(indexes, index)
		}
	}
	if len(addresses) > len(t.transfers)/4 {
		for index := range uint32(len(t.transfers)) {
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
