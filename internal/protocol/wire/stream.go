package wire

import (
	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// Microseconds is a duration on the wire.
type Microseconds = uint64

// The greatest lengths of the lists that no signature covers. A receiver drops a gateway's message that exceeds one.
const (
	MaxOriginCount      = 4096
	MaxKnownCount       = 8
	MaxCertificateCount = 2
)

// Append carries one new entry: from the leader to its peers and to the log, and on to followers.
type Append struct {
	Entry *chain.Entry
	// Origins lists the gateways whose clients wait for this entry or an earlier one. It is only a hint, which no signature covers.
	Origins []uint16
	// IsUnconfirmed is described at FetchResult.
	IsUnconfirmed bool `rlp:"-"`
}

// TLSSignature is a signature by the key with which a node opens its links. The operator revokes that key on every node, outside the
// chain, so a node that has missed the change of a signing key can still rely on it.
type TLSSignature struct {
	// Certificate is the signer's, in DER form.
	Certificate, Signature []byte
}

// Heartbeat is a leader's signed report of its positions. The leader sends one whenever a position
// advances and on a timer when idle, so that an idle stream differs from a frozen one.
type Heartbeat struct {
	Producer uint8
	// Incarnation is drawn at random at each start. Counter orders the heartbeats of one incarnation.
	Incarnation uint64
	Counter     uint64
	// Epoch is the sender's latest quorum epoch.
	Epoch uint64
	// Live is set by a quorum leader with a committed open and a recent peer ack, and Solo by any
	// other leader. A heartbeat with neither only reports positions, as a leader does after its handover.
	Live bool
	Solo bool
	// Takeover changes whenever an epoch starts without a handover, which may have lost submissions.
	Takeover uint64
	// Preconfirming is set while a majority of the brokers show recent progress to the leader.
	Preconfirming bool
	// Tip is the newest entry that the sender has written.
	Tip       chain.Position
	TipIsSeal bool
	// Committed is the newest entry known to be committed, and Final the newest seal known to be final.
	Committed chain.Position
	Final     chain.Position
	// Sealed is the newest seal to show: Final, or a later provisional seal.
	Sealed chain.Position
	// SealAge is the time since the newest seal in the chain of Tip. It is raised so that no producer seals before it reaches the interval.
	SealAge Microseconds
	// Proof is set only in a signed heartbeat.
	Proof SealProof
	// Certificates holds the newest certificate of each of the last blocks, at most two.
	Certificates []*chain.Certificate
	// TLSSignature is set only in a signed heartbeat. Signature covers it, so no gateway can remove it.
	TLSSignature TLSSignature
	Signature    chain.Signature
	// UnstoredCount is the number of blocks up to Sealed that are not on the sender's disk yet. Their payments get no provisional receipt.
	UnstoredCount uint64 `rlp:"optional"`
	// BrokerClocks holds the newest LogView.Clock of each broker, or 0, by which that broker dates a signed heartbeat.
	BrokerClocks []uint64 `rlp:"optional"`
	// KeyDigest is chain.Schedule.ComputeKeyDigest of the sender's final chain. It is set only in a signed heartbeat.
	KeyDigest common.Hash `rlp:"optional"`
	// FinalityCertificates holds complete certificates of the newest final blocks, ascending, at most
	// MaxFinalityVoteCount. It is set only in a signed heartbeat.
	FinalityCertificates []chain.FinalityCertificate `rlp:"optional"`
}

// SealProof holds clock readings of other nodes that happened before a seal of block Height was published. An unknown one is 0.
type SealProof struct {
	Height uint64
	// ProducerClocks holds a PeerStatus.Clock of each producer, and BrokerClocks a LogView.Clock of each broker.
	ProducerClocks [chain.ProducerCount]uint64
	BrokerClocks   []uint64
}

// GetStoredHeight returns the newest block up to Sealed that is on the sender's disk.
func (h *Heartbeat) GetStoredHeight() uint64 { return h.Sealed.Block - h.UnstoredCount }

// GetBrokerClock returns the reading of that broker's clock that preceded the heartbeat, or 0 if it has none up to now.
func (h *Heartbeat) GetBrokerClock(broker uint8, now monotime.Time) monotime.Time {
	if int(broker) >= len(h.BrokerClocks) || h.BrokerClocks[broker] > uint64(now) {
		return 0
	}
	return monotime.Time(h.BrokerClocks[broker])
}

// Statement returns the bytes that Signature covers.
func (h *Heartbeat) Statement() []byte {
	unsigned := *h
	unsigned.Signature = chain.Signature{}
	return chain.MustEncodeRLP(&unsigned)
}

// GetTLSStatement returns the bytes that TLSSignature covers.
func (h *Heartbeat) GetTLSStatement() []byte {
	unsigned := *h
	unsigned.TLSSignature = TLSSignature{}
	return append([]byte{byte(chain.DomainHeartbeat)}, unsigned.Statement()...)
}

// ListPositions returns the position of every entry that the heartbeat names.
func (h *Heartbeat) ListPositions() []chain.Position {
	positions := []chain.Position{h.Final, h.Sealed, h.Committed, h.Tip}
	for _, certificate := range h.Certificates {
		positions = append(positions, certificate.Prefix.Position)
	}
	return positions
}

// Supersedes reports whether h replaces previous, an earlier heartbeat of the same producer or nil.
func (h *Heartbeat) Supersedes(previous *Heartbeat) bool {
	return previous == nil || h.Incarnation != previous.Incarnation || h.Counter > previous.Counter
}

// Fetch asks for the ancestors of Target, and Target itself, that the requester lacks.
type Fetch struct {
	ID     uint64
	Target chain.Position
	// Known lists entries that the requester holds. The result starts after the newest of them that
	// is an ancestor of Target.
	Known []chain.Position
	// WithinBlock limits the result to the block of Target, so that no entry of Known need be an ancestor.
	WithinBlock bool
	// Broker and Producer route the request and the result through a gateway on LaneLog.
	Broker   uint8
	Producer uint8
}

// FetchResult answers a Fetch with consecutive entries, oldest first. It may stop before the target,
// and it is empty if the sender cannot connect the target to a known entry.
type FetchResult struct {
	ID       uint64
	Entries  []*chain.Entry
	Producer uint8
	// Broker and its TLSSignature are set only in a result on LaneLog that has entries.
	Broker       uint8        `rlp:"optional"`
	TLSSignature TLSSignature `rlp:"optional"`
	// IsUnconfirmed is set by a receiver that cannot rule out that a retired key has signed the entries.
	IsUnconfirmed bool `rlp:"-"`
}

// GetTLSStatement returns the bytes that TLSSignature covers. Entries must not be empty. The hash of the last covers the others.
func (r *FetchResult) GetTLSStatement() []byte {
	return append([]byte{byte(chain.DomainEntry)}, r.Entries[len(r.Entries)-1].Hash[:]...)
}
