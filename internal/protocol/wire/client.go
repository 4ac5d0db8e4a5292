package wire

import (
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/envelope"
)

const (
	// MaxWait bounds the wait of a payment for an earlier nonce while its sender is inactive. Each payment of the
	// sender that executes or fills a missing nonce starts it again, because the gap may then still close.
	MaxWait = 2 * time.Second
	// MaxActiveWait bounds that wait whatever the sender does.
	MaxActiveWait = 30 * time.Second
	// LargePaymentBytes is the size from which a payment is paced and has budgets of its own, so that a burst of large payments
	// cannot fill the queues, links and disks ahead of small ones.
	LargePaymentBytes = 4 << 10
	// LargeEnvelopeBytes is that size for an envelope, which then has room for 80 transfers of an asset.
	LargeEnvelopeBytes = 8 << 10
	// TrackedExtraBytes estimates the memory of a payment at its origin, besides its transaction.
	TrackedExtraBytes = 1024
	// MaxParkedBytesPerOrigin bounds an origin's small payments, and separately its large ones, that wait at the leader for a nonce or
	// for funds. It counts TrackedExtraBytes. Only the leader can end that wait, so it enforces this budget for the origin.
	MaxParkedBytesPerOrigin = 32 << 20
)

// IsLargePayment reports whether the transaction raw has LargePaymentBytes or more, or LargeEnvelopeBytes.
func IsLargePayment(raw []byte) bool {
	return len(raw) >= LargePaymentBytes && (len(raw) >= LargeEnvelopeBytes || !envelope.IsEnvelope(raw))
}

// Probe asks a producer for a ProducerReport, or a broker for a BrokerReport.
type Probe struct {
	Nonce uint64 `proto:"1"`
	// Subscribe asks the receiver to push new entries and heartbeats until a probe without it
	// arrives or probes stop.
	Subscribe bool `proto:"2"`
	// Barrier asks a leader to answer only when it knows that no newer leader existed when the probe arrived.
	Barrier bool `proto:"3"`
	// Relay asks a follower to pass the probe to its leader, which Origin cannot reach.
	Relay  bool   `proto:"4"`
	Origin NodeID `proto:"5"`
	// Tip and Heartbeat tell a producer without a leader what the gateway holds. The producer trusts
	// neither without a signature. Tip is zero exactly while the gateway hears both a live leader and the receiver.
	Tip       chain.Position `proto:"6"`
	Heartbeat *Heartbeat     `proto:"7,optional"`
	// EarlierHeartbeat is set if the gateway may lack the committed entry of Heartbeat. It is the newest whose committed entry
	// the gateway holds, and so proves the entries up to that one to a producer that no quorum leader confirms.
	EarlierHeartbeat *Heartbeat `proto:"8,optional"`
	// Certificates holds the gateway's newest ones after it has lost the leader, at most MaxCertificateCount. The last
	// of them may have reached only the gateways whose clients were waiting.
	Certificates []*chain.Certificate `proto:"9"`
	// Final is a seal that an embedded gateway knows to be final, for its own producer. Any other receiver ignores it.
	Final chain.Position `proto:"10"`
	// PeersCoveredAt is set like Final. It is a reading of the clock that the two share: the gateway's view holds, or has
	// the outcome of, every payment that the other two producers had stored by then.
	PeersCoveredAt uint64 `proto:"11"`
	// KeyDigest is chain.Schedule.ComputeKeyDigest of a gateway's final view.
	KeyDigest common.Hash `proto:"12"`
	// IsLight asks for Excerpts in place of entries. Such a gateway answers no Fetch.
	IsLight bool `proto:"20"`
}

// RemoveHeartbeats removes each heartbeat of the probe for which isInvalid returns true.
func (p *Probe) RemoveHeartbeats(isInvalid func(*Heartbeat) bool) {
	for _, heartbeat := range []**Heartbeat{&p.Heartbeat, &p.EarlierHeartbeat} {
		if *heartbeat != nil && isInvalid(*heartbeat) {
			*heartbeat = nil
		}
	}
}

// NoProducer is the producer index that means "none".
const NoProducer = 0xff

// ProducerReport answers a Probe.
type ProducerReport struct {
	Nonce  uint64 `proto:"1"`
	Origin NodeID `proto:"2"`
	// Producer is the author of the report, which a follower may have relayed.
	Producer    uint8  `proto:"3"`
	Incarnation uint64 `proto:"4"`
	// Confirmed is set if the report meets Probe.Barrier.
	Confirmed bool `proto:"5"`
	// Leader is the live quorum leader or solo leader that the sender knows, or NoProducer.
	Leader uint8 `proto:"6"`
	// Heartbeat holds the sender's positions at the time of the answer. It is set by a leader, and by a
	// follower that has no leader and holds a provisional seal.
	Heartbeat *Heartbeat     `proto:"7,optional"`
	Final     chain.Position `proto:"8"`
	// Overloaded is set while the producer has a standing queue of payments.
	Overloaded bool `proto:"9"`
	// Delegating tells the producer's embedded gateway that its payments reach the leader through a gateway process.
	Delegating bool `proto:"10"`
	// Provisional is the newest provisional seal of the sender's chain, or zero. It is set by followers too.
	Provisional chain.Position `proto:"11"`
	// ForwardingLossCount rises when the sender loses its connection to a peer to which it has just passed payments.
	// The gateways then submit theirs again.
	ForwardingLossCount uint64        `proto:"12"`
	Stored              StoredBatches `proto:"13"`
	// IsLeaderIndirect is set if the sender reaches Leader only through its other peer. It then passes on payments, but no probes.
	IsLeaderIndirect bool `proto:"14"`
	// NextHandover is set by a leader. Its time counts from the arrival of the probe.
	NextHandover PlannedHandover `proto:"15"`
}

