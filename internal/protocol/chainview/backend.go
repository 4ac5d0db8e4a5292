package chainview

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/effects"
	"github.com/zamora-pay/zanzibar/internal/protocol/rule"
)

// Errors of Backend. They are wrapped with a message for the client.
var (
	// ErrUnavailable means "not taken, try again or elsewhere": overload, a stale view, no producer in reach.
	ErrUnavailable = errors.New("unavailable")
	// ErrOverloaded is the ErrUnavailable of a gateway that sheds load.
	ErrOverloaded = fmt.Errorf("%w: the producers are overloaded", ErrUnavailable)
	// ErrUnfundedFlood is no verdict: the view may lack the payment that funds the sender.
	ErrUnfundedFlood = fmt.Errorf("%w: too many payments that lack funds are arriving", ErrUnavailable)
	// ErrUnfundedInOverload is no verdict either: the node may have shed the payment that funds the sender.
	ErrUnfundedInOverload = fmt.Errorf("%w: the sender lacks funds while this node sheds payments", ErrUnavailable)
	// ErrOutcomeUnknown means that a payment was forwarded and got no answer in time.
	ErrOutcomeUnknown = errors.New("outcome unknown, send the same bytes again")
	// ErrNotConfirmed means that a payment is accepted, but neither preconfirmed nor final in time.
	ErrNotConfirmed = errors.New("accepted, but not confirmed in time")
	// ErrPruned means that the block or state is older than what the cluster retains.
	ErrPruned = errors.New("pruned")
)

// InvalidPaymentError is the leader's verdict on a payment. Message starts with go-ethereum's text.
type InvalidPaymentError struct {
	Message string
	// IsNonceGap is set if the payment is ahead of ExpectedNonce, the sender's next nonce.
	IsNonceGap    bool
	ExpectedNonce uint64
	// ExecutedHash is the final payment that has the same intent and another hash, or zero.
	ExecutedHash common.Hash
}

// NewInvalidPaymentError returns the verdict with the text of a refusal or a rejection that is no nonce gap.
func NewInvalidPaymentError(message string) *InvalidPaymentError {
	return &InvalidPaymentError{Message: message, ExecutedHash: rule.ParseExecutedHash(message)}
}

func (e *InvalidPaymentError) Error() string { return e.Message }

// Status is the state of a payment, with the text of the wallet API.
type Status string

// The statuses.
const (
	StatusUnknown      Status = "unknown"
	StatusAccepted     Status = "accepted"
	StatusPreconfirmed Status = "preconfirmed"
	StatusVoid         Status = "void"
	StatusProvisional  Status = "provisional"
	StatusFinal        Status = "final"
	StatusRejected     Status = "rejected"
)

// PaymentRecord is what a node knows about one payment.
type PaymentRecord struct {
	Status Status
	// Payment is nil unless the chain holds the payment, at Slot.
	Payment *chain.Payment
	Slot    chain.Slot
	// Unplaced may be set if Payment is nil. It is the payment as a fork or an abandoned batch holds it.
	Unplaced *chain.Payment
	// BlockHash and BlockTime are set for StatusProvisional and StatusFinal.
	BlockHash common.Hash
	BlockTime uint64
	// Reason is set for StatusRejected, and so is RejectedSender unless the notice is of protocol version 1.
	Reason         string
	RejectedSender common.Address
	// Voided lists the slots that the payment had and that a void mark cancelled. They include Slot if the payment
	// had other transfers or events there.
	Voided []chain.Slot
	// FinalHeight and FinalTimestamp are those of the final block of the view that the record was read from. GetPayment
	// sets them.
	FinalHeight, FinalTimestamp uint64
	// HasQuorum is set by GetPayment and Submit if a live quorum leader vouches for that view.
	// Otherwise a majority elsewhere may know more.
	HasQuorum bool
	// IsUnstored is set by GetPayment for StatusProvisional until the block is known to be on a disk.
	IsUnstored bool
	// IsNewSoloView is set by GetPayment if the view lost its quorum only just now, so a quorum leader may be about to answer.
	IsNewSoloView bool
	// IsRepeat is set for a successful Submission if another one had the same bytes, and is the one that was paid.
	IsRepeat bool
	// RepeatDelay is how long the node had held the payment in its chain when that repeat arrived.
	RepeatDelay time.Duration
}

// Goal is what a Submission waits for.
type Goal uint8

