// Package acceptor holds a producer's votes. It takes no time as input, so no timeout can affect its rules.
//
//  1. Promise and Accept cast a vote in the current checkpoint.
//  2. The owner writes the result of TakeCheckpoint to disk, and passes it to HandleDurable.
//  3. Statuses carry only the votes of the durable checkpoint, which GetDurableVotes returns.
//
// Promised and Accepted never decrease, the durable checkpoint is an earlier value of the current one, only a voter
// votes, and no solo entry or entry of an epoch below Promised is accepted. A call that would break this panics.
package acceptor

import (
	"github.com/zamora-pay/zanzibar/internal/base/invariant"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// Checkpoint is the part of a producer's memory that others may see only after it is on disk.
type Checkpoint struct {
	State
	// IsVoter is set from the end of the recovery.
	IsVoter bool
	// Promise and Ack are the newest votes of this incarnation. A recovery raises State without them.
	Promise uint64
	Ack     chain.Position
	// OwnTip is the newest entry of the quorum epoch that this incarnation opened last.
	OwnTip chain.Position
	// Head is the tip that the producer writes or follows. Solo is the same if that is solo and not final, or zero.
	Head, Solo chain.Position
}

// Acceptor is a producer's consensus state.
type Acceptor struct {
	current, durable Checkpoint
}

// New returns the acceptor of a starting producer, which is no voter.
func New(stored State) *Acceptor {
	return &Acceptor{current: Checkpoint{State: stored}, durable: Checkpoint{State: stored}}
}

// Current returns the checkpoint in memory. The caller must not modify it.
func (a *Acceptor) Current() *Checkpoint { return &a.current }

// Durable returns the newest checkpoint on disk. The caller must not modify it.
func (a *Acceptor) Durable() *Checkpoint { return &a.durable }

// Promised returns the current promise.
func (a *Acceptor) Promised() uint64 { return a.current.Promised }

// Accepted returns the current accepted tip.
func (a *Acceptor) Accepted() chain.Position { return a.current.Accepted }

// IsVoter reports whether the recovery has finished.
func (a *Acceptor) IsVoter() bool { return a.current.IsVoter }

// RaisePromised refuses all epochs below epoch from now on, without a vote.
func (a *Acceptor) RaisePromised(epoch uint64) { a.current.Promised = max(a.current.Promised, epoch) }

// Promise votes for the owner of epoch, which must be at least Promised.
func (a *Acceptor) Promise(epoch uint64) {
	if !a.current.IsVoter || epoch < a.current.Promised {
		invariant.Fail("promise of epoch %d with promised %d, voter %t", epoch, a.current.Promised, a.current.IsVoter)
	}
	a.current.Promised = epoch
	a.current.Promise = epoch
}

// CanAccept reports whether the producer may vote for entry.
func (a *Acceptor) CanAccept(entry *chain.Entry) bool {
	return a.current.IsVoter && !entry.Solo && entry.Epoch >= a.current.Promised
}

// Accept votes for an entry for which CanAccept is true. The next write must hold it and all its ancestors.
func (a *Acceptor) Accept(entry *chain.Entry) {
	position := entry.Position()
	if !a.current.IsVoter || entry.Solo || position.Epoch < a.current.Promised {
		invariant.Fail("acceptance of %s, solo %t, with promised %d, voter %t",
			position, entry.Solo, a.current.Promised, a.current.IsVoter)
	}
	a.RaisePromised(position.Epoch)
	a.current.Accepted = chain.MaxPosition(a.current.Accepted, position)
	a.current.Ack = chain.MaxPosition(a.current.Ack, position)
}

// RecordOwnTip records a quorum entry that this producer has written as the leader of its epoch.
func (a *Acceptor) RecordOwnTip(position chain.Position) {
	// A producer that forgot its promise in a crash could open the epoch a second time, with other entries.
	if position.Epoch > a.durable.Promised || !position.Outranks(a.current.OwnTip) {
		invariant.Fail("own entry %s after the own tip %s, with promised %d on disk",
			position, a.current.OwnTip, a.durable.Promised)
	}
	a.current.OwnTip = position
}

// StartVoting ends a recovery. It adopts the greatest votes of the peers without casting them.
func (a *Acceptor) StartVoting(adopted Votes) {
	a.RaisePromised(adopted.Promised)
	a.current.Accepted = chain.MaxPosition(a.current.Accepted, adopted.Accepted)
	a.current.NeedsRecovery = false
	a.current.IsVoter = true
}

// StopVoting withdraws the votes of this incarnation. The write of the next disk version precedes the end of the
// next recovery, so it clears the durable votes in time too.
func (a *Acceptor) StopVoting() {
	a.current.IsVoter = false
	a.current.Promise = 0
	a.current.Ack = chain.Position{}
	a.current.OwnTip = chain.Position{}
}

// SetRecoveryFlag records that the disk lacks a vote.
func (a *Acceptor) SetRecoveryFlag() { a.current.NeedsRecovery = true }

// RaiseDiskVersion records a version of the disk of producer, and reports whether it is greater than the known one.
func (a *Acceptor) RaiseDiskVersion(producer uint8, version uint64) bool {
	if version <= a.current.DiskVersions[producer] {
		return false
	}
	a.current.DiskVersions[producer] = version
	return true
}

// NeedsWrite reports whether a vote or a change of State waits for the disk.
func (a *Acceptor) NeedsWrite() bool {
	return a.current.Ack != a.durable.Ack || a.current.Promise != a.durable.Promise ||
		a.current.State != a.durable.State
}

// TakeCheckpoint returns the checkpoint for a write that includes every entry handled so far.
func (a *Acceptor) TakeCheckpoint(head, solo chain.Position) Checkpoint {
	a.current.Head = head
	a.current.Solo = solo
	return a.current
}

// HandleDurable records that checkpoint, the last result of TakeCheckpoint, is on disk.
func (a *Acceptor) HandleDurable(checkpoint *Checkpoint) {
	if isAhead(&a.durable.State, &checkpoint.State) || isAhead(&checkpoint.State, &a.current.State) {
		invariant.Fail("written votes %v are not between the durable votes %v and the current votes %v",
			checkpoint.GetVotes(), a.durable.GetVotes(), a.current.GetVotes())
	}
	a.durable = *checkpoint
}

func isAhead(state, other *State) bool {
	return state.Promised > other.Promised || state.Accepted.Outranks(other.Accepted)
}

// GetDurableVotes returns the promise and the ack that a status may carry.
func (a *Acceptor) GetDurableVotes() (promise uint64, ack chain.Position) {
	// A write that began before StopVoting can still make a vote durable.
	if !a.current.IsVoter {
		return 0, chain.Position{}
	}
	durable := &a.durable
	if durable.Promise > durable.Promised || durable.Ack.Outranks(durable.Accepted) {
		invariant.Fail("promise %d and ack %s exceed the votes %v on disk",
			durable.Promise, durable.Ack, durable.GetVotes())
	}
	return durable.Promise, durable.Ack
}
