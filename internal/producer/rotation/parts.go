package rotation

import (
	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// These interfaces are what the owner may call on the parts on which safety rests.

// Finality is the owner's interface of finality.Tracker.
type Finality interface {
	Committed() chain.Position
	Final() chain.Position
	// IsBehind reports whether the producer knows of a final block that it lacks.
	// Nothing that it sequences can then become final.
	IsBehind() bool
	ObserveArchivedSeal(seal *chain.Entry)
	ObserveGatewayFinal(final chain.Position)
	FindNewFinal() *chain.Entry
	// CheckFinalizable must precede each Tree.Finalize.
	CheckFinalizable(seal *chain.Entry)
}

// Links is the owner's interface of tracker.Tracker.
type Links interface {
	IsConnectedToQuorum(now monotime.Time) bool
	IsPeerConnected(now monotime.Time, index uint8) bool
	IsPeerSubscribed(now monotime.Time, index uint8) bool
}

// Disk is the owner's interface of recovery.Recovery.
type Disk interface {
	GetVoteNote(writing *Checkpoint) (VoteNote, bool)
	IsDiskCurrent() bool
	NeedsDiskConfirmation() bool
	ConfirmDisk() error
}