// The goals.
const (
	// GoalAccepted waits until the payment is committed, which puts it on the disks of two producers.
	GoalAccepted Goal = iota
	// GoalConfirmed waits until the payment is preconfirmed or final.
	GoalConfirmed
	// GoalSealed is GoalConfirmed, but a provisional block also ends the wait.
	GoalSealed
)

// Submission is a client's request to sequence a payment.
type Submission struct {
	// Payment has passed chain.ParsePayment. Its sender need not be set.
	Payment *chain.Payment
	Goal    Goal
	Timeout time.Duration
	// AllowsSolo lets the node forward the payment while it hears no leader with a quorum. It does not change the Goal.
	AllowsSolo bool
	// DelegatedOrigin is set if the client has called a producer that cannot reach the leader. It is that producer's.
	DelegatedOrigin *chain.Origin
	// RequestTag is 0, or the same on every node for all attempts that a load balancer makes at one call.
	RequestTag uint32
	// ResponseIndex is equal in consecutive arguments of one Submit whose outcomes reach the client together.
	ResponseIndex int
	// ConnectionID identifies the client's connection, whose payments keep their order. It is 0 if there is none.
	ConnectionID uint64
	// SharesRefusal is set if the response also has a call that went to Backend.RefuseExcess.
	SharesRefusal bool
	// IsSelected is set if a filter of Backend.GetNonceFilter has admitted the payment.
	IsSelected bool
	// SubmittedAt is set by the Backend.
	SubmittedAt monotime.Time
	// Done is called exactly once, possibly before Submit returns and possibly on the node's event
	// loop. It must neither block nor call the Backend, nor keep the record's Payment. The error is an
	// *InvalidPaymentError, or wraps ErrUnavailable, ErrOutcomeUnknown or ErrNotConfirmed.
	Done func(PaymentRecord, error)
	// Writer is the connection on which Done queues the answer, or nil.
	Writer AnswerWriter
}

// AnswerWriter lets the caller of several Submission.Done send their answers in one write, and without a wake-up.
type AnswerWriter interface {
	// HoldWrites defers the writes until ReleaseWrites, which must follow promptly if and only if it returns true.
	HoldWrites() bool
	// ReleaseWrites writes what is queued. It never waits for the client.
	ReleaseWrites()
}

// Consistency says how current a view must be.
type Consistency struct {
	// Provisional accepts a solo leader's proof of freshness.
	Provisional bool
	// AllowsNoQuorum is for a read that stock clients pair with a send. It falls back to the view of a node that takes payments, or that
	// may have forwarded that send, although no quorum leader vouches for the view. A majority elsewhere may have newer final blocks.
	AllowsNoQuorum bool
	// Barrier demands a proof from a probe sent after the Request arrived, so that the view holds all that
	// any gateway had reported by then. Pending reads and null answers need it.
	Barrier bool
	// Pending goes with Barrier. It also demands that the view lack no accepted payment, as it may after a takeover.
	Pending bool
	// RefusesOldView refuses a solo view that is known to lack final blocks. Solo blocks and void marks must stay visible, so their reads leave it unset.
	RefusesOldView bool
	// AllowsLateBarrier meets Barrier on a view that is not fresh, and waits longer for a leader that answers late. A node far
	// from the leader never has a fresh view, but must show void marks.
	AllowsLateBarrier bool
}

// Account is the state of one address. An address that was never used has the zero value.
type Account struct {
	Balance uint256.Int
	Nonce   uint64
}

// Void is a void mark with the grade of its block.
type Void struct {
	Mark  chain.VoidMark
	Final bool
}

// NodeStatus is the answer to zanzibar_getStatus.
type NodeStatus struct {
	Role string
	// Leader is a node name, or empty if the node knows no leader.
	Leader        string
	SealedHeight  uint64
	FinalHeight   uint64
	Preconfirming bool
	// LogGateways names the gateways that a producer appends through. It is empty on a gateway.
	LogGateways []string
}

