package lookupguard

import (
	"hash/maphash"
	"slices"

	"github.com/ethereum/go-ethereum/common"
)

const (
	// A generation has 16 bits per hash, which gives about 0.1% of false positives. It takes 4 MiB.
	generationBucketCount = 1 << 16
	generationHashCount   = 2 << 20
)

// bucket is one cache line. A hash sets one bit in each word.
type bucket [8]uint64

// hashFilter is a blocked Bloom filter of the newest hashes.
type hashFilter struct {
	// seed keeps a sender from choosing hashes that share a bucket.
	seed maphash.Seed
	// generations are in order of age. The last one holds newestCount hashes.
	generations        [][]bucket
	newestCount        int
	capacity           int
	maxGenerationCount int
	hasEvicted         bool
}

func newHashFilter(maxGenerationCount int) hashFilter {
	return hashFilter{seed: maphash.MakeSeed(), capacity: generationHashCount, maxGenerationCount: maxGenerationCount}
}

func (f *hashFilter) locateBits(hash *common.Hash) (bucketIndex uint64, bits bucket) {
	mixed := maphash.Bytes(f.seed, hash[:])
	bucketIndex, mixed = mixed%generationBucketCount, mixed/generationBucketCount
	for index := range bits {
		bits[index], mixed = 1<<(mixed%64), mixed/64
	}
	return bucketIndex, bits
}

func (f *hashFilter) add(hash *common.Hash) {
	if len(f.generations) == 0 || f.newestCount == f.capacity {
		if len(f.generations) == f.maxGenerationCount {
			f.generations, f.hasEvicted = slices.Delete(f.generations, 0, 1), true
		}
		f.generations, f.newestCount = append(f.generations, make([]bucket, generationBucketCount)), 0
	}
	bucketIndex, bits := f.locateBits(hash)
	target := &f.generations[len(f.generations)-1][bucketIndex]
	for index := range bits {
		target[index] |= bits[index]
	}
	f.newestCount++
}

func (f *hashFilter) mayContain(hash *common.Hash) bool {
	bucketIndex, bits := f.locateBits(hash)
	return slices.ContainsFunc(f.generations, func(generation []bucket) bool {
		for index, word := range &generation[bucketIndex] {
			if word&bits[index] == 0 {
				return false
			}
		}
		return true
	})
}
