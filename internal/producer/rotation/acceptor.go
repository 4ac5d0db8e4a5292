package rotation

import "github.com/zamora-pay/zanzibar/internal/protocol/chain"

// acceptor is a producer's consensus state. It takes no time as input, so no timeout can affect its rules.
//
//  1. promiseEpoch and acceptEntry cast a vote in current.
//  2. The owner writes a copy of current to disk, which then becomes durable. Statuses carry only the votes of durable.
//  3. findCommitted commits an entry of the producer's own epoch once it is durable and a peer has acknowledged it.
//
// Promised and Accepted never decrease, durable is an earlier value of current, and no solo entry or entry of an
// epoch below Promised is accepted.
type acceptor struct {
	// current is the state in memory, and durable the newest checkpoint on disk.
	current, durable Checkpoint
}

// State is what a producer keeps on disk besides its entries.
type State struct {
	// Promised is the epoch below which the producer accepts nothing. It never decreases.
	Promised uint64
	// Accepted is the quorum entry of highest rank that the producer has accepted. It never decreases.
	Accepted chain.Position
	// NeedsRecovery is the recovery flag. It is set on a disk that is empty, restored, damaged or shown to be behind,
	// until two unflagged peers have answered.
	NeedsRecovery bool
	// Cleared is set from an operator's removal of the flag until the recovery ends.
	Cleared bool `rlp:"optional"`
	// DiskVersions holds the version of this disk, and the greatest known one of each peer. See diskversion.go.
	DiskVersions [chain.ProducerCount]uint64 `rlp:"optional"`
}

// Checkpoint is the part of a producer's memory that others may see only after it is on disk.
type Checkpoint struct {
	State
	// promise and ack are the newest votes of this incarnation. Recovery raises State without them.
	promise uint64
	ack     chain.Position
	// ownTip is the newest entry of the quorum epoch that this incarnation opened last.
	ownTip chain.Position
	head   chain.Position
	solo   chain.Position
	// isVoter is set if the checkpoint was taken after the recovery.
	isVoter bool
}

// promiseEpoch votes for the owner of epoch, which must be at least Promised.
func (a *acceptor) promiseEpoch(epoch uint64) {
	a.raisePromised(epoch)
	a.current.promise = epoch
}

// raisePromised refuses all epochs below epoch from now on, without a vote.
func (a *acceptor) raisePromised(epoch uint64) { a.current.Promised = max(a.current.Promised, epoch) }

// raiseAccepted adopts position as the accepted tip if it has a higher rank, without a vote.
func (a *acceptor) raiseAccepted(position chain.Position) {
	a.current.Accepted = chain.MaxPosition(a.current.Accepted, position)
}

func (a *acceptor) canAccept(entry *chain.Entry) bool {
	return !entry.Solo && entry.Epoch >= a.current.Promised
}

// acceptEntry votes for an entry for which canAccept is true.
func (a *acceptor) acceptEntry(entry *chain.Entry) {
	a.raisePromised(entry.Epoch)
	a.raiseAccepted(entry.Position())
	a.current.ack = chain.MaxPosition(a.current.ack, entry.Position())
}

// findCommitted returns the newest position that peerAck commits in the epoch that the producer opened last, or the zero position.
func (a *acceptor) findCommitted(peerAck chain.Position) chain.Position {
	switch ownTip := a.durable.ownTip; {
	case ownTip.IsZero() || peerAck.Epoch != ownTip.Epoch:
		return chain.Position{}
	case peerAck.Sequence > ownTip.Sequence:
		return ownTip
	default:
		return peerAck
	}
}

func (a *acceptor) needsWrite() bool {
	return a.current.State != a.durable.State || a.current.promise != a.durable.promise || a.current.ack != a.durable.ack
}
