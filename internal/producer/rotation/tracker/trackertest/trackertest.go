// Package trackertest gives tests a tracker whose peers say what the test chooses.
package trackertest

import (
	"math/rand/v2"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/producer/rotation/timing"
	"github.com/zamora-pay/zanzibar/internal/producer/rotation/tracker"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/membership"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// Peers is the tracker of producer 0, with a clock that the test advances.
type Peers struct {
	*tracker.Tracker
	Timeouts *timing.Timeouts
	Now      monotime.Time
	// Sent holds the newest status to each peer.
	Sent      [membership.IndexLimit]*wire.PeerStatus
	lastClock uint64
}

// New returns the tracker of one of memberCount producers, which has heard no peer.
func New(memberCount int) *Peers {
	timeouts := timing.New(chain.NewDefaultGenesis())
	return &Peers{
		Tracker:  tracker.New(membership.MustNew(memberCount), 0, timeouts, rand.New(rand.NewPCG(1, 1))),
		Timeouts: timeouts, Now: monotime.Origin,
	}
}

// Send implements wire.Sender.
func (p *Peers) Send(to wire.Address, message wire.Message) {
	p.Sent[to.Node.Index] = message.(*wire.PeerStatus)
}

// Answer exchanges statuses with peer until it is a responsive voter without a leader. change, which may be nil,
// then modifies its last status.
func (p *Peers) Answer(peer uint8, change func(*wire.PeerStatus)) {
	p.HandleStatus(p.Now, p.Get(peer), p.NewStatus(peer))
	p.SendStatus(p.Now, p.Get(peer), new(wire.PeerStatus), p)
	status := p.NewStatus(peer)
	if change != nil {
		change(status)
	}
	p.HandleStatus(p.Now, p.Get(peer), status)
}

// NewStatus returns the next status of a voter without a leader, which echoes the last one that was sent to it.
func (p *Peers) NewStatus(peer uint8) *wire.PeerStatus {
	p.lastClock = max(p.lastClock+1, uint64(p.Now))
	status := &wire.PeerStatus{Clock: p.lastClock, Voter: true, HearsReceiver: true, Leader: wire.NoProducer}
	if sent := p.Sent[peer]; sent != nil {
		status.EchoToken = sent.Token
		status.EchoClock = uint64(p.Now)
	}
	return status
}
