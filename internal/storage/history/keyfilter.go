package history

import (
	"encoding/binary"
	"io"
	"math/bits"
	"os"
	"sync/atomic"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
)

// A key filter is a Bloom filter of the keys of one kind in one run, in a file of buckets. A key sets bits of one bucket,
// so a query is one read. The bucket ascends with the key, so the file is written in one pass and in bounded memory.
//
// A bucket is: a CRC-32C (4 bytes), and the bits. The checksum also covers the index of the bucket and their number,
// so a file of another size excludes no key.
const (
	bucketBytes         = 64
	bucketChecksumBytes = 4
	bucketBitCount      = 8 * (bucketBytes - bucketChecksumBytes)
	// These take 2.1 bytes a key, and pass about one absent key in 1,000.
	keysPerBucket = 30
	bitsPerKey    = 8
	keyKindBits   = 2
)

// filteredKinds are those whose keys are mostly looked up in vain.
var filteredKinds = [...]Key{paymentKind, blockKind}

type bucket [bucketBytes]byte

func (b *bucket) computeChecksum(index, bucketCount int64) uint32 {
	var contents [16 + bucketBytes - bucketChecksumBytes]byte
	binary.BigEndian.PutUint64(contents[:], uint64(index))
	binary.BigEndian.PutUint64(contents[8:], uint64(bucketCount))
	copy(contents[16:], b[bucketChecksumBytes:])
	return diskio.ComputeChecksum(contents[:])
}

// addKey sets the bits of key, and reports whether all were set before.
func (b *bucket) addKey(key Key) (wasSet bool) {
	// Each step of this generator mixes all bits of the key into the upper ones.
	const multiplier, increment = 0x9e3779b97f4a7c15, 0xd1342543de82ef95
	wasSet = true
	state := uint64(key)
	for range bitsPerKey {
		state = (state^state>>32)*multiplier + increment
		position, _ := bits.Mul64(state, bucketBitCount)
		target, mask := &b[bucketChecksumBytes+position/8], byte(1)<<(position%8)
		wasSet = wasSet && *target&mask != 0
		*target |= mask
	}
	return wasSet
}

func findBucket(key Key, bucketCount int64) int64 {
	index, _ := bits.Mul64(uint64(key)<<keyKindBits, uint64(bucketCount))
	return int64(index)
}

// keyFilter is an open filter file. It is safe for concurrent use.
type keyFilter struct {
	file        *os.File
	bucketCount int64
	// isDamaged is set once a bucket has been unreadable or corrupt.
	isDamaged atomic.Bool
}

// excludesKey reports whether the run certainly lacks key. f may be nil.
func (f *keyFilter) excludesKey(key Key) bool {
	if f == nil {
		return false
	}
	var stored bucket
	index := findBucket(key, f.bucketCount)
	_, err := f.file.ReadAt(stored[:], index*bucketBytes)
	if err != nil || binary.BigEndian.Uint32(stored[:]) != stored.computeChecksum(index, f.bucketCount) {
		f.isDamaged.Store(true)
		return false
	}
	return !stored.addKey(key)
}

// findKindLeaves returns the first leaf that may hold a key of kind, and the number of those that may.
func (r *run) findKindLeaves(kind Key) (first, count int64, _ error) {
	buffer := make(page, diskio.PageBytes)
	first, err := r.findLeaf(item{key: kind}, buffer)
	if err != nil {
		return 0, 0, err
	}
	last, err := r.findLeaf(item{key: kind + addressKind}, buffer)
	return first, last - first + 1, err
}

// writeKeyFilter writes the filter of the keys of kind in r. It passes the number of bytes that it reads to pace.
func (r *run) writeKeyFilter(output io.Writer, kind Key, pace func(byteCount int) error) error {
	firstLeaf, leafCount, err := r.findKindLeaves(kind)
	if err != nil {
		return err
	}
	bucketCount := min(r.itemCount, leafCount*itemsPerPage)/keysPerBucket + 1
	var open bucket
	var openIndex int64
	finishBuckets := func(end int64) error {
		for ; openIndex < end; openIndex++ {
			binary.BigEndian.PutUint32(open[:], open.computeChecksum(openIndex, bucketCount))
			if _, err := output.Write(open[:]); err != nil {
				return err
			}
			open = bucket{}
		}
		return nil
	}
	input := &cursor{run: r, readCount: min(r.itemCount, firstLeaf/leavesPerGroup*itemsPerGroup)}
	for {
		if err := input.refill(); err != nil {
			return err
		}
		if len(input.items) == 0 || input.items[0].key&VoidKey > kind {
			return finishBuckets(bucketCount)
		}
		for _, next := range input.items {
			if next.key&VoidKey != kind {
				continue
			}
			if err := finishBuckets(findBucket(next.key, bucketCount)); err != nil {
				return err
			}
			open.addKey(next.key)
		}
		if err := pace(len(input.items) * itemBytes); err != nil {
			return err
		}
		input.items = nil
	}
}
