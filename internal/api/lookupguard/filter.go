package lookupguard

import (
	"encoding/binary"
	"hash/maphash"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/base/hashindex"
)

const (
	// A generation has 16 bits per hash, which gives about 0.1% of false positives.
	generationBytes       = 4 << 20
	generationBucketCount = generationBytes / 64
	generationHashCount   = 2 << 20
	prefetchCount         = 64
)

// bucket is one cache line. A hash sets one bit in each word.
type bucket [8]uint64

// hashFilter is a blocked Bloom filter of the newest hashes.
type hashFilter struct {
	// generations are in order of age. The last one holds newestCount hashes.
	generations        [][]bucket
	newestCount        int
	capacity           int
	maxGenerationCount int
	hasEvicted         bool
	// prefetched keeps the compiler from removing the loads of addPrefixes.
	prefetched uint64
}

func newHashFilter(maxGenerationCount int) hashFilter {
	return hashFilter{capacity: generationHashCount, maxGenerationCount: maxGenerationCount}
}

// locateBits returns the bucket of a hash, and the 6-bit numbers of its bits in the bucket's words.
func locateBits(prefix hashindex.Prefix) (bucketIndex, bitNumbers uint64) {
	key := uint64(hashindex.NewKey(prefix[:]))
	return key % generationBucketCount, key / generationBucketCount
}

func (f *hashFilter) add(prefix hashindex.Prefix) {
	if len(f.generations) == 0 || f.newestCount == f.capacity {
		if len(f.generations) == f.maxGenerationCount {
			f.generations, f.hasEvicted = slices.Delete(f.generations, 0, 1), true
		}
		f.generations, f.newestCount = append(f.generations, make([]bucket, generationBucketCount)), 0
	}
	bucketIndex, bitNumbers := locateBits(prefix)
	target := &f.generations[len(f.generations)-1][bucketIndex]
	for index := range target {
		target[index] |= 1 << (bitNumbers % 64)
		bitNumbers /= 64
	}
	f.newestCount++
}

// addPrefixes loads the buckets of some hashes before it changes them, so that their cache misses overlap.
func (f *hashFilter) addPrefixes(prefixes []hashindex.Prefix) {
	for chunk := range slices.Chunk(prefixes, prefetchCount) {
		if count := len(f.generations); count > 0 {
			var loaded uint64
			for index := range chunk {
				bucketIndex, _ := locateBits(chunk[index])
				loaded |= f.generations[count-1][bucketIndex][0]
			}
			f.prefetched = loaded
		}
		for index := range chunk {
			f.add(chunk[index])
		}
	}
}

// intentSeed keeps clients from computing a hash that has the filter's key of an intent ID.
var intentSeed = maphash.MakeSeed()

// getIntentPrefix returns the filter's key for the lookups of an intent ID by sender, or by an operator if that is zero.
func getIntentPrefix(intentID *common.Hash, sender *common.Address) (prefix hashindex.Prefix) {
	type intentKey struct {
		intentID common.Hash
		sender   common.Address
	}
	binary.LittleEndian.PutUint64(prefix[:], maphash.Comparable(intentSeed, intentKey{*intentID, *sender}))
	return prefix
}

func (f *hashFilter) mayContain(hash *common.Hash) bool {
	return f.mayContainPrefix(hashindex.GetPrefix(hash))
}

func (f *hashFilter) mayContainPrefix(prefix hashindex.Prefix) bool {
	bucketIndex, bitNumbers := locateBits(prefix)
	return slices.ContainsFunc(f.generations, func(generation []bucket) bool {
		for index, word := range &generation[bucketIndex] {
			if word>>(bitNumbers>>(6*index)%64)&1 == 0 {
				return false
			}
		}
		return true
	})
}
