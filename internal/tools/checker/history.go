// Package checker defines the history that clients record during a run, and judges the five
// promises from it. It trusts no node: its evidence is what clients sent and received, the final
// chain, and the faults that were applied.
package checker

import (
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/proof"
)

// History is the record of one run. Every time in it is an offset from Origin, the start of the load.
type History struct {
	Origin time.Time
	// Duration is the length of the load. End is when observation stopped.
	Duration, End time.Duration
	Seed          uint64
	// Description states the workload and the client's hardware.
	Description []string
	// Genesis is nil for a plain Ethereum endpoint.
	Genesis *chain.Genesis
	// BoundChanges is in the order of the chain's configuration changes. It is new in format version 4.
	BoundChanges []BoundChange
	Nodes        []Node

	Payments []Payment
	// Statuses holds a last lookup for accepted payments that are not where their answer put them.
	Statuses []Status
	// Proofs is a sample of the confirmed payments.
	Proofs []Proof
	Reads  []Read
	// WalletCalls has an element for each payment of a run with --wallet-calls. It is new in format version 4.
	WalletCalls []WalletCalls

	// Blocks is the final chain from before the load until End, in order.
	Blocks []Block
	// ProvisionalBlocks holds the blocks that were fetched before they were final.
	ProvisionalBlocks []Block
	// Heads is ordered by SeenAt.
	Heads []Head
	Voids []Void

	Readers   []Reader
	Merchants []Merchant

	// Faults is ordered by BeganAt.
	Faults   []Fault
	Findings []Finding
	Usage    []Usage
	Floor    *Floor
}

// BoundChange is the freshness bound from a block on, after a change of the maximum round trip.
type BoundChange struct {
	Height uint64
	Bound  time.Duration
}

// The roles of a Node.
const (
	RoleProducer = "producer"
	RoleBroker   = "broker"
	RoleGateway  = "gateway"
)

// Node is a member of the cluster.
type Node struct {
	Name, Role string
}

// Outcome is the last answer that a payment got.
type Outcome uint8

// The outcomes. The values are part of the history format.
const (
	// OutcomeUnanswered means a timeout, a connection failure or error -32002: the payment may be accepted.
	OutcomeUnanswered Outcome = iota
	// OutcomeRefused means error -32005, or no connection to send on.
	OutcomeRefused
	// OutcomeNonceGap means that the payment was ahead of its sender's nonce.
	OutcomeNonceGap
	// OutcomeInvalid means a validation error.
	OutcomeInvalid
	// OutcomeAccepted means accepted without a position.
	OutcomeAccepted
	OutcomeProvisional
	OutcomePreconfirmed
	OutcomeFinal
	// OutcomeCount is the number of outcomes.
	OutcomeCount
)

var outcomeNames = [OutcomeCount]string{
	"unanswered", "refused", "nonce gap", "invalid", "accepted", "provisional", "preconfirmed", "final",
}

func (o Outcome) String() string { return outcomeNames[o] }

// IsAccepted reports whether the outcome obliges the cluster to seal or reject the payment.
func (o Outcome) IsAccepted() bool { return o >= OutcomeAccepted }

// IsConfirmed reports whether the outcome is a preconfirmation or a final receipt.
func (o Outcome) IsConfirmed() bool { return o >= OutcomePreconfirmed }

// Flags describe a payment.
type Flags uint8

// The flags. The values are part of the history format.
const (
	// FlagLarge marks a payment of a burst of large memos.
	FlagLarge Flags = 1 << iota
	// FlagOversized marks a payment over the size limit, which must be refused as invalid.
	FlagOversized
	// FlagConflict marks both of two different payments with one sender and nonce.
	FlagConflict
	// FlagHotSender marks a payment of the sender whose payments are spread over all endpoints.
	FlagHotSender
	// FlagHeld marks a payment whose first send waited for a resend of a lower nonce.
	FlagHeld
	// FlagFailed marks a payment with a failed attempt. It is a miss whatever its outcome.
	FlagFailed
	// FlagUnfunded marks a payment whose fee cap exceeds the balance, which must be refused as invalid.
	FlagUnfunded
)

// Microseconds is a compact duration of up to 71 minutes.
type Microseconds uint32

// ToMicroseconds converts duration, clamping it to the range of the type.
func ToMicroseconds(duration time.Duration) Microseconds {
	return Microseconds(min(max(duration.Microseconds(), 0), 1<<32-1))
}

// Duration converts m.
func (m Microseconds) Duration() time.Duration { return time.Duration(m) * time.Microsecond }

// Payment is one scheduled submission. Two records may have the same Hash. It holds no pointer.
type Payment struct {
	Hash        common.Hash
	ScheduledAt time.Duration
	// Slot is the position in the answer, for OutcomeProvisional and above.
	Slot chain.Slot
	// Sender is a wallet index.
	Sender, Nonce uint32
	// FirstSendDelay, LastSendDelay and Latency count from ScheduledAt.
	FirstSendDelay, LastSendDelay, Latency Microseconds
	// Merchant is one more than the index in History.Merchants that watches the receiver, or 0.
	Merchant uint32
	// RefusalMilliseconds is the longest time from a send to its refusal, rounded up, or 0 if no call was refused.
	RefusalMilliseconds uint16
	// PlannedNode and AnsweringNode index History.Nodes. They differ after a failover.
	PlannedNode, AnsweringNode uint8
	// AttemptCount saturates at 255.
	AttemptCount uint8
	Outcome      Outcome
	Flags        Flags
}

