package replica

import (
	"slices"

	"github.com/zamora-pay/zanzibar/internal/chain"
	"github.com/zamora-pay/zanzibar/internal/execution"
)

// maxWaitingCertificateCount bounds the certificates whose entries have not been applied.
const maxWaitingCertificateCount = 256

// certificateSet holds the certificates of the window and of the tail.
type certificateSet struct {
	chain *execution.Chain
	// archiver may be nil.
	archiver Archiver
	// best holds the certificate of each block that covers the most payments.
	best    map[uint64]*chain.Certificate
	waiting []*chain.Certificate
}

func newCertificateSet(applied *execution.Chain, archiver Archiver) certificateSet {
	return certificateSet{chain: applied, archiver: archiver, best: map[uint64]*chain.Certificate{}}
}

// AddCertificate records a certificate whose signatures are valid.
func (r *Replica) AddCertificate(certificate *chain.Certificate) { r.certificates.add(certificate) }

// GetCertificate returns the best certificate of a block of the window or the tail, or nil.
func (r *Replica) GetCertificate(block uint64) *chain.Certificate { return r.certificates.best[block] }

func (s *certificateSet) add(certificate *chain.Certificate) {
	isKnown := func(other *chain.Certificate) bool {
		return other != nil && other.Prefix == certificate.Prefix && slices.Equal(other.Acks, certificate.Acks)
	}
	if !isKnown(s.best[certificate.Prefix.Position.Block]) && !slices.ContainsFunc(s.waiting, isKnown) {
		s.waiting = append(s.waiting[max(0, len(s.waiting)+1-maxWaitingCertificateCount):], certificate)
	}
}

// revert withdraws the certificates that depend on reverted, the entries that just left the chain.
func (s *certificateSet) revert(reverted []*chain.Entry) {
	for block := reverted[0].Block; block <= reverted[len(reverted)-1].Block; block++ {
		if certificate := s.best[block]; certificate != nil && !s.isApplied(certificate) {
			delete(s.best, block)
			// The mark may be withdrawn, and then the certificate holds again.
			s.add(certificate)
		}
	}
}

// archive stores the certificate of a final block.
func (s *certificateSet) archive(block uint64) {
	if certificate := s.best[block]; certificate != nil && s.archiver != nil {
		s.archiver.PutCertificate(certificate)
	}
}

// expire drops the certificate of a block that leaves the window.
func (s *certificateSet) expire(block uint64) { delete(s.best, block) }

// getPreconfirmedLength returns the number of entries of the tail that a certificate covers.
func (s *certificateSet) getPreconfirmedLength() int {
	final := s.chain.Final()
	if certificate := s.best[final.Block+1]; certificate != nil {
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
		if current := s.best[position.Block]; current == nil || position.Count > current.Prefix.Position.Count {
			s.best[position.Block], isPromoted = certificate, true
			if isFinal {
				s.archive(position.Block)
			}
		}
		return true
	})
	return isPromoted
}
