package chain

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"
)

// ListPrefixes returns the promise of c and the prefixes of its acks.
func (c *Certificate) ListPrefixes() []Prefix {
	prefixes := append(make([]Prefix, 0, 1+len(c.Acks)), c.Prefix)
	for index := range c.Acks {
		prefixes = append(prefixes, c.Acks[index].Prefix)
	}
	return prefixes
}

// DropOldCertificates returns those of certificates whose block is at least block-1. It does not modify its argument.
func DropOldCertificates(certificates []*Certificate, block uint64) []*Certificate {
	isOld := func(certificate *Certificate) bool { return certificate.Prefix.Position.Block+1 < block }
	if slices.ContainsFunc(certificates, isOld) {
		return slices.DeleteFunc(slices.Clone(certificates), isOld)
	}
	return certificates
}

// getSignedCount returns the greatest payment count that a signature of c covers.
func (c *Certificate) getSignedCount() (count uint32) {
	for _, prefix := range c.ListPrefixes() {
		count = max(count, prefix.Position.Count)
	}
	return count
}

// DetachedCertificate is a certificate of entries that a void abandoned. It still proves the payments that the
// chain holds at their promised index. The chain cannot supply its Merkle paths, so it has its own leaves.
type DetachedCertificate struct {
	Certificate *Certificate
	// PaymentHashes holds Payment.ComputeLeaf of all that the signatures cover, from index 0.
	PaymentHashes []common.Hash
}

// DetachCertificate returns certificate with the hashes of entries, which run from the start of its block past its acks.
func DetachCertificate(certificate *Certificate, entries []*Entry) *DetachedCertificate {
	hashes := make([]common.Hash, certificate.getSignedCount())
	for index, payment := range IteratePayments(entries) {
		if int(index) == len(hashes) {
			break
		}
		hashes[index] = payment.ComputeLeaf()
	}
	return &DetachedCertificate{certificate, hashes}
}

// IsConsistent reports whether PaymentHashes gives every root that Certificate names. It checks no signature.
func (d *DetachedCertificate) IsConsistent() bool {
	var accumulator Accumulator
	prefixes := d.Certificate.ListPrefixes()
	for index, hash := range d.PaymentHashes {
		accumulator.Add(hash)
		prefixes = slices.DeleteFunc(prefixes, func(prefix Prefix) bool {
			return int(prefix.Position.Count) == index+1 && prefix.PaymentsRoot == accumulator.Root()
		})
	}
	return len(prefixes) == 0 && len(d.PaymentHashes) == int(d.Certificate.getSignedCount())
}

func (d *DetachedCertificate) getPromisedHashes() []common.Hash {
	return d.PaymentHashes[:min(len(d.PaymentHashes), int(d.Certificate.Prefix.Position.Count))]
}

func (d *DetachedCertificate) includes(other *DetachedCertificate) bool {
	own, others := d.getPromisedHashes(), other.getPromisedHashes()
	return d == other || len(own) >= len(others) && slices.Equal(own[:len(others)], others)
}

// BlockCertificates is the certificates that a node has of one block. Its methods modify nothing.
type BlockCertificates struct {
	Block uint64
	// Attached is the certificate of the block's own entries that covers the most payments, or nil.
	Attached *Certificate `rlp:"nil"`
	// Detached is empty unless a void cut the block. No element includes another.
	Detached []*DetachedCertificate
}

// IsEmpty reports whether b has no certificate.
func (b BlockCertificates) IsEmpty() bool { return b.Attached == nil && len(b.Detached) == 0 }

// GetAttachedCount returns the number of payments that Attached covers.
func (b BlockCertificates) GetAttachedCount() uint32 {
	if b.Attached == nil {
		return 0
	}
	return b.Attached.Prefix.Position.Count
}

// Select returns one certificate of b that proves the payment whose leaf is hash at index, or none.
func (b BlockCertificates) Select(index uint32, hash common.Hash) BlockCertificates {
	if index < b.GetAttachedCount() {
		return BlockCertificates{Block: b.Block, Attached: b.Attached}
	}
	for _, detached := range b.Detached {
		if hashes := detached.getPromisedHashes(); int(index) < len(hashes) && hashes[index] == hash {
			return BlockCertificates{Block: b.Block, Detached: []*DetachedCertificate{detached}}
		}
	}
	return BlockCertificates{Block: b.Block}
}

// Subtract returns the certificates of b that promise more than those of other.
func (b BlockCertificates) Subtract(other BlockCertificates) BlockCertificates {
	added := BlockCertificates{Block: b.Block}
	if b.GetAttachedCount() > other.GetAttachedCount() {
		added.Attached = b.Attached
	}
	for _, detached := range b.Detached {
		if !slices.ContainsFunc(other.Detached, func(known *DetachedCertificate) bool { return known.includes(detached) }) {
			added.Detached = append(added.Detached, detached)
		}
	}
	return added
}

// Merge returns the certificates that promise all that b and other do. b is of the same block, or the zero value.
func (b BlockCertificates) Merge(other BlockCertificates) BlockCertificates {
	added := other.Subtract(b)
	merged := b.Subtract(added)
	merged.Block, merged.Detached = other.Block, append(merged.Detached, added.Detached...)
	if added.Attached != nil {
		merged.Attached = added.Attached
	}
	return merged
}
