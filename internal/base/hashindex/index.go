// Package hashindex finds a payment hash in a sequence that grows at one end and expires at the other.
//
// Every node indexes every payment. An insertion and a search each read one cache line, and expiry reads none: a cell
// holds the ordinal of its element, and is free once that has expired. See journal/cheap-replicas.md.
package hashindex

import (
	"encoding/binary"
	"iter"
	"math/bits"
	"math/rand/v2"
	"slices"

	"github.com/ethereum/go-ethereum/common"
)

const (
	cellCount = 7
	// elementsPerBucket is the greatest mean load. About one bucket in twenty then overflows.
	elementsPerBucket = 4
	minBucketCount    = 16
	// A cell is an ordinal above tagBits of the key. The 48 bits last for nine years at a million elements a second.
	tagBits = 16
	// prefetchCount is the number of cache misses that overlap.
	prefetchCount = 32

	// ElementBytes is the usual memory of an element.
	ElementBytes = 24
)

// seeds keep a sender from choosing hashes that share a bucket. They affect no result.
var seeds = [2]uint64{rand.Uint64(), rand.Uint64() | 1}

// Prefix is the start of a hash. The index reads no more of it.
type Prefix [8]byte

// GetPrefix returns the Prefix of hash.
func GetPrefix(hash *common.Hash) Prefix { return Prefix(hash[:len(Prefix{})]) }

// Key is the scrambled start of a hash. Different hashes may have the same Key.
type Key uint64

// NewKey returns the Key of a cryptographic hash of at least 8 bytes.
func NewKey(hash []byte) Key {
	high, low := bits.Mul64(binary.LittleEndian.Uint64(hash)^seeds[0], seeds[1])
	high, low = bits.Mul64(high^low, seeds[1])
	return Key(high ^ low)
}

// bucket is one cache line.
type bucket struct {
	// cells descend by ordinal.
	cells [cellCount]uint64
	// overflowOrdinal is the newest element that found this bucket full, and went on to the next.
	overflowOrdinal uint64
}

// table holds the elements from firstOrdinal up to that of the next table.
type table struct {
	buckets      []bucket
	firstOrdinal uint64
}

func (t *table) getBucketIndex(key Key) int {
	index, _ := bits.Mul64(uint64(key), uint64(len(t.buckets)))
	return int(index)
}

func (t *table) getNextIndex(index int) int {
	if index+1 == len(t.buckets) {
		return 0
	}
	return index + 1
}

// Index gives its elements consecutive ordinals from 1. The zero value is empty.
//
// It grows without a pause: a full table stays until its elements expire, and a larger one takes the new ones. At a
// steady rate there is one table.
type Index struct {
	tables []table
	// The elements with ordinals above expiredCount, up to addedCount, are live.
	expiredCount, addedCount uint64
}

// GetNextOrdinal returns the ordinal of the next element.
func (x *Index) GetNextOrdinal() uint64 { return x.addedCount + 1 }

// Add appends an element for each of hashes.
func (x *Index) Add(hashes []common.Hash) {
	var prefixes [prefetchCount]Prefix
	for chunk := range slices.Chunk(hashes, prefetchCount) {
		for offset := range chunk {
			prefixes[offset] = GetPrefix(&chunk[offset])
		}
		x.AddPrefixes(prefixes[:len(chunk)])
	}
}

// AddPrefixes is Add for the hashes that start with prefixes.
func (x *Index) AddPrefixes(prefixes []Prefix) {
	var keys [prefetchCount]Key
	for chunk := range slices.Chunk(prefixes, prefetchCount) {
		newest := x.reserve(len(chunk))
		for offset := range chunk {
			keys[offset] = NewKey(chunk[offset][:])
		}
		newest.loadBuckets(keys[:len(chunk)])
		for _, key := range keys[:len(chunk)] {
			x.addedCount++
			newest.insert(key, x.addedCount, x.expiredCount)
		}
	}
}

// reserve returns the newest table, with room for count elements.
func (x *Index) reserve(count int) *table {
	if len(x.tables) > 0 {
		newest := &x.tables[len(x.tables)-1]
		liveCount := int(x.addedCount - max(x.expiredCount, newest.firstOrdinal-1))
		if liveCount+count <= elementsPerBucket*len(newest.buckets) {
			return newest
		}
	}
	capacity := 2 * (int(x.addedCount-x.expiredCount) + count)
	buckets := make([]bucket, max(minBucketCount, capacity/elementsPerBucket))
	x.tables = append(x.tables, table{buckets: buckets, firstOrdinal: x.GetNextOrdinal()})
	return &x.tables[len(x.tables)-1]
}

func (t *table) insert(key Key, ordinal, expiredCount uint64) {
	index := t.getBucketIndex(key)
	for t.buckets[index].cells[cellCount-1]>>tagBits > expiredCount {
		t.buckets[index].overflowOrdinal = ordinal
		index = t.getNextIndex(index)
	}
	c := &t.buckets[index].cells
	// copy would call the runtime.
	c[6], c[5], c[4], c[3], c[2], c[1] = c[5], c[4], c[3], c[2], c[1], c[0]
	c[0] = ordinal<<tagBits | uint64(uint16(key))
}

// loadBuckets has no branch on the data, so its cache misses overlap. Its result keeps the compiler from removing it.
//
//go:noinline
func (t *table) loadBuckets(keys []Key) (sum uint64) {
	for _, key := range keys {
		sum += t.buckets[t.getBucketIndex(key)].overflowOrdinal
	}
	return sum
}

// Prefetch loads what IterateCandidates will read for each of hashes into the processor's cache.
func (x *Index) Prefetch(hashes []common.Hash) {
	var keys [prefetchCount]Key
	// slices.Chunk would move the caller's array to the heap.
	for first := 0; first < len(hashes); first += prefetchCount {
		chunk := hashes[first:min(first+prefetchCount, len(hashes))]
		for offset := range chunk {
			keys[offset] = NewKey(chunk[offset][:])
		}
		for index := range x.tables {
			x.tables[index].loadBuckets(keys[:len(chunk)])
		}
	}
}

// ExpireBefore removes the elements below ordinal, which is at most GetNextOrdinal.
func (x *Index) ExpireBefore(ordinal uint64) {
	x.expiredCount = max(x.expiredCount, ordinal-1)
	for len(x.tables) > 1 && x.tables[1].firstOrdinal <= ordinal {
		x.tables = slices.Delete(x.tables, 0, 1)
	}
}

// IterateCandidates yields, in no particular order, the ordinal of each element with hash, and of another element in
// about one of 10,000 searches. The caller must compare the hashes.
func (x *Index) IterateCandidates(hash *common.Hash) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		key := NewKey(hash[:])
		for tableIndex := range x.tables {
			t := &x.tables[tableIndex]
			index := t.getBucketIndex(key)
			for range t.buckets {
				searched := &t.buckets[index]
				for _, cell := range &searched.cells {
					if uint16(cell) == uint16(key) && cell>>tagBits > x.expiredCount && !yield(cell>>tagBits) {
						return
					}
				}
				if searched.overflowOrdinal <= x.expiredCount {
					break
				}
				index = t.getNextIndex(index)
			}
		}
	}
}
