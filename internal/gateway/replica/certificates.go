package replica

import (
	"maps"
	"slices"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/state/execution"
)

// maxWaitingCertificateCount bounds the certificates whose entries have not been applied.
const maxWaitingCertificateCount = 256

// certificateSet holds the certificates of the window and of the tail. It forgets none that it has adopted
// before it has passed that one, or a better one, to the archiver.
type certificateSet struct {
	chain *execution.Chain
	// archiver may be nil.
	archiver Archiver
	byBlock  map[uint64]chain.BlockCertificates
	waiting  []*chain.Certificate
}

func newCertificateSet(applied *execution.Chain, archiver Archiver) certificateSet {
	return certificateSet{chain: applied, archiver: archiver, byBlock: map[uint64]chain.BlockCertificates{}}
}

// AddCertificate records a certificate whose signatures are valid.
func (r *Replica) AddCertificate(certificate *chain.Certificate) { r.certificates.add(certificate) }

// GetCertificates returns the certificates of a block of the window or the tail.
func (r *Replica) GetCertificates(block uint64) chain.BlockCertificates {
	return r.certificates.byBlock[block]
}

// ArchiveTailCertificates passes the certificates of the blocks that are not final to the archiver, as detached
// ones. Call it before the replica is discarded.
func (r *Replica) ArchiveTailCertificates() {
	s := &r.certificates
	for _, block := range slices.Sorted(maps.Keys(s.byBlock)) {
		if block > s.chain.Final().Block {
			s.detach(block, s.chain.Tail())
			s.archive(block)
		}
	}
}

func (s *certificateSet) add(certificate *chain.Certificate) {
	isKnown := func(other *chain.Certificate) bool {
		return other != nil && other.Prefix == certificate.Prefix && slices.Equal(other.Acks, certificate.Acks)
	}
	if !isKnown(s.byBlock[certificate.Prefix.Position.Block].Attached) && !slices.ContainsFunc(s.waiting, isKnown) {
		s.waiting = append(s.waiting[max(0, len(s.waiting)+1-maxWaitingCertificateCount):], certificate)
	}
}

// revert detaches the certificates that depend on reverted, the entries that just left the chain.
func (s *certificateSet) revert(reverted []*chain.Entry) {
	for block := reverted[0].Block; block <= reverted[len(reverted)-1].Block; block++ {
		if certificate := s.byBlock[block].Attached; certificate != nil && !s.isApplied(certificate) {
			kept := s.chain.Tail()[:reverted[0].Sequence-1-s.chain.Final().Sequence]
			s.detach(block, slices.Concat(kept, reverted))
			// The mark may be withdrawn, and then the certificate holds again.
			s.add(certificate)
		}
	}
}

// detach turns the attached certificate of block, which certifies entries of tail, into a detached one.
func (s *certificateSet) detach(block uint64, tail []*chain.Entry) {
	held := s.byBlock[block]
	if held.Attached == nil {
		return
	}
	entries := slices.DeleteFunc(slices.Clone(tail), func(entry *chain.Entry) bool { return entry.Block != block })
	if slices.ContainsFunc(entries, (*chain.Entry).IsExcerpt) {
		// The paths of a detached certificate need every payment. The producers get it from this node's probes.
		held.Attached = nil
		s.byBlock[block] = held
		return
	}
	detached := chain.DetachCertificate(held.Attached, entries)
	held.Attached = nil
	s.byBlock[block] = held.Merge(chain.BlockCertificates{Block: block, Detached: []*chain.DetachedCertificate{detached}})
}

// archive passes on the certificates of a final block.
func (s *certificateSet) archive(block uint64) {
	if held := s.byBlock[block]; !held.IsEmpty() && s.archiver != nil {
		s.archiver.PutCertificates(held)
	}
}

// expire drops the certificates of a block that leaves the window.
func (s *certificateSet) expire(block uint64) { delete(s.byBlock, block) }

// getPreconfirmedLength returns the number of entries of the tail that a certificate covers.
func (s *certificateSet) getPreconfirmedLength() int {
	final := s.chain.Final()
	if certificate := s.byBlock[final.Block+1].Attached; certificate != nil {
		return int(certificate.Prefix.Position.Sequence - final.Sequence)
	}
	return 0
}

func (s *certificateSet) isApplied(certificate *chain.Certificate) bool {
	for index := range certificate.Acks {
		if !s.chain.Contains(certificate.Acks[index].Prefix.Position) {
			return false
		}
	}
	// A gateway that passes on a certificate could have replaced its acks with those of another fork.
	return s.chain.Contains(certificate.Prefix.Position)
}

// promote adopts the waiting certificates that the chain can prove, and reports whether there were any.
func (s *certificateSet) promote() (isPromoted bool) {
	s.waiting = slices.DeleteFunc(s.waiting, func(certificate *chain.Certificate) bool {
		position, isFinal := certificate.Prefix.Position, certificate.Prefix.Position.Block <= s.chain.Final().Block
		if !s.isApplied(certificate) {
			return isFinal
		}
		if held := s.byBlock[position.Block]; position.Count > held.GetAttachedCount() {
			detached := slices.DeleteFunc(slices.Clone(held.Detached), func(other *chain.DetachedCertificate) bool { return other.Certificate == certificate })
			s.byBlock[position.Block], isPromoted = chain.BlockCertificates{Block: position.Block, Attached: certificate, Detached: detached}, true
			if isFinal {
				s.archive(position.Block)
			}
		}
		return true
	})
	return isPromoted
}
