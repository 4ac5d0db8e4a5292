// Package tracker holds what a producer knows about each of its peers: the newest status, whether that is recent, and
// whether its votes count.
//
// A vote counts only if its status echoes the token that this producer holds for the peer. The token is replaced at
// this producer's start and at each start of the peer, which fences the votes of earlier incarnations of either.
package tracker

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/producer/detector"
	"github.com/zamora-pay/zanzibar/internal/producer/rotation/timing"
	"github.com/zamora-pay/zanzibar/internal/producer/watchdog"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/membership"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// Tracker holds the peers of one producer.
type Tracker struct {
	// Detector is the failure detector of all links.
	Detector detector.Detector

	members  membership.Configuration
	self     uint8
	timeouts *timing.Timeouts
	random   *rand.Rand
	// peers is in rotation order from the producer after self.
	peers   []*Peer
	byIndex [membership.IndexLimit]*Peer
	// diskLatency is that of this producer.
	diskLatency time.Duration
}

// New returns the tracker of the starting producer with index self. random supplies the tokens.
func New(members membership.Configuration, self uint8, timeouts *timing.Timeouts, random *rand.Rand) *Tracker {
	t := &Tracker{members: members, self: self, timeouts: timeouts, random: random}
	t.Detector = detector.New(detector.Config{
		StatusPeriod: timeouts.StatusPeriod, MaxStatusDelay: timeouts.MaxStatusDelay,
		Timeout: timeouts.TakeoverTimeout, MaxBackoff: timeouts.MaxBackoff, BackoffReset: timeouts.BackoffReset,
	})
	for index := range members.Peers(self) {
		t.byIndex[index] = &Peer{Index: index, token: random.Uint64()}
		t.peers = append(t.peers, t.byIndex[index])
	}
	return t
}

// Members returns the configuration of the producers.
func (t *Tracker) Members() membership.Configuration { return t.members }

// Self returns the index of this producer.
func (t *Tracker) Self() uint8 { return t.self }

// List returns the peers in rotation order. The caller must not modify the result.
func (t *Tracker) List() []*Peer { return t.peers }

// Get returns the peer with that index, or nil for this producer and for any index that is no member.
func (t *Tracker) Get(index uint8) *Peer {
	if int(index) >= len(t.byIndex) {
		return nil
	}
	return t.byIndex[index]
}

// Find returns the first peer in rotation order that matches, or nil. One peer is no quorum: see HasQuorum.
func (t *Tracker) Find(matches func(*Peer) bool) *Peer {
	for _, p := range t.peers {
		if matches(p) {
			return p
		}
	}
	return nil
}

// HasAny reports whether at least one peer matches.
func (t *Tracker) HasAny(matches func(*Peer) bool) bool { return t.Find(matches) != nil }

// HasQuorum reports whether this producer and the peers that match form a quorum.
func (t *Tracker) HasQuorum(matches func(*Peer) bool) bool {
	return t.members.HasQuorum(t.selectWithSelf(matches))
}

// HasAll reports whether every peer matches.
func (t *Tracker) HasAll(matches func(*Peer) bool) bool {
	return t.members.HasAll(t.selectWithSelf(matches))
}

func (t *Tracker) selectWithSelf(matches func(*Peer) bool) membership.Set {
	selected := membership.NewSet(t.self)
	for _, p := range t.peers {
		if matches(p) {
			selected = selected.With(p.Index)
		}
	}
	return selected
}

// Admission is the result of HandleStatus.
type Admission uint8

// The results of HandleStatus.
const (
	// Ignored is for a status that is older than the last one, or was queued for too long to describe the present.
	Ignored Admission = iota
	// Admitted is for a status that has become that of its peer.
	Admitted
	// Restarted is Admitted for the first status of an incarnation. The votes of earlier ones count no longer.
	Restarted
)

// HandleStatus records a status from p.
func (t *Tracker) HandleStatus(now monotime.Time, p *Peer, status *wire.PeerStatus) Admission {
	p.seenPromise = max(p.seenPromise, status.Promise)
	p.seenAck = chain.MaxPosition(p.seenAck, status.Ack)
	admission := Admitted
	if p.Status == nil || p.Status.Incarnation != status.Incarnation {
		t.resetPeer(now, p, status)
		admission = Restarted
	} else if status.Clock <= p.Status.Clock || !t.measureStatus(now, p, status) {
		return Ignored
	}
	wasVoter := p.IsVoter()
	t.Detector.AdmitStatus(now, &p.Link, wasVoter)
	p.Status = status
	p.clocks.Record(monotime.Time(status.Clock), now)
	if !wasVoter && p.IsVoter() && status.Promise != status.Promised {
		p.recoveredEpoch = status.Promised
	}
	return admission
}

func (t *Tracker) resetPeer(now monotime.Time, p *Peer, status *wire.PeerStatus) {
	p.token = t.random.Uint64()
	p.Link.ResetClockOffset(now, monotime.Time(status.Clock))
	p.clocks = watchdog.NewClockMap(t.timeouts.Interval)
	p.provenClock = 0
}

