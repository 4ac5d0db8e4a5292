package chain

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/base/hashindex"
	"github.com/zamora-pay/zanzibar/internal/protocol/effects"
)

// Every gateway indexes every payment by its hash, but is asked about few of them. So a batch records the start of each
// hash, and a RecordTable computes a whole one only on demand.

const (
	// HashPrefixBytes is what sectionHashPrefixes adds to a batch for each payment.
	HashPrefixBytes = len(hashindex.Prefix{})
	// minPrefixedPaymentCount is the length from which a batch has that section. One permutation hashes fewer payments.
	minPrefixedPaymentCount = 8
	// singleHashCostFactor is about how many bytes vector lanes hash in the time that ComputeKeccak takes for one.
	singleHashCostFactor = 4
)

// hashCache holds the hashes of a RecordTable's payments, once enough of them have been asked for.
type hashCache struct {
	once sync.Once
	// all is valid once isComplete is set.
	all        []common.Hash
	isComplete atomic.Bool
	// uncachedBytes is the length of the payments that GetHash has hashed alone.
	uncachedBytes atomic.Int64
}

func (c *hashCache) fill(compute func() []common.Hash) []common.Hash {
	c.once.Do(func() {
		c.all = compute()
		c.isComplete.Store(true)
	})
	return c.all
}

// measureHashPrefixes returns the length of the content of sectionHashPrefixes that a new batch gets.
func measureHashPrefixes(paymentCount int) int {
	if paymentCount < minPrefixedPaymentCount {
		return 0
	}
	return paymentCount * HashPrefixBytes
}

// appendHashPrefixes appends sectionHashPrefixes, unless payments are too few.
func appendHashPrefixes(buffer []byte, payments []*Payment) []byte {
	contentBytes := measureHashPrefixes(len(payments))
	if contentBytes == 0 {
		return buffer
	}
	buffer = appendSectionHeader(buffer, sectionHashPrefixes, contentBytes)
	for index := range payments {
		buffer = append(buffer, payments[index].Hash[:HashPrefixBytes]...)
	}
	return buffer
}

// getHashPrefixes returns the elements of sectionHashPrefixes, which are a part of the entry, or nil.
func (b *entryBody) getHashPrefixes() []hashindex.Prefix {
	if len(b.hashPrefixes) == 0 {
		return nil
	}
	return unsafe.Slice((*hashindex.Prefix)(b.hashPrefixes), len(b.hashPrefixes)/HashPrefixBytes)
}

// checkHashPrefixes compares the prefixes that the batch records with the hashes of its payments.
func (e *Entry) checkHashPrefixes(payments []Payment) error {
	body, err := e.getBody()
	for row, prefix := range body.getHashPrefixes() {
		if prefix != hashindex.GetPrefix(&payments[row].Hash) {
			return fmt.Errorf("payment %d has hash %s, expected prefix %x",
				int(e.FirstIndex)+row, payments[row].Hash, prefix)
		}
	}
	return err
}

// computeMissingPrefixes completes a table whose batch does not record the prefixes.
func (t *RecordTable) computeMissingPrefixes() {
	if t.prefixes != nil {
		return
	}
	hashes := t.Hashes()
	t.prefixes = make([]hashindex.Prefix, len(hashes))
	for row := range hashes {
		t.prefixes[row] = hashindex.GetPrefix(&hashes[row])
	}
}

// HashPrefixes returns the start of the hash of each row's payment. The caller must not modify them.
func (t *RecordTable) HashPrefixes() []hashindex.Prefix { return t.prefixes }

// Hashes returns the hash of each row's payment. The first call may compute them. The caller must not modify them.
func (t *RecordTable) Hashes() []common.Hash {
	return t.hashes.fill(func() []common.Hash { return t.appendHashes(nil, 0, len(t.rows)) })
}

// GetHash returns the hash of a row's payment. Once single hashes have cost as much as Hashes would, it calls that.
func (t *RecordTable) GetHash(row int) common.Hash {
	if t.hashes.isComplete.Load() {
		return t.hashes.all[row]
	}
	raw := t.GetRaw(row)
	if t.hashes.uncachedBytes.Add(int64(len(raw)))*singleHashCostFactor > int64(len(t.encoded)) {
		return t.Hashes()[row]
	}
	return ComputeKeccak(raw)
}

// HasHash reports whether the payment of a row has that hash.
func (t *RecordTable) HasHash(row int, hash *common.Hash) bool {
	return t.prefixes[row] == hashindex.GetPrefix(hash) && t.GetHash(row) == *hash
}

// appendHashes appends the hashes of the rows from firstRow up to endRow.
func (t *RecordTable) appendHashes(hashes []common.Hash, firstRow, endRow int) []common.Hash {
	if t.hashes.isComplete.Load() {
		return append(hashes, t.hashes.all[firstRow:endRow]...)
	}
	const chunkLength = 64
	var messages [chunkLength][]byte
	hashes = slices.Grow(hashes, endRow-firstRow)
	for row := firstRow; row < endRow; row += chunkLength {
		count := min(chunkLength, endRow-row)
		for index := range count {
			messages[index] = t.GetRaw(row + index)
		}
		hashes = hashes[:len(hashes)+count]
		ComputeKeccaks(messages[:count], hashes[len(hashes)-count:])
	}
	return hashes
}

// AppendLeaves appends Payment.ComputeLeaf of the rows from firstRow up to endRow.
func (t *RecordTable) AppendLeaves(leaves []common.Hash, firstRow, endRow int) []common.Hash {
	leaves = t.appendHashes(leaves, firstRow, endRow)
	added := leaves[len(leaves)-(endRow-firstRow):]
	firstIndex, _ := slices.BinarySearch(t.effectRows, firstRow)
	endIndex, _ := slices.BinarySearch(t.effectRows, endRow)
	var buffer effects.Effects
	for _, row := range t.effectRows[firstIndex:endIndex] {
		var payment Payment
		t.decodeInto(row, &added[row-firstRow], &payment, &buffer)
		added[row-firstRow] = payment.ComputeLeaf()
	}
	return leaves
}
