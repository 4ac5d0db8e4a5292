// Package chainview is the interface between a node's copy of the chain and its public APIs.
package chainview

import (
	"slices"
	"sort"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// MaxStateBlockCount is the number of final blocks, if the window has them, whose account state stays readable.
const MaxStateBlockCount = 32

// BriefOutageDuration is how long a node without a fresh view still delays the reads whose refusal would mislead a client. It scales with the interval.
const BriefOutageDuration = 3 * time.Second

// View is an immutable snapshot of the chain as one gateway holds it.
type View struct {
	// Final is the seal entry of the newest final block.
	Final *chain.Entry
	// Blocks is the window of recent final blocks, consecutive and ending at Final. It may be empty.
	Blocks []*chain.Block
	// Tail holds the entries after Final that are committed or in a provisional block, in order.
	// A later view either extends it, moves a prefix of it into Blocks, or replaces a suffix.
	Tail []*chain.Entry
	// Tail[:PreconfirmedLength] is covered by a certificate. It holds no seal. Serve it as
	// preconfirmed only while Freshness.Preconfirming is set.
	PreconfirmedLength int
	// FinalPreconfirmedCount is the number of payments of the block of Final that a certificate covers.
	FinalPreconfirmedCount uint32
	// Tail[:SealedLength] is empty or ends with the newest provisional seal.
	SealedLength int
	// Tail[:AcceptedLength] is committed. The rest belongs to provisional blocks, and may be on only one disk.
	AcceptedLength int
	// Unapplied holds the first entries that followed the tail which a solo chain last replaced. No view of this
	// gateway held them, but another gateway may have served them to a reader that resumes here.
	Unapplied []*chain.Entry
	// Reverted holds the newest entries after Final that an earlier view had in its Tail, and then lost.
	Reverted []*chain.Entry
	// ConfigChanges holds the changes that the chain has recorded up to Head. The first FinalConfigChangeCount are final.
	ConfigChanges          []chain.ConfigChange
	FinalConfigChangeCount int
	// IsPlaceholder is set on the view of a node that has not loaded its state. It shows the genesis.
	IsPlaceholder bool
}

// GetSchedule returns the configuration of the chain of Head.
func (v *View) GetSchedule(genesis *chain.Genesis) chain.Schedule {
	return chain.Schedule{Genesis: genesis, Changes: v.ConfigChanges}
}

// GetFinalSchedule returns the configuration of the final chain.
func (v *View) GetFinalSchedule(genesis *chain.Genesis) chain.Schedule {
	return chain.Schedule{Genesis: genesis, Changes: v.ConfigChanges[:v.FinalConfigChangeCount]}
}

// Sealed returns the seal entry of the newest sealed block, provisional or final.
func (v *View) Sealed() *chain.Entry {
	if v.SealedLength == 0 {
		return v.Final
	}
	return v.Tail[v.SealedLength-1]
}

// Head returns the newest entry of the view.
func (v *View) Head() *chain.Entry {
	if len(v.Tail) == 0 {
		return v.Final
	}
	return v.Tail[len(v.Tail)-1]
}

// SelectAccepted returns the view without the entries that are not committed.
func (v *View) SelectAccepted() *View {
	if v.AcceptedLength == len(v.Tail) {
		return v
	}
	accepted := *v
	accepted.Tail, accepted.PreconfirmedLength = v.Tail[:v.AcceptedLength], min(v.PreconfirmedLength, v.AcceptedLength)
	accepted.SealedLength = min(v.SealedLength, v.AcceptedLength)
	for accepted.SealedLength > 0 && v.Tail[accepted.SealedLength-1].Kind != chain.KindSeal {
		accepted.SealedLength--
	}
	return &accepted
}

// GetFinalBlock returns a block of the window, or nil.
func (v *View) GetFinalBlock(number uint64) *chain.Block {
	if number > v.Final.Block || v.Final.Block-number >= uint64(len(v.Blocks)) {
		return nil
	}
	return v.Blocks[uint64(len(v.Blocks))-1-(v.Final.Block-number)]
}

// GetEntries returns the entries that the view holds of a final, provisional or open block.
func (v *View) GetEntries(number uint64) []*chain.Entry {
	if block := v.GetFinalBlock(number); block != nil {
		return block.Entries
	}
	start := sort.Search(len(v.Tail), func(index int) bool { return v.Tail[index].Block >= number })
	end := sort.Search(len(v.Tail), func(index int) bool { return v.Tail[index].Block > number })
	return v.Tail[start:end]
}

// Freshness says what a gateway has proven recently. It is valid only at the moment it was read.
type Freshness struct {
	// Final is set if a live quorum leader vouches for the view.
	Final bool
	// Provisional is set if Final is, or if a solo leader vouches for the view.
	Provisional bool
	// Preconfirming is set if Final is and a majority of the brokers show recent progress.
	Preconfirming bool
	// Delegating is set on a producer that reaches the leader only through a gateway. It follows the final blocks, without a proof.
	Delegating bool
	// Recent is set while Provisional is, and for BriefOutageDuration afterwards.
	Recent bool
	// Behind is set if Final is not, and the view is known to lack more than a few final blocks.
	Behind bool
	// QuorumLapsed is set if Final rests only on the leader's belief: the quorum's own proof has expired, or the leader
	// has since reported that it has no quorum.
	QuorumLapsed bool
}

// HasQuorumProof reports whether a quorum has vouched for the view within the freshness bound.
func (f Freshness) HasQuorumProof() bool { return f.Final && !f.QuorumLapsed }

// IsAccepting reports whether the node takes payments on at least one path.
func (f Freshness) IsAccepting() bool { return f.Provisional || f.Delegating }

// HasRevertedPaymentFrom reports whether Reverted holds a payment from sender.
func (v *View) HasRevertedPaymentFrom(sender common.Address) bool {
	for _, payment := range chain.IteratePayments(v.Reverted) {
		if payment.Sender == sender {
			return true
		}
	}
	return false
}

// FindAbandonedPayment returns the payment with hash from Reverted or Unapplied, or nil.
func (v *View) FindAbandonedPayment(hash common.Hash) *chain.Payment {
	for _, payment := range chain.IteratePayments(slices.Concat(v.Reverted, v.Unapplied)) {
		if payment.Hash == hash {
			return payment
		}
	}
	return nil
}