// DiscardAnswer replaces the token of p, whose status then counts as no answer until it echoes the new one.
func (t *Tracker) DiscardAnswer(p *Peer) { p.token = t.random.Uint64() }

// measureStatus updates the link with a status that is newer than that of p, and reports whether it is recent.
func (t *Tracker) measureStatus(now monotime.Time, p *Peer, status *wire.PeerStatus) bool {
	peerClock := monotime.Time(status.Clock)
	if status.EchoClock != p.echoClock {
		p.echoClock = status.EchoClock
		p.echoSentAt = peerClock
	}
	var echoedAt monotime.Time
	if status.EchoToken == p.token {
		echoedAt = monotime.Time(status.EchoClock)
		p.Link.RecordEcho(now, echoedAt, monotime.FromMicroseconds(status.EchoDelay))
	}
	t.Detector.MeasureStatus(now, &p.Link, peerClock, echoedAt, status.EchoClock != p.Status.EchoClock)
	return t.Detector.IsRecent(now, &p.Link, peerClock)
}

// IsReachable reports whether p has a recent status.
func (t *Tracker) IsReachable(now monotime.Time, p *Peer) bool {
	return p.Status != nil && t.Detector.IsReachable(now, &p.Link)
}

// IsConnected reports whether statuses pass in both directions between this producer and p.
func (t *Tracker) IsConnected(now monotime.Time, p *Peer) bool {
	return t.IsReachable(now, p) && p.Status.HearsReceiver
}

// IsResponsiveVoter reports whether p can be part of a quorum with this producer now.
func (t *Tracker) IsResponsiveVoter(now monotime.Time, p *Peer) bool {
	return t.IsConnected(now, p) && p.IsVoter()
}

// HasResponsiveQuorum reports whether the responsive voters and this producer form a quorum.
func (t *Tracker) HasResponsiveQuorum(now monotime.Time) bool {
	return t.HasQuorum(func(p *Peer) bool { return t.IsResponsiveVoter(now, p) })
}

// IsNearVoter reports whether p is a responsive voter with a short round trip.
func (t *Tracker) IsNearVoter(now monotime.Time, p *Peer) bool {
	return t.IsResponsiveVoter(now, p) && p.Link.GetRoundTrip() < t.timeouts.SlowRoundTrip/2
}

// GetQuorumValue returns the least duration that getValue of count responsive voters does not exceed, or the greatest
// if they are fewer. It returns false if there is none.
func (t *Tracker) GetQuorumValue(
	now monotime.Time, count int, getValue func(*Peer) time.Duration,
) (_ time.Duration, hasPeer bool) {
	values := make([]time.Duration, 0, membership.MaxSize)
	for _, p := range t.peers {
		if t.IsResponsiveVoter(now, p) {
			values = append(values, getValue(p))
		}
	}
	if len(values) == 0 {
		return 0, false
	}
	slices.Sort(values)
	return values[min(len(values), count)-1], true
}

// GetMaxRoundTrip returns the longest round trip to a peer.
func (t *Tracker) GetMaxRoundTrip() (roundTrip time.Duration) {
	for _, p := range t.peers {
		roundTrip = max(roundTrip, p.Link.GetRoundTrip())
	}
	return roundTrip
}

// ObserveOwnDisk records the write latency of this producer, with which those of the peers are compared.
func (t *Tracker) ObserveOwnDisk(latency time.Duration) { t.diskLatency = latency }

// HasSlowDisk reports whether the disk of p is so much slower than the local one that p counts as failed.
func (t *Tracker) HasSlowDisk(p *Peer) bool { return t.isMuchSlower(p.GetDiskLatency(), t.diskLatency) }

// HasSlowOwnDisk reports whether a responsive voter has a much faster disk than this producer.
func (t *Tracker) HasSlowOwnDisk(now monotime.Time) bool {
	return t.HasAny(func(p *Peer) bool {
		return t.IsResponsiveVoter(now, p) && t.isMuchSlower(t.diskLatency, p.GetDiskLatency())
	})
}

func (t *Tracker) isMuchSlower(latency, otherLatency time.Duration) bool {
	return latency > t.timeouts.SlowDisk && otherLatency < t.timeouts.SlowDisk/2
}

// IsConnectedToQuorum reports whether statuses pass in both directions to enough peers for a quorum.
func (t *Tracker) IsConnectedToQuorum(now monotime.Time) bool {
	return t.HasQuorum(func(p *Peer) bool { return t.IsConnected(now, p) })
}

// IsPeerConnected reports whether statuses pass in both directions between this producer and the peer.
func (t *Tracker) IsPeerConnected(now monotime.Time, index uint8) bool {
	p := t.Get(index)
	return p != nil && t.IsConnected(now, p)
}

// IsPeerSubscribed reports whether the peer has asked this producer to relay its leader's stream.
func (t *Tracker) IsPeerSubscribed(now monotime.Time, index uint8) bool {
	p := t.Get(index)
	return p != nil && t.IsReachable(now, p) && p.Status.Subscribe
}
