package wire

import (
	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/base/protostruct"
	"github.com/zamora-pay/zanzibar/internal/base/sha256fast"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/membership"
)

// Microseconds is a duration on the wire.
type Microseconds = uint64

// The greatest lengths of the lists that no signature covers. A receiver drops a gateway's message that exceeds one.
const (
	MaxOriginCount      = 4096
	MaxKnownCount       = 8
	MaxCertificateCount = 2
)

// heartbeatBufferBytes holds the statement of a usual heartbeat.
const heartbeatBufferBytes = 2 << 10

// Append carries one new entry: from the leader to its peers and to the log, and on to followers.
type Append struct {
	Entry *chain.Entry `proto:"1"`
	// Origins lists the gateways whose clients wait for this entry or an earlier one. It is only a hint, which no signature covers.
	Origins []uint16 `proto:"2"`
	// IsUnconfirmed is described at FetchResult.
	IsUnconfirmed bool `proto:"-"`
}

// TLSSignature is a signature by the key with which a node opens its links. The operator revokes that key on every node, outside the
// chain, so a node that has missed the change of a signing key can still rely on it.
type TLSSignature struct {
	// Certificate is the signer's, in DER form.
	Certificate []byte `proto:"1"`
	Signature   []byte `proto:"2"`
}

// Heartbeat is a leader's signed report of its positions. The leader sends one whenever a position
// advances and on a timer when idle, so that an idle stream differs from a frozen one.
type Heartbeat struct {
	Signed   protostruct.Signed `proto:"1"`
	Producer uint8              `proto:"2"`
	// Incarnation is drawn at random at each start. Counter orders the heartbeats of one incarnation.
	Incarnation uint64 `proto:"3"`
	Counter     uint64 `proto:"4"`
	// Epoch is the sender's latest quorum epoch.
	Epoch uint64 `proto:"5"`
	// Live is set by a quorum leader with a committed open and a recent peer ack, and Solo by any
	// other leader. A heartbeat with neither only reports positions, as a leader does after its handover.
	Live bool `proto:"6"`
	Solo bool `proto:"7"`
	// Takeover changes whenever an epoch starts without a handover, which may have lost submissions.
	Takeover uint64 `proto:"8"`
	// Preconfirming is set while a majority of the brokers show recent progress to the leader.
	Preconfirming bool `proto:"9"`
	// Tip is the newest entry that the sender has written.
	Tip       chain.Position `proto:"10"`
	TipIsSeal bool           `proto:"11"`
	// Committed is the newest entry known to be committed, and Final the newest seal known to be final.
	Committed chain.Position `proto:"12"`
	Final     chain.Position `proto:"13"`
	// Sealed is the newest seal to show: Final, or a later provisional seal.
	Sealed chain.Position `proto:"14"`
	// SealAge is the time since the newest seal in the chain of Tip. It is raised so that no producer seals before it reaches the interval.
	SealAge Microseconds `proto:"15"`
	// Proof is set only in a signed heartbeat.
	Proof SealProof `proto:"16"`
	// Certificates holds the newest certificate of each of the last blocks, at most two.
	Certificates []*chain.Certificate `proto:"17"`
	// TLSSignature is set only in a signed heartbeat. Signature covers it, so no gateway can remove it.
	TLSSignature TLSSignature    `proto:"18,unsigned"`
	Signature    chain.Signature `proto:"19,unsigned"`
	// UnstoredCount is the number of blocks up to Sealed that are not on the sender's disk yet. Their payments get no provisional receipt.
	UnstoredCount uint64 `proto:"20"`
	// BrokerClocks holds the newest LogView.Clock of each broker, or 0, by which that broker dates a signed heartbeat.
	BrokerClocks []uint64 `proto:"21"`
	// KeyDigest is chain.Schedule.ComputeKeyDigest of the sender's final chain. It is set only in a signed heartbeat.
	KeyDigest common.Hash `proto:"22"`
	// FinalityCertificates holds complete certificates of the newest final blocks, ascending, at most
	// MaxFinalityVoteCount. It is set only in a signed heartbeat.
	FinalityCertificates []chain.FinalityCertificate `proto:"23"`
	// QuorumAge is set with Live. It is the time since a quorum is proven to have followed the sender.
	QuorumAge Microseconds `proto:"24"`
}

// SealProof holds clock readings of other nodes that happened before a seal of block Height was published. An unknown one is 0.
type SealProof struct {
	Height uint64 `proto:"1"`
	// ProducerClocks holds a PeerStatus.Clock of each producer, and BrokerClocks a LogView.Clock of each broker.
	ProducerClocks [membership.IndexLimit]uint64 `proto:"2"`
	BrokerClocks   []uint64                      `proto:"3"`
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

// Statement returns the bytes that Signature covers: the statement in Signed, and the hash of TLSSignature.
func (h *Heartbeat) Statement() []byte {
	buffer := protostruct.Append(make([]byte, 0, heartbeatBufferBytes), &h.TLSSignature)
	tlsHash := sha256fast.Sum256(buffer)
	return append(protostruct.AppendStatement(buffer[:0], h), tlsHash[:]...)
}

// GetTLSStatement returns the bytes that TLSSignature covers.
func (h *Heartbeat) GetTLSStatement() []byte {
	return protostruct.AppendStatement(append(make([]byte, 0, heartbeatBufferBytes), byte(chain.DomainHeartbeat)), h)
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
	ID     uint64         `proto:"1"`
	Target chain.Position `proto:"2"`
	// Known lists entries that the requester holds. The result starts after the newest of them that
	// is an ancestor of Target.
	Known []chain.Position `proto:"3"`
	// WithinBlock limits the result to the block of Target, so that no entry of Known need be an ancestor.
	WithinBlock bool `proto:"4"`
	// Broker and Producer route the request and the result through a gateway on LaneLog.
	Broker   uint8 `proto:"5"`
	Producer uint8 `proto:"6"`
	// MaxBytes, unless it is 0, bounds the entries of the result. A result always has room for one entry.
	MaxBytes uint64 `proto:"7"`
}

// FetchResult answers a Fetch with consecutive entries, oldest first. It may stop before the target,
// and it is empty if the sender cannot connect the target to a known entry.
type FetchResult struct {
	ID       uint64         `proto:"1"`
	Entries  []*chain.Entry `proto:"2"`
	Producer uint8          `proto:"3"`
	// Broker and its TLSSignature are set only in a result on LaneLog that has entries.
	Broker       uint8        `proto:"4"`
	TLSSignature TLSSignature `proto:"5"`
	// FinalityCertificates holds the complete certificates that the sender has for the numbers of the seals in Entries.
	FinalityCertificates []chain.FinalityCertificate `proto:"6"`
	// IsUnconfirmed is set by a receiver that cannot rule out that a retired key has signed the entries.
	IsUnconfirmed bool `proto:"-"`
	// VerifiedChanges is set by a receiver to the changes that it knew when it verified the entries of a gateway.
	VerifiedChanges []chain.ConfigChange `proto:"-"`
}

// GetTLSStatement returns the bytes that TLSSignature covers. Entries must not be empty. The hash of the last covers the others.
func (r *FetchResult) GetTLSStatement() []byte {
	return append([]byte{byte(chain.DomainEntry)}, r.Entries[len(r.Entries)-1].Hash[:]...)
}
