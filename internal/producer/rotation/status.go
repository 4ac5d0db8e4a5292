package rotation

import (
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/producer/rotation/tracker"
	"github.com/zamora-pay/zanzibar/internal/producer/watchdog"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// HandleStatus records a status from the producer with index sender.
func (m *Machine) HandleStatus(now monotime.Time, sender uint8, status *wire.PeerStatus) {
	p := m.peers.Get(sender)
	if p == nil {
		return
	}
	// This evidence holds however long it was in transit, and needs no token.
	if m.recovery.ObserveOwnVersion(status.DiskVersions[m.index]) {
		m.election.Withdraw("the producer was replaced")
		m.commits.ForgetAll()
	}
	m.ObservePositions(status.Committed, status.Final)
	m.recovery.ObserveSentVotes(Votes{Promised: status.SeenPromise, Accepted: status.SeenAck})
	m.SealTimer.RecordProof(now, watchdog.Proof{Height: status.ProvenHeight, At: monotime.Time(status.ProvenClock)})

	admission := m.peers.HandleStatus(now, p, status)
	m.SealTimer.RecordStatus(now, p, status)
	switch admission {
	case tracker.Ignored:
		return
	case tracker.Restarted:
		m.commits.Forget(sender)
	}
	m.Clocks.ObservePeer(now, sender, status.UnixTime)
	// The leader's tip may have arrived while this producer could not vote.
	if tip := m.tree.Get(status.Head.Hash); tip != nil && tip.Block > m.tree.Final().Block && status.LeadingEpoch != 0 {
		m.accept(tip)
	}
	if p.HasAnswered() {
		m.mergeDiskVersions(status)
		m.countVotes(now, p)
	}
}

// mergeDiskVersions drops the held votes and the recovery answer of each peer of which status shows a newer disk. That
// disk has recovered, or is about to, and with more than three members it may do so without asking this producer.
func (m *Machine) mergeDiskVersions(status *wire.PeerStatus) {
	for _, p := range m.peers.List() {
		version := status.DiskVersions[p.Index]
		if !m.acceptor.RaiseDiskVersion(p.Index, version) {
			continue
		}
		m.commits.Forget(p.Index)
		m.barrier.Forget(p.Index)
		// An answer of the earlier disk may also be in transit.
		isAnswerOutdated := p.Status != nil && p.Status.DiskVersions[p.Index] < version
		if isAnswerOutdated && !m.IsVoter() && m.members.ToleratesSeveralFailures() {
			// The newer disk may have forgotten this producer's version, and voted beside an earlier disk of it.
			m.peers.DiscardAnswer(p)
		}
	}
}

// countVotes takes the ack and the echoes in the status of p.
func (m *Machine) countVotes(now monotime.Time, p *tracker.Peer) {
	status, current := p.Status, m.acceptor.Current()
	if !p.HasValidVotes(current.DiskVersions[p.Index]) {
		return
	}
	if !current.OwnTip.IsZero() && status.Ack.Epoch == current.OwnTip.Epoch {
		m.commits.RecordAck(p.Index, status.Ack)
		m.updateCommitted()
	}
	if m.Role() == RoleLeader && status.HearsReceiver && status.Promised <= current.Promised {
		m.lease.RecordAck(now, p.Index, p.GetEchoTime())
		m.lease.RecordEcho(p.Index, min(now, monotime.Time(status.EchoClock)))
		m.barrier.RecordEcho(p.Index, status.EchoBarrierRound)
	}
}

// ObserveHeartbeat records a heartbeat with a verified author, from any source and of any age.
func (m *Machine) ObserveHeartbeat(now monotime.Time, heartbeat *wire.Heartbeat) {
	provenAt := monotime.Time(heartbeat.Proof.ProducerClocks[m.index])
	m.SealTimer.RecordProof(now, watchdog.Proof{Height: heartbeat.Proof.Height, At: provenAt})
	m.ObservePositions(heartbeat.Committed, heartbeat.Final)
	if heartbeat.Producer == m.index && heartbeat.Live {
		m.recovery.ObserveSentVotes(Votes{Promised: heartbeat.Epoch, Accepted: heartbeat.Committed})
	}
}

// SendStatuses sends each peer a status if its contents changed or the status period has passed.
func (m *Machine) SendStatuses(now monotime.Time, sender wire.Sender) {
	status := wire.PeerStatus{
		Incarnation:  m.incarnation,
		BarrierRound: m.barrier.Advance(now, m.timeouts.StatusPeriod),
		UnixTime:     m.Clocks.GetOwnTime(),
		Head:         m.head.Tip().Position(),
		HeadSeal:     m.head.LastSeal().Position(),
		Committed:    m.finality.Committed(),
		Final:        m.finality.Final(),
	}
	m.fillVotes(&status)
	m.fillElection(now, &status)
	m.Ranker.FillStatus(now, &status)
	m.SealTimer.FillStatus(now, &status)
	relay := m.election.FindRelay(now)
	for _, p := range m.peers.List() {
		status.ProvenClock = p.TranslateProof(m.SealTimer.GetProof())
		status.StoredDiskVersion = m.acceptor.Durable().DiskVersions[p.Index]
		status.Subscribe = p == relay
		m.peers.SendStatus(now, p, &status, sender)
	}
}

func (m *Machine) fillVotes(status *wire.PeerStatus) {
	current, durable := m.acceptor.Current(), m.acceptor.Durable()
	status.Voter = current.IsVoter
	status.NeedsRecovery = current.NeedsRecovery || durable.NeedsRecovery
	status.Promised = current.Promised
	status.HighestEpoch = max(current.Promised, m.election.Proposal().Epoch)
	status.Accepted = durable.Accepted
	status.Promise, status.Ack = m.acceptor.GetDurableVotes()
	status.DiskVersions = current.DiskVersions
	// An own version that a crash can still lose would make an intact disk look replaced.
	status.DiskVersions[m.index] = durable.DiskVersions[m.index]
	// The disk keeps an abandoned solo tip until the next write, and a peer would delay its election to copy it.
	if m.tree.Get(durable.Solo.Hash) != nil {
		status.Solo = durable.Solo
	}
}

func (m *Machine) fillElection(now monotime.Time, status *wire.PeerStatus) {
	status.Proposal = m.election.Proposal().Epoch
	status.Handover = m.election.GetHandover()
	status.Takeover = m.election.Takeover()
	status.LacksQuorum = m.election.LacksQuorum(now)
	status.LeadingSolo = m.Role() == RoleSolo
	if m.Role() == RoleLeader {
		status.LeadingEpoch = m.acceptor.Promised()
	}
	status.Leader = wire.NoProducer
	if m.hasRecentQuorumAck(now) {
		status.Leader = m.index
	} else if leader := m.election.FindLiveLeader(now); leader != nil {
		status.Leader = leader.Index
	}
	status.NextHandover = m.PlanHandover(now)
	status.DiskLatency = monotime.ToMicroseconds(m.diskLatency)
}

// FillHeartbeat sets the fields of heartbeat that the rotation decides.
func (m *Machine) FillHeartbeat(now monotime.Time, heartbeat *wire.Heartbeat) {
	heartbeat.Producer = m.index
	heartbeat.Incarnation = m.incarnation
	heartbeat.Epoch = m.acceptor.Current().OwnTip.Epoch
	heartbeat.Live = m.IsLive(now)
	if heartbeat.Live {
		heartbeat.QuorumAge = monotime.ToMicroseconds(now - m.lease.GetProvenTime())
	}
	heartbeat.Solo = m.Role() != RoleFollower && !heartbeat.Live
	heartbeat.Takeover = m.election.Takeover()
	heartbeat.Tip = m.head.Tip().Position()
	heartbeat.TipIsSeal = m.head.Tip().Kind == chain.KindSeal
	heartbeat.Committed = m.finality.Committed()
	heartbeat.Final = m.finality.Final()
	sealed, unstoredCount := m.getShownSeal(now)
	heartbeat.Sealed = sealed.Position()
	heartbeat.UnstoredCount = unstoredCount
	var timeToNextSeal time.Duration
	if m.Role() == RoleLeader {
		timeToNextSeal = max(0, m.SealTimer.GetEarliestSealTime(now)-now)
	}
	heartbeat.SealAge = monotime.ToMicroseconds(max(m.SealTimer.GetSealAge(now), m.timeouts.Interval-timeToNextSeal))
}
