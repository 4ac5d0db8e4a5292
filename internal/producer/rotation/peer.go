package rotation

import (
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/producer/detector"
	"github.com/zamora-pay/zanzibar/internal/producer/watchdog"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// peer is what a producer knows about one other producer.
type peer struct {
	index uint8
	// token is replaced at this producer's start and at each start of the peer. That fences the
	// promises and acks of earlier incarnations of either.
	token uint64
	// status is the newest admitted status, or nil.
	status *wire.PeerStatus
	link   detector.Link
	// clocks maps the peer's clock to the local one. provenClock is the reading of the peer's clock before the local provenAt.
	clocks                watchdog.ClockMap
	provenAt, provenClock monotime.Time
	// echoClock is the newest EchoClock, also of a status that was not admitted, and echoSentAt the peer's clock in the first status with it.
	echoClock  uint64
	echoSentAt monotime.Time
	// relayedAt is when the peer last relayed the probe of a gateway that does not hear this producer.
	relayedAt monotime.Time

	// ownEpochAck is the peer's newest valid ack in the epoch that this producer opened last.
	ownEpochAck chain.Position
	// recoveredEpoch is an epoch to which recovery may have raised the peer's promise, and which it then cannot grant.
	recoveredEpoch uint64
	// seenPromise and seenAck outlive the peer's incarnation, to detect a rollback of its disk.
	seenPromise uint64
	seenAck     chain.Position

	// lastSent is the newest status to the peer, or nil.
	lastSent *wire.PeerStatus
}

// hasAnswered reports whether the peer's status echoes the current token, so that its votes count.
func (p *peer) hasAnswered() bool { return p.status != nil && p.status.EchoToken == p.token }

// getStatusTime returns when the status would have arrived without queueing.
func (p *peer) getStatusTime() monotime.Time {
	return p.link.GetUnqueuedArrival(monotime.Time(p.status.Clock))
}

func (m *Machine) isReachable(now monotime.Time, p *peer) bool {
	return p.status != nil && m.detector.IsReachable(now, &p.link)
}

// isResponsiveVoter reports whether a quorum with the peer is possible now.
func (m *Machine) isResponsiveVoter(now monotime.Time, p *peer) bool {
	return m.isReachable(now, p) && p.hasAnswered() && p.status.HearsReceiver && p.status.Voter
}

// hasSlowDisk reports whether the peer's disk is so much slower than the local one that it must not lead.
func (m *Machine) hasSlowDisk(p *peer) bool {
	return m.isMuchSlower(monotime.FromMicroseconds(p.status.DiskLatency), m.diskLatency)
}

// hasSlowLink reports whether the peer has a round trip at which its seals would look overdue, while the other peer has a short one.
func (m *Machine) hasSlowLink(now monotime.Time, p *peer) bool {
	return p.link.GetRoundTrip() > m.timing.SlowRoundTrip && m.findNearVoter(now) != nil
}

// findNearVoter returns a responsive voter with a short round trip, or nil.
func (m *Machine) findNearVoter(now monotime.Time) *peer {
	return m.findPeer(func(p *peer) bool {
		return m.isResponsiveVoter(now, p) && p.link.GetRoundTrip() < m.timing.SlowRoundTrip/2
	})
}

func (m *Machine) isMuchSlower(latency, otherLatency time.Duration) bool {
	return latency > m.timing.SlowDisk && otherLatency < m.timing.SlowDisk/2
}

// findPeer returns the first peer in rotation order that matches, or nil.
func (m *Machine) findPeer(matches func(*peer) bool) *peer {
	for index := range m.peers {
		if matches(&m.peers[index]) {
			return &m.peers[index]
		}
	}
	return nil
}

func (m *Machine) getPeer(index uint8) *peer {
	return m.findPeer(func(p *peer) bool { return p.index == index })
}

// HandleStatus records a status from the producer with index sender.
func (m *Machine) HandleStatus(now monotime.Time, sender uint8, status *wire.PeerStatus) {
	p := m.getPeer(sender)
	if p == nil {
		return
	}
	m.detectReplacement(status)
	m.ObservePositions(status.Committed, status.Final)
	p.seenPromise, p.seenAck = max(p.seenPromise, status.Promise), chain.MaxPosition(p.seenAck, status.Ack)
	// A vote was on disk before anybody saw it, so this evidence needs neither a token nor a recent status.
	if !m.recovery.isVoter && m.acceptor.current.lacksVotes(Votes{status.SeenPromise, status.SeenAck}) {
		m.recordLostVote()
	}
	// A proof holds however long it was in transit.
	m.recordProof(now, watchdog.Proof{Height: status.ProvenHeight, At: monotime.Time(status.ProvenClock)})
	if !m.admitStatus(now, p, status) {
		return
	}
	wasVoter := p.hasAnswered() && p.status.Voter
	m.detector.AdmitStatus(now, &p.link, wasVoter)
	p.status = status
	p.clocks.Record(monotime.Time(status.Clock), now)
	if entry := m.tree.Get(status.Head.Hash); entry != nil && entry.Block > m.tree.Final().Block && status.LeadingEpoch != 0 {
		// The leader's tip may have arrived while this producer could not vote.
		m.accept(entry)
	}
	if !p.hasAnswered() {
		return
	}
	if m.recordDiskVersions(status); !status.Voter {
		return
	}
	if !wasVoter && status.Promise != status.Promised {
		p.recoveredEpoch = status.Promised
	}
	if status.Ack.Epoch == m.acceptor.current.ownTip.Epoch && !m.acceptor.current.ownTip.IsZero() {
		p.ownEpochAck = status.Ack
		m.updateCommitted()
	}
	if m.role == RoleLeader && status.HearsReceiver && status.Promised <= m.acceptor.current.Promised {
		m.election.peerAckAt, m.election.heardAt = now, max(m.election.heardAt, p.link.GetUnqueuedArrival(p.echoSentAt))
		m.barrier.confirm(status.EchoBarrierRound)
	}
}

// admitStatus fences an earlier incarnation of the peer, and reports whether status is recent.
func (m *Machine) admitStatus(now monotime.Time, p *peer, status *wire.PeerStatus) bool {
	peerClock := monotime.Time(status.Clock)
	if p.status == nil || p.status.Incarnation != status.Incarnation {
		p.token, p.ownEpochAck = m.random.Uint64(), chain.Position{}
		p.link.ResetClockOffset(now, peerClock)
		p.clocks, p.provenClock = watchdog.NewClockMap(m.timing.Interval), 0
		return true
	}
	if status.Clock <= p.status.Clock {
		return false
	}
	if status.EchoClock != p.echoClock {
		p.echoClock, p.echoSentAt = status.EchoClock, peerClock
	}
	var echoedAt monotime.Time
	if status.EchoToken == p.token {
		echoedAt = monotime.Time(status.EchoClock)
	}
	m.detector.MeasureStatus(now, &p.link, peerClock, echoedAt, status.EchoClock != p.status.EchoClock)
	return m.detector.IsRecent(now, &p.link, peerClock)
}

// SendStatuses sends each peer a status if its contents changed or StatusPeriod has passed.
func (m *Machine) SendStatuses(now monotime.Time, sender wire.Sender) {
	proof := m.watchdog.GetProof()
	status := wire.PeerStatus{
		Incarnation: m.incarnation, BarrierRound: m.barrier.advance(now, m.timing.StatusPeriod), Voter: m.recovery.isVoter, NeedsRecovery: m.acceptor.current.NeedsRecovery || m.acceptor.durable.NeedsRecovery,
		Resigned: m.isResigned || m.reachability.isUnreachable, DiskLatency: monotime.ToMicroseconds(m.diskLatency),
		HighestEpoch: max(m.acceptor.current.Promised, m.election.proposal), Promised: m.acceptor.current.Promised,
		Accepted: m.acceptor.durable.Accepted, Solo: m.acceptor.durable.solo,
		Proposal: m.election.proposal, LeadingSolo: m.role == RoleSolo, Takeover: m.election.takeover,
		Leader: wire.NoProducer, Head: m.head.Position(), Committed: m.known.Committed, Final: m.known.Final,
		HeadSeal: m.lastSeal.Position(), SealAge: monotime.ToMicroseconds(m.GetSealAge(now)), IsSealTimed: m.pacer.IsTimed(),
		UnixTime: m.unixTime, ProvenHeight: proof.Height, Delay: monotime.ToMicroseconds(m.fitness.GetReportedDelay()), Unfit: !m.fitness.IsFit(),
	}
	// A write that began before detectReplacement can still make a vote durable.
	if status.Voter {
		status.Promise, status.Ack = m.acceptor.durable.promise, m.acceptor.durable.ack
	}
	// The disk keeps an abandoned solo tip until the next write, and a peer would delay its election to copy it.
	if m.tree.Get(status.Solo.Hash) == nil {
		status.Solo = chain.Position{}
	}
	greatestHeight, greatestAge := m.pacer.GetGreatestHeight(now)
	status.GreatestHeight, status.GreatestAge = greatestHeight, monotime.ToMicroseconds(greatestAge)
	if m.election.handover == m.acceptor.current.Promised {
		status.Handover = m.election.handover
	}
	if m.role == RoleLeader {
		status.LeadingEpoch = m.acceptor.current.Promised
	}
	if m.hasRecentPeerAck(now) {
		status.Leader = m.index
	} else if leader := m.findLiveLeader(now); leader != nil {
		status.Leader = leader.index
	}
	relay := m.findRelay(now)
	for index := range m.peers {
		p := &m.peers[index]
		status.ProvenClock = p.translateProof(proof)
		status.Token, status.SeenPromise, status.SeenAck = p.token, p.seenPromise, p.seenAck
		status.DiskVersions, status.StoredDiskVersion = m.exportDiskVersions(), m.acceptor.durable.DiskVersions[p.index]
		status.HearsReceiver, status.Subscribe = m.isReachable(now, p), p == relay
		status.EchoToken, status.EchoClock, status.EchoBarrierRound, status.Clock = 0, 0, 0, uint64(now)
		if p.status != nil {
			status.EchoToken, status.EchoClock, status.EchoBarrierRound = p.status.Token, p.status.Clock, p.status.BarrierRound
		}
		if p.lastSent != nil {
			if now-monotime.Time(p.lastSent.Clock) < m.timing.StatusPeriod && !isUrgentChange(p, &status) {
				continue
			}
			status.Clock = max(status.Clock, p.lastSent.Clock+1)
		}
		p.lastSent = new(status)
		sender.Send(wire.Address{Node: wire.Producer(p.index), Lane: wire.LanePeer}, p.lastSent)
	}
}

// isUrgentChange reports whether status tells the peer something that it may be waiting for.
func isUrgentChange(p *peer, status *wire.PeerStatus) bool {
	last := p.lastSent
	return status.Ack != last.Ack && chain.GetEpochOwner(status.Ack.Epoch) == p.index ||
		status.Promise != last.Promise || status.Promised != last.Promised || status.Proposal != last.Proposal ||
		status.Handover != last.Handover || status.LeadingEpoch != last.LeadingEpoch ||
		status.LeadingSolo != last.LeadingSolo || status.Leader != last.Leader || status.Final != last.Final ||
		status.HeadSeal != last.HeadSeal && status.IsSealTimed || status.ProvenHeight != last.ProvenHeight ||
		status.BarrierRound != last.BarrierRound || status.EchoBarrierRound != last.EchoBarrierRound ||
		status.DiskVersions != last.DiskVersions || status.StoredDiskVersion != last.StoredDiskVersion ||
		status.Token != last.Token || status.EchoToken != last.EchoToken || status.HearsReceiver != last.HearsReceiver ||
		status.Voter != last.Voter || status.Subscribe != last.Subscribe || status.Resigned != last.Resigned || status.Unfit != last.Unfit
}