// StoredBatches describes every payment that a producer has stored. Unless IsForked is set, each of them
// is in the chain of Tip, or is final or rejected in a block up to ResolvedHeight.
type StoredBatches struct {
	// Tip is the last unresolved batch, or zero if there is none.
	Tip            chain.Position `proto:"1"`
	ResolvedHeight uint64         `proto:"2"`
	// IsForked is set if no quorum batch has all unresolved batches in its chain.
	IsForked bool `proto:"3"`
	// MayLackBatches is set if the producer may have lost an unresolved batch with a disk. Its lack of a payment then proves nothing.
	MayLackBatches bool `proto:"4"`
}

// BrokerReport answers a Probe.
type BrokerReport struct {
	Nonce uint64 `proto:"1"`
	// Recovering is set while the broker catches up after a start. Such a report proves no freshness.
	Recovering bool `proto:"2"`
	// Tip is the quorum entry of highest rank that the broker holds.
	Tip chain.Position `proto:"3"`
	// Changes holds the final changes that the broker knows, in an answer to another broker.
	Changes []chain.ConfigChange `proto:"5"`
	// The remaining fields are set only on LanePeer. The sender acks no entry of a generation below FenceGeneration.
	FenceGeneration uint64 `proto:"7"`
	// IsFenceUnknown is set if the sender has lost its disk, and may have lost a fence with it.
	IsFenceUnknown bool `proto:"8"`
	// ChangesGeneration is the generation for which `zanzibar recover` installed a prefix of Changes.
	ChangesGeneration uint64 `proto:"9"`
}

// submissionOverheadBytes is the size estimate of a Submission without its transaction.
const submissionOverheadBytes = 48

// MaxSubmitBytes bounds EstimateBytes of a gateway's Submit, which a producer handles in one step and drops if it is larger.
// It has room for 256 KiB of the shortest transactions and one of the longest.
const MaxSubmitBytes = 1 << 20

// Submit carries payments toward the leader. A producer that cannot reach it sends them to a gateway.
type Submit struct {
	// Origin is the node whose gateway took the payments.
	Origin NodeID `proto:"1"`
	// ForwardCount is the number of producers that have forwarded the message.
	ForwardCount uint8        `proto:"2"`
	Payments     []Submission `proto:"3"`
	// NextHop is the producer to which a verifier passes the message.
	NextHop uint8 `proto:"4"`
	// RouteProbe is set in a Submit without payments. It waits in the queues in which payments wait, and the leader returns it to Origin.
	RouteProbe *RouteProbe `proto:"5,optional"`
	// Incarnation is that of Origin. A batch records both as the chain.Origin of the payments.
	Incarnation uint32 `proto:"6"`
}

// RouteProbe measures the progress of one of a gateway's routes to the leader.
type RouteProbe struct {
	// Checker is the producer or verifier that checks the signatures on this route.
	Checker NodeID `proto:"1"`
	// Round is the same in the probes that the gateway sends on all routes at one time.
	Round uint64 `proto:"2"`
	// QueueTime is how long the probe has waited for the signature check and for the leader's sequencer.
	QueueTime Microseconds `proto:"3"`
	// CheckRate is the number of payments per second that Checker can check beside a leader's work, or 0 if unknown.
	CheckRate uint32 `proto:"4"`
}

// Submission is one payment in a Submit.
type Submission struct {
	Raw []byte `proto:"1"`
	// Sender is zero until a producer or a verifier has recovered it. A producer ignores a gateway's value.
	Sender common.Address `proto:"2"`
	// MaxWait bounds the wait for an earlier nonce or for funds.
	MaxWait Microseconds `proto:"3"`
	// NeedsAcceptance is set if the client waits for the commit rather than for the preconfirmation.
	NeedsAcceptance bool `proto:"4"`
	// RejectIf is set for an abandoned payment that was refused for this reason at a position that is
	// now final, and that is not in the chain. If the reason still holds, the leader writes a rejection.
	// A producer ignores a gateway's value.
	RejectIf RefusalCode `proto:"5"`
	// AttemptID is returned in a Refusal. The origin gives one value to all copies that it sends for the same calls.
	AttemptID uint32 `proto:"6"`
	// MergedCount is the number of further copies from the same origin that a leader has merged into this one.
	MergedCount uint32 `proto:"8"`
	// IsResubmitted is set if a chain has held the payment. Its origin, not a client, then sends it again after a refusal.
	IsResubmitted bool `proto:"9"`
	// FirstOrigin is recorded in place of the Submit's origin. It is set for a payment that a chain has held, or that a
	// producer has delegated. A gateway is believed: a false value gives a call a success that it could fake itself.
	FirstOrigin *chain.Origin `proto:"10,optional"`
	// FeePayer is set like Sender, for an envelope.
	FeePayer common.Address `proto:"11"`
	// ExecutedHash goes with RejectIf. It is the final payment that has the same intent, or zero.
	ExecutedHash common.Hash `proto:"12"`
	// Payment is the decoded form. A producer sets it before its state machine sees the message.
	Payment *chain.Payment `proto:"-"`
}