// Backend is the node behind the wallet and reader APIs. It is safe for concurrent use. Methods with
// a context may ask a producer; they fail with ErrUnavailable or ErrPruned rather than report a false absence.
type Backend interface {
	Genesis() *chain.Genesis
	GetStatus() NodeStatus

	// Submit hands payments to the node, in order. It does not block.
	Submit(submissions ...*Submission)
	// GetNonceFilter returns the caller's own copy of the filter by which the node sheds load, or false if it does not.
	GetNonceFilter() (filter NonceFilter, isShedding bool)
	// RefuseExcess takes payments that such a filter has not admitted. It does not block. It calls done on another
	// goroutine, once it has set each IsKnown.
	RefuseExcess(payments []ExcessPayment, done func())
	// ProposeConfigChange sends an approved change to the producers once. It does not block.
	ProposeConfigChange(change *chain.ConfigChange)

	// GetView returns the newest view, fresh or not, and a channel that is closed when a newer one exists.
	GetView() (*View, <-chan struct{})
	// GetFreshness evaluates the proofs of freshness now. A view that is read after it is at least as fresh.
	GetFreshness() Freshness
	// WaitForView returns a view that meets consistency. After 500 ms it fails with ErrUnavailable.
	WaitForView(ctx context.Context, consistency Consistency) (*View, error)

	// GetAccount returns the state of address after an entry of a recent view: its Head, or a seal.
	// It fails with ErrPruned if the node no longer holds that state.
	GetAccount(address common.Address, after chain.Position) (Account, error)
	// GetRecord is GetAccount for the state beside the accounts.
	GetRecord(key effects.Key, after chain.Position) (effects.Record, error)
	// GetPayment returns the current record of a payment. It waits for a barrier of any leader unless the payment is final or rejected.
	// StatusUnknown needs the barrier of a quorum leader, and two producers that lack the payment. Request.Detail can relax that.
	// If the barrier fails, the record that the stale view holds comes with the error.
	GetPayment(ctx context.Context, hash common.Hash) (PaymentRecord, error)

	// GetFinalBlock returns a block whose number is at most the final height of a view.
	GetFinalBlock(ctx context.Context, number uint64) (*chain.Block, error)
	// GetFinalSeal is GetFinalBlock for callers that need only the seal entry.
	GetFinalSeal(ctx context.Context, number uint64) (*chain.Entry, error)
	// GetFinalPayment returns the payment at an existing slot of a final block. It reads the history, so try the view first.
	GetFinalPayment(ctx context.Context, slot chain.Slot) (PaymentRecord, error)
	// GetPaymentPaths returns the Merkle paths of the payment at a slot of a final block, among the first leafCounts
	// payments. It reads the history. The error wraps ErrUnknownArchiveMethod if only GetFinalBlock can supply them.
	GetPaymentPaths(ctx context.Context, slot chain.Slot, leafCounts []uint32) (*chain.PaymentPaths, error)
	// FindFinalBlock returns the number of the final block with that hash. It does not wait for a barrier.
	FindFinalBlock(ctx context.Context, hash common.Hash) (number uint64, found bool, err error)
	// FindCertificate returns one certificate that proves the payment with hash at slot, or none. For a block
	// that is not final, it searches only the certificates of this node.
	FindCertificate(ctx context.Context, slot chain.Slot, hash common.Hash) (chain.BlockCertificates, error)
	// GetFinalityCertificate returns a complete certificate of a final block.
	GetFinalityCertificate(ctx context.Context, block chain.BlockSummary) (chain.FinalityCertificate, error)
	// GetVoids returns the void marks of the blocks fromBlock to toBlock of view, in order.
	GetVoids(ctx context.Context, view *View, fromBlock, toBlock uint64) ([]Void, error)
	// ListPayments returns up to limit final payments from or to address, at or after from, in chain order.
	// They include holds whose ID is address, so a caller that shows them checks chain.Payment.IsListedUnder.
	ListPayments(ctx context.Context, address common.Address, from chain.Slot, limit int) ([]PaymentRecord, error)
	// FindPageStart returns the slot from which ListPayments gives the last limit retained payments of address before
	// end, which is at most the first slot after a final block. It returns end if there is none.
	FindPageStart(ctx context.Context, address common.Address, end chain.Slot, limit int) (*chain.Slot, error)
}

// ErrUnknownArchiveMethod means that a producer of an earlier release lacks the method of a history request.
var ErrUnknownArchiveMethod = errors.New("a producer of an earlier release lacks this archive method")

// HolderAnswer is what one producer says about a payment that may be in its unresolved batches.
type HolderAnswer struct {
	// Payment is nil if those batches lack it.
	Payment *chain.Payment
	// MayLackBatches is set if the producer may have lost such a batch with a disk.
	MayLackBatches bool
}
