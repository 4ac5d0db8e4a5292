package gateway

import (
	"bytes"
	"math/bits"

	"github.com/zamora-pay/zanzibar/internal/base/hashindex"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

const (
	minOutsideBucketCount = 1 << 6
	// bucketsPerPayment is the least ratio, at which most rows of other gateways' payments find an empty bucket.
	bucketsPerPayment = 8
)

// outsideTable finds the payments before stageInChain among the rows of a batch, which has only the prefixes of their
// hashes. It is a hash table whose chains run through payment.nextOutside. The zero value is empty.
type outsideTable struct {
	buckets []*payment
	count   int
}

func (o *outsideTable) getBucket(prefix *hashindex.Prefix) **payment {
	index, _ := bits.Mul64(uint64(hashindex.NewKey(prefix[:])), uint64(len(o.buckets)))
	return &o.buckets[index]
}

func (o *outsideTable) add(p *payment) {
	o.count++
	if o.count*bucketsPerPayment > len(o.buckets) {
		o.resize(max(minOutsideBucketCount, 2*len(o.buckets)))
	}
	o.link(p)
}

func (o *outsideTable) link(p *payment) {
	bucket := o.getBucket(&p.prefix)
	p.nextOutside = *bucket
	*bucket = p
}

// remove takes a payment that the table holds.
func (o *outsideTable) remove(p *payment) {
	link := o.getBucket(&p.prefix)
	for *link != p {
		link = &(*link).nextOutside
	}
	*link = p.nextOutside
	p.nextOutside = nil
	o.count--
}

// shrinkIfSparse returns the table to the CPU's cache after a backlog.
func (o *outsideTable) shrinkIfSparse() {
	const maxCachedBucketCount, maxBucketsPerPayment = 1 << 14, 16 * bucketsPerPayment
	if len(o.buckets) > max(maxCachedBucketCount, o.count*maxBucketsPerPayment) {
		o.resize(len(o.buckets) / 2)
	}
}

func (o *outsideTable) resize(bucketCount int) {
	previous := o.buckets
	o.buckets = make([]*payment, bucketCount)
	for _, p := range previous {
		for p != nil {
			next := p.nextOutside
			o.link(p)
			p = next
		}
	}
}

// find returns the payment of a row, whose hash has prefix, or nil. The table must have had a payment.
func (o *outsideTable) find(prefix *hashindex.Prefix, records *chain.RecordTable, row int) *payment {
	for p := *o.getBucket(prefix); p != nil; p = p.nextOutside {
		if p.prefix == *prefix && bytes.Equal(p.Raw, records.GetRaw(row)) {
			return p
		}
	}
	return nil
}