// RefusalCode classifies a Refusal.
type RefusalCode uint8

// The refusal codes. The values are part of the wire format.
const (
	// RefusalUnavailable means overload or no leader. It says nothing about the payment.
	RefusalUnavailable RefusalCode = 1 + iota
	// RefusalInvalid means that the payment is invalid in every state.
	RefusalInvalid
	// RefusalNonceTooLow is also the answer to a payment that is already in the chain, and to one that has expired.
	RefusalNonceTooLow
	RefusalNonceTooHigh
	RefusalInsufficientFunds
	// RefusalRejected means that the chain holds a rejection of the payment.
	RefusalRejected
	// RefusalFeeCapTooLow means that the payment does not cover the base fee of the open block.
	RefusalFeeCapTooLow
	// RefusalFailed is any other reason of package rule, which a later state may remove.
	RefusalFailed
)

// ConfigProposal asks a producer to record an approved change when it leads.
type ConfigProposal struct {
	Change chain.ConfigChange `proto:"1"`
}

// KeyChanges tells a broker or a producer the final configuration changes, from the first to the last that replaces a key.
// The receiver verifies their approvals and Attestations.
type KeyChanges struct {
	Changes []chain.ConfigChange `proto:"1"`
	// Attestations prove that Changes are final, if two producers have made them.
	Attestations []KeyAttestation `proto:"2"`
}

// KeyAttestation is a producer's answer to KeyChanges.
type KeyAttestation struct {
	chain.KeyAttestation `proto:"1"`
	TLSSignature         TLSSignature `proto:"2"`
}

// GetTLSStatement returns the bytes that TLSSignature covers.
func (a *KeyAttestation) GetTLSStatement() []byte {
	return append([]byte{byte(chain.DomainKeyAttestation)}, a.Statement()...)
}

// refusalOverheadBytes is the size estimate of a Refusal without its text.
const refusalOverheadBytes = 192

// parkedPaymentBytes is the encoded size of a ParkedPayment.
const parkedPaymentBytes = common.HashLength + common.AddressLength + 6

// Refusal says that one submission was not sequenced. A sequenced payment gets no message: its
// origin finds it in the stream.
type Refusal struct {
	Hash common.Hash `proto:"1"`
	// AttemptID is that of the Submission.
	AttemptID uint32      `proto:"2"`
	Code      RefusalCode `proto:"3"`
	Message   string      `proto:"4"`
	// ExpectedNonce is the sender's next nonce, for RefusalNonceTooHigh.
	ExpectedNonce uint64 `proto:"5"`
	// At is the entry after which the leader judged the payment. The verdict holds once that entry is
	// accepted. It is zero if the verdict does not depend on state.
	At chain.Position `proto:"6"`
	// Sender and its Balance are set if the verdict depends on state. The state after At may have a higher balance.
	Sender  common.Address `proto:"7"`
	Balance uint256.Int    `proto:"8"`
	// MergedCount is that of the Submission. The refusal answers those copies too.
	MergedCount uint32 `proto:"9"`
	// IsEviction is set on a RefusalUnavailable after which the leader no longer has the payment parked.
	IsEviction bool `proto:"10"`
	// ValidBefore is set if the payment has expired. The verdict holds only once a final block has that timestamp.
	ValidBefore uint64 `proto:"11"`
	// IsReturned is set on an eviction from a full parking table, if the payment lacks only an earlier nonce. Its origin
	// may then hold it and send it again.
	IsReturned bool `proto:"12"`
}

// Refusals carries refusals back to the origin of the payments.
type Refusals struct {
	Origin   NodeID    `proto:"1"`
	Refusals []Refusal `proto:"2"`
	// Dequeued holds large payments that have left the leader's queue, whatever the result. The origin then sends the next ones.
	Dequeued []common.Hash `proto:"3"`
	// Parked holds payments that wait at the producer Leader for an earlier nonce. It repeats them every second.
	Parked []ParkedPayment `proto:"4"`
	Leader uint8           `proto:"5"`
}

// ParkedPayment is an element of Refusals.Parked.
type ParkedPayment struct {
	Hash   common.Hash    `proto:"1"`
	Sender common.Address `proto:"2"`
}