// AnsweredAt returns the time of the last answer.
func (p *Payment) AnsweredAt() time.Duration { return p.ScheduledAt + p.Latency.Duration() }

// The statuses of the wallet API that the checks depend on.
const (
	StatusUnknown      = "unknown"
	StatusPreconfirmed = "preconfirmed"
	StatusVoid         = "void"
	StatusFinal        = "final"
	StatusRejected     = "rejected"
)

// Status is an answer to zanzibar_getTransactionStatus. A rejection has the time of its first sighting.
type Status struct {
	Hash           common.Hash
	SeenAt         time.Duration
	Status, Reason string
	Voided         []chain.Slot
}

// Proof holds the proofs of History.Payments[Payment].
type Proof struct {
	Payment int
	// Preconfirmation is nil if the payment was answered as final, or if no node returned one.
	Preconfirmation *proof.Preconfirmation
	// PaymentProof is the answer to zanzibar_getPaymentProof, or nil if no node returned one.
	PaymentProof *proof.PaymentProof
	// IsPaymentProofRequested is false only in a history of format version 1.
	IsPaymentProofRequested bool
}

// ReadKind is the method of a Read.
type ReadKind uint8

// The read kinds. The values are part of the history format.
const (
	ReadStatus ReadKind = iota
	ReadBalance
	ReadPendingNonce
	ReadReceipt
	// ReadKindCount is the number of kinds.
	ReadKindCount
)

// ReadResult classifies the answer to a Read.
type ReadResult uint8

// The read results. The values are part of the history format.
const (
	// ReadFailed means an error or no answer.
	ReadFailed ReadResult = iota
	// ReadAbsent means null, the status "unknown" or a zero balance.
	ReadAbsent
	ReadPresent
	// ReadPreconfirmed and ReadFinal come with a Slot.
	ReadPreconfirmed
	ReadFinal
)

// Read is one lookup about History.Payments[Payment] or its sender. It holds no pointer.
type Read struct {
	ScheduledAt time.Duration
	Slot        chain.Slot
	Latency     Microseconds
	Payment     uint32
	// Nonce is the answer to ReadPendingNonce.
	Nonce  uint32
	Node   uint8
	Kind   ReadKind
	Result ReadResult
	// IsOld marks a receipt read of a payment that has had ample time to become final.
	IsOld bool
}

// Block is a block as the wallet API served it.
type Block struct {
	Number           uint64
	Hash, ParentHash common.Hash
	Payments         []common.Hash
	FetchedAt        time.Duration
}

// Head is the first announcement of a block by any node.
type Head struct {
	Number uint64
	Hash   common.Hash
	SeenAt time.Duration
	// IsFinal is set if a node announced the block on the default path.
	IsFinal bool
}

// Void is the first sighting of a void mark on any node.
type Void struct {
	Mark    chain.VoidMark
	SeenAt  time.Duration
	IsFinal bool
}

// Reader is what one subscriber of the sequence stream received, over all its connections.
type Reader struct {
	IsStalling bool
	// IsBinary is the encoding of the stream. Content digests are comparable within one encoding.
	IsBinary bool
	// HasHashDigests is set if the reader computed ReaderSeal.HashDigest.
	HasHashDigests bool
	Seals          []ReaderSeal
	// Discontinuities lists events that did not continue the stream.
	Discontinuities []Discontinuity
	ReconnectCount  int
	// ExpiredCursorCount counts restarts from a block number after error -32001.
	ExpiredCursorCount int
}

// ReaderSeal is a seal event, with the payments that preceded it.
type ReaderSeal struct {
	Number       uint64
	Hash         common.Hash
	PaymentCount uint32
	// ContentDigest covers the transactions as received. HashDigest is ComputeHashDigest of their hashes.
	ContentDigest, HashDigest uint64
	ReceivedAt                time.Duration
}

// Discontinuity is a gap or a repeat in a reader's stream.
type Discontinuity struct {
	ReceivedAt         time.Duration
	Expected, Received chain.Slot
}

// Merchant is what one subscriber of the payments stream received about payments to its addresses.
type Merchant struct {
	Events []MerchantEvent
	// ReconnectCount counts the lost connections that had a subscription.
	ReconnectCount int
}

// MerchantEvent is one payment event. One without a Hash is the void of all positions from Slot on, which
// a gateway sends to a merchant that resumes there with payments that it never saw.
type MerchantEvent struct {
	Hash       common.Hash
	Slot       chain.Slot
	ReceivedAt time.Duration
	Status     string
}

// Fault is one action of "zanzibar devnet fault", with node names in place of selectors.
type Fault struct {
	// The action took effect between BeganAt and InForceAt.
	BeganAt, InForceAt time.Duration
	Action             string
	// From holds the nodes of a process action. A heal of everything has neither From nor To.
	From, To []string
	IsOneWay bool
	// Text is the action as a user would type it.
	Text string
}

// Finding is a scenario's evidence that a fault took effect, or a figure beside its target.
type Finding struct {
	Name     string `json:"name"`
	Measured string `json:"measured"`
	Target   string `json:"target,omitempty"`
	IsMet    bool   `json:"met"`
	// IsRequired is set for the effect of a fault. A run in which it is not met proves nothing.
	IsRequired bool `json:"required"`
}

// Usage is the resource use of one process during the load.
type Usage struct {
	Node            Node
	CPUCores        float64
	PeakMemoryBytes uint64
}

// Floor holds the costs of the machine, measured just before the load.
type Floor struct {
	RoundTripMedian, FsyncMedian      time.Duration
	QuorumWriteMedian, QuorumWriteP99 time.Duration
}
