package chainview

import "github.com/ethereum/go-ethereum/common"

// NonceFilter selects the payments that an overloaded node admits: those in Lowest, or above it and in Rotating.
// It is not safe for concurrent use, so each goroutine works on a copy.
type NonceFilter struct{ Lowest, Rotating NonceRange }

// TryAdmit reports whether a payment with nonce is selected.
func (f *NonceFilter) TryAdmit(nonce uint64) bool {
	if nonce <= f.Lowest.MaxRank {
		return f.Lowest.tryAdmit(nonce)
	}
	return f.Rotating.tryAdmit(nonce)
}

// NonceRange holds the nonces with a rank below MaxRank, and TieShare of the payments with that rank. The rank of a
// nonce is its distance from FirstNonce.
type NonceRange struct {
	FirstNonce, MaxRank uint64
	// TieCredit grows by TieShare with each payment of MaxRank, which is admitted if the credit reaches 1.
	TieShare, TieCredit float64
}

func (r *NonceRange) tryAdmit(nonce uint64) bool {
	rank := nonce - r.FirstNonce
	if rank != r.MaxRank {
		return rank < r.MaxRank
	}
	r.TieCredit += r.TieShare
	if r.TieCredit < 1 {
		return false
	}
	r.TieCredit--
	return true
}

// ExcessPayment is one that a NonceFilter has not admitted. It need not be valid.
type ExcessPayment struct {
	Hash  common.Hash
	Nonce uint64
	// IsKnown is set by Backend.RefuseExcess if the node has taken the payment before, or has seen it in the chain.
	// Its call must then be submitted, and not refused.
	IsKnown bool
}
