package gateway

import (
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/breaker"
	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// The durations scale with the interval.
const (
	// silenceTimeout is the time without an answer after which a producer gets no payments.
	silenceTimeout = 150 * time.Millisecond
	// barrierRetryDelay is the pause after a barrier probe that proved nothing.
	barrierRetryDelay = 2 * time.Millisecond
	// certificateOfferDuration is how long after the loss of the leader the probes carry its last certificates.
	certificateOfferDuration = 5 * time.Second
	// brokerClosingRunLength is the number of consecutive answers that close a broker's breaker.
	brokerClosingRunLength = 2
)

type producerLink struct {
	probeTimer
	// periodExtension is the time by which a relaxed period has postponed a probe since heardAt. It is not silence.
	periodExtension time.Duration
	heardAt         monotime.Time
	incarnation     uint64
	// forwardingLossCount is that of the newest report.
	forwardingLossCount uint64
	// leader is the leader that the producer last named, or wire.NoProducer.
	leader                     uint8
	isOverloaded, isDelegating bool
	holder                     holderTracker
}

type brokerLink struct {
	probeTimer
	breaker breaker.Breaker
}

// authority is the leader whose seals the replica shows.
type authority struct {
	producer                   uint8
	incarnation, counter       uint64
	takeover                   uint64
	sealedHeight, storedHeight uint64
	isLive, isPreconfirming    bool
	// seenAt is when it last answered as a leader.
	seenAt monotime.Time
}

// upstream is what the gateway has learned from its probes. A probe's nonce is the time at which it was sent.
type upstream struct {
	producers [chain.ProducerCount]producerLink
	brokers   []brokerLink
	authority authority
	// liveProducer was a live quorum leader when its heartbeat arrived, at liveAt.
	liveProducer uint8
	liveAt       monotime.Time
	// liveProbedAt is when the newest probe that a live leader answered was sent.
	liveProbedAt monotime.Time
	// signedHeartbeat is the newest heartbeat that a producer without a leader can verify, or nil.
	signedHeartbeat *wire.Heartbeat
	// certificates holds the newest certificate of the last blocks, indexed by block number modulo its length.
	certificates [wire.MaxCertificateCount]*chain.Certificate

	// liveLeader sees the proofs of live quorum leaders, and anyLeader those of solo leaders too.
	liveLeader, anyLeader breaker.Breaker
	waitingProofs         []proof
	freshness             chainview.Freshness
	nextSealAt            monotime.Time

	barrierRequestedAt, finalBarrier, provisionalBarrier monotime.Time
	// barrierAnsweredAt is the nonce of the newest answer that meets a barrier, applied or not.
	barrierAnsweredAt monotime.Time
	// barrierProbedAt is the nonce of the newest barrier probe, and nextBarrierAt the earliest time of the next.
	barrierProbedAt, nextBarrierAt monotime.Time
	reportsRequestedAt             monotime.Time
}

func (m *Machine) initializeUpstream() {
	u, bound := &m.upstream, m.genesis.Scale(freshnessBound)
	u.liveLeader, u.anyLeader = breaker.New(bound, 1), breaker.New(bound, 1)
	u.authority.producer = wire.NoProducer
	for index := range u.producers {
		u.producers[index].leader = wire.NoProducer
	}
	if m.id.Role == wire.RoleGateway {
		for range m.genesis.BrokerKeys {
			u.brokers = append(u.brokers, brokerLink{breaker: breaker.New(bound, brokerClosingRunLength)})
		}
	}
}

func getClientAddress(node wire.NodeID) wire.Address {
	return wire.Address{Node: node, Lane: wire.LaneClient}
}

func (m *Machine) isHeard(now monotime.Time, producer uint8) bool {
	if producer >= chain.ProducerCount {
		return false
	}
	link := &m.upstream.producers[producer]
	return now-link.heardAt-link.periodExtension < m.genesis.Scale(silenceTimeout)
}

// getLeader returns the producer that leads or is about to, and the producer to reach it through.
// Both are wire.NoProducer if there is none. A solo leader counts only if no live leader answers.
func (m *Machine) getLeader(now monotime.Time) (leader, nextHop uint8) {
	if leader = m.getExpectedLeader(now); leader != wire.NoProducer {
		if nextHop = m.findRoute(now, leader); nextHop != wire.NoProducer {
			return leader, nextHop
		}
	}
	for index := range uint8(chain.ProducerCount) {
		if leader = m.upstream.producers[index].leader; leader != wire.NoProducer && m.isHeard(now, index) {
			return leader, m.findRoute(now, leader)
		}
	}
	return wire.NoProducer, wire.NoProducer
}

// getExpectedLeader returns the last live leader or the successor that it has named, else the solo leader
// whose blocks the replica shows, else wire.NoProducer.
func (m *Machine) getExpectedLeader(now monotime.Time) uint8 {
	u := &m.upstream
	if u.getLeaderSilence(now) < m.genesis.Scale(silenceTimeout) {
		if link := &u.producers[u.liveProducer]; link.heardAt > u.liveAt && link.leader != wire.NoProducer {
			return link.leader
		}
		return u.liveProducer
	}
	if solo := u.authority.producer; m.isHeard(now, solo) && u.producers[solo].leader == solo && now-u.liveAt > m.genesis.Scale(freshnessBound) {
		return solo
	}
	return wire.NoProducer
}

// findRoute returns leader if it answers, else a producer that answers and follows it, else wire.NoProducer.
func (m *Machine) findRoute(now monotime.Time, leader uint8) uint8 {
	if m.isHeard(now, leader) {
		return leader
	}
	for index := range uint8(chain.ProducerCount) {
		if m.isHeard(now, index) && m.upstream.producers[index].leader == leader {
			return index
		}
	}
	return wire.NoProducer
}

// sendProbes sends the probes that are due, and returns when the next one is.
func (m *Machine) sendProbes(now monotime.Time) monotime.Time {
	u := &m.upstream
	leader, nextHop := m.getLeader(now)
	isBarrierPending := u.barrierRequestedAt > u.barrierAnsweredAt && now-u.barrierRequestedAt < m.genesis.Interval() && nextHop != wire.NoProducer
	isBarrierDue := isBarrierPending && now >= u.nextBarrierAt
	wakeAt, hasPromptLeader := now+m.genesis.Interval(), m.hasPromptLeader(now, leader)
	for index := range uint8(chain.ProducerCount) {
		link := &u.producers[index]
		period, extension := m.getProducerProbePeriod(now, index, nextHop, hasPromptLeader)
		link.periodExtension = max(link.periodExtension, extension)
		isBarrier := index == nextHop && isBarrierDue
		isPeriodDue := now >= link.getDueTime(period)
		isReportDue := link.holder.probedAt < u.reportsRequestedAt && !link.holder.isOutOfReach()
		if !isBarrier && !isPeriodDue && !isReportDue {
			wakeAt = min(wakeAt, link.getDueTime(period))
			continue
		}
		if link.holder.probedAt = now; isPeriodDue {
			link.holder.observePeriodicProbe(now)
		}
		if isPeriodDue || isBarrier {
			link.probedAt = now
		}
		wakeAt = min(wakeAt, getNextMultiple(now, m.genesis.Scale(leaderProbePeriod)))
		probe := &wire.Probe{Nonce: uint64(now), Subscribe: m.stream.source == wire.Producer(index), Barrier: isBarrier, Relay: index == nextHop && leader != nextHop}
		if !hasPromptLeader && u.getLeaderSilence(now) > m.genesis.Scale(probePeriod) {
			probe.Heartbeat, probe.Tip = u.signedHeartbeat, m.getBestTip()
			if now-u.liveAt < m.genesis.Scale(certificateOfferDuration) {
				probe.Certificates = u.listCertificates()
			}
		} else if !m.isHeard(now, index) {
			// The producer must not delegate its payments over a link that delivers nothing.
			probe.Tip = m.getBestTip()
		}
		if m.id == wire.Producer(index) {
			probe.Final = m.replica.View().Final.Position()
		}
		if isBarrier {
			u.barrierProbedAt, u.nextBarrierAt = now, now+m.genesis.Scale(leaderProbePeriod)
		}
		m.environment.Send(getClientAddress(wire.Producer(index)), probe)
	}
	for index := range u.brokers {
		link, node := &u.brokers[index], wire.Broker(uint8(index))
		if now >= link.getDueTime(m.getBrokerProbePeriod(now, link)) {
			link.probedAt = now
			m.environment.Send(getClientAddress(node), &wire.Probe{Nonce: uint64(now), Subscribe: m.stream.source == node})
		}
		wakeAt = min(wakeAt, link.getDueTime(m.getBrokerProbePeriod(now, link)))
	}
	if isBarrierPending {
		return min(wakeAt, u.nextBarrierAt)
	}
	return wakeAt
}

func (u *upstream) listCertificates() (certificates []*chain.Certificate) {
	for _, certificate := range u.certificates {
		if certificate != nil {
			certificates = append(certificates, certificate)
		}
	}
	return certificates
}

// getBestTip returns the tip that a producer without a leader should build on.
func (m *Machine) getBestTip() chain.Position {
	if view := m.replica.View(); view.SealedLength > 0 && view.Head().Solo {
		return view.Head().Position()
	}
	return m.replica.Tree().Best().Position()
}

// getProbeTime returns when the probe with that nonce was sent, if it is recent and from this process.
func (m *Machine) getProbeTime(now monotime.Time, nonce uint64) (monotime.Time, bool) {
	sentAt := monotime.Time(nonce)
	return sentAt, sentAt <= now && sentAt > now-m.genesis.Interval()
}

func (m *Machine) handleBrokerReport(now monotime.Time, from wire.Address, report *wire.BrokerReport) {
	sentAt, isRecent := m.getProbeTime(now, report.Nonce)
	if isRecent && !report.Recovering && from.Node.Role == wire.RoleBroker && int(from.Node.Index) < len(m.upstream.brokers) {
		link := &m.upstream.brokers[from.Node.Index]
		link.breaker.Observe(now, sentAt)
		m.recordProbeAnswer(now, sentAt, &link.probeTimer)
	}
}

func (m *Machine) handleProducerReport(now monotime.Time, from wire.Address, report *wire.ProducerReport) {
	u := &m.upstream
	m.replica.ObservePositions(chain.Position{}, report.Final)
	sentAt, isRecent := m.getProbeTime(now, report.Nonce)
	if !isRecent || report.Producer >= chain.ProducerCount {
		return
	}
	if from.Node == wire.Producer(report.Producer) {
		link := &u.producers[report.Producer]
		if (link.incarnation != report.Incarnation || link.forwardingLossCount != report.ForwardingLossCount) && link.heardAt != 0 {
			m.resendSubmitted(func(p *payment) bool { return p.nextHop == report.Producer })
		}
		link.forwardingLossCount = report.ForwardingLossCount
		link.heardAt, link.incarnation, link.leader, link.isOverloaded = now, report.Incarnation, report.Leader, report.Overloaded
		link.periodExtension = 0
		m.recordProbeAnswer(now, sentAt, &link.probeTimer)
		m.observeDelegation(link, report.Delegating)
		link.holder.observeReport(storageReport{report.Stored, sentAt})
	}
	m.replica.SetProvisional(report.Producer, report.Provisional)
	if sentAt == u.barrierProbedAt {
		u.nextBarrierAt = now + barrierRetryDelay
	}
	heartbeat := report.Heartbeat
	if heartbeat == nil {
		return
	}
	m.observePositions(heartbeat)
	answer := proof{
		sentAt: sentAt, position: heartbeat.Sealed, isLive: heartbeat.Live, isBarrier: report.Confirmed || !heartbeat.Live,
		nextSealAt: sentAt - monotime.FromMicroseconds(heartbeat.SealAge) + m.genesis.Interval(),
	}
	if heartbeat.Tip.Block > heartbeat.Sealed.Block+1 || heartbeat.TipIsSeal && heartbeat.Tip != heartbeat.Sealed {
		// The leader has written a seal that it does not show yet.
		answer.nextSealAt = 0
	}
	switch {
	case m.isCurrentLiveLeader(heartbeat):
		u.liveProducer, u.liveAt, u.liveProbedAt = heartbeat.Producer, now, max(u.liveProbedAt, sentAt)
		m.resendFromSilentLinks(sentAt)
		if bound := m.genesis.Scale(freshnessBound); now-u.liveProbedAt >= bound && !u.authority.isLive && now-u.authority.seenAt < bound {
			// The leader may have stopped since, and the solo leader answers promptly.
			return
		}
		answer.finalHeight = heartbeat.Final.Block
		if heartbeat.Committed.Sequence > answer.position.Sequence {
			answer.position = heartbeat.Committed
		}
	case heartbeat.Live || !m.isPreferredSolo(now, heartbeat):
		return
	}
	m.setAuthority(now, heartbeat)
	m.addProof(answer)
	if answer.isBarrier {
		u.barrierAnsweredAt = max(u.barrierAnsweredAt, sentAt)
		if sentAt == u.barrierProbedAt {
			u.nextBarrierAt = now
		}
	}
}

// resendFromSilentLinks queues again the payments that went to a producer which had been silent for long at
// probedAt, when a live leader answered over another link. Without a takeover, only answerTimeout would resend them.
func (m *Machine) resendFromSilentLinks(probedAt monotime.Time) {
	for index := range uint8(chain.ProducerCount) {
		if m.tracker.sentCounts[index] > 0 && !m.isHeard(probedAt, index) {
			m.resendSubmitted(func(p *payment) bool { return p.stage == stageSent && p.nextHop == index })
		}
	}
}

func (m *Machine) isCurrentLiveLeader(heartbeat *wire.Heartbeat) bool {
	return heartbeat.Live && heartbeat.Epoch >= m.replica.Committed().Epoch
}

// isPreferredSolo reports whether a leader without a quorum is the one to show. The choice is sticky,
// so that two solo producers do not alternate.
func (m *Machine) isPreferredSolo(now monotime.Time, heartbeat *wire.Heartbeat) bool {
	u, bound := &m.upstream, m.genesis.Scale(freshnessBound)
	current := &u.authority
	if now-u.liveProbedAt < bound && heartbeat.Producer != current.producer || heartbeat.Final.Block < m.replica.View().Final.Block {
		return false
	}
	// The last live leader only extends the committed chain, unless another leader has committed since.
	if now-u.liveProbedAt < bound {
		return heartbeat.Committed == m.replica.Committed() && heartbeat.Sealed == heartbeat.Final
	}
	hasSteppedBack := heartbeat.Solo && m.isHeard(now, current.producer) && u.producers[current.producer].leader != current.producer
	return heartbeat.Producer == current.producer || current.isLive || hasSteppedBack || now-current.seenAt > bound || heartbeat.GetStoredHeight() > current.storedHeight+1
}

func (m *Machine) setAuthority(now monotime.Time, heartbeat *wire.Heartbeat) {
	current := &m.upstream.authority
	if heartbeat.Producer == current.producer && heartbeat.Incarnation == current.incarnation && heartbeat.Counter <= current.counter {
		return
	}
	if heartbeat.Takeover != current.takeover {
		m.resendSubmitted(func(p *payment) bool {
			return p.leader != heartbeat.Producer || current.producer == heartbeat.Producer && heartbeat.Incarnation != current.incarnation
		})
	}
	if !heartbeat.Live && heartbeat.Sealed.Block != current.sealedHeight {
		// A fetch may be waiting out its timeout for an entry that no running node has.
		m.stream.attemptCount = 0
		m.stream.fetcher.Skip(now)
	}
	*current = authority{
		producer: heartbeat.Producer, incarnation: heartbeat.Incarnation, counter: heartbeat.Counter, takeover: heartbeat.Takeover,
		sealedHeight: heartbeat.Sealed.Block, storedHeight: heartbeat.GetStoredHeight(), isLive: heartbeat.Live, isPreconfirming: heartbeat.Preconfirming, seenAt: now,
	}
	m.replica.SetSealed(heartbeat.Sealed, heartbeat.GetStoredHeight())
}

func (m *Machine) observePositions(heartbeat *wire.Heartbeat) {
	m.replica.ObservePositions(heartbeat.Committed, heartbeat.Final)
	for _, certificate := range heartbeat.Certificates {
		m.replica.AddCertificate(certificate)
		position := certificate.Prefix.Position
		if newest := &m.upstream.certificates[position.Block%wire.MaxCertificateCount]; *newest == nil || position.Outranks((*newest).Prefix.Position) {
			*newest = certificate
		}
	}
}

// handleHeartbeat records a pushed heartbeat. It may be of any age, so it moves positions and prompts
// probes, but proves no freshness.
func (m *Machine) handleHeartbeat(now monotime.Time, from wire.Address, heartbeat *wire.Heartbeat) {
	u := &m.upstream
	m.observePositions(heartbeat)
	if heartbeat.Signature != (chain.Signature{}) && (u.signedHeartbeat == nil || !u.signedHeartbeat.Committed.Outranks(heartbeat.Committed)) {
		u.signedHeartbeat = heartbeat
	}
	if from.Node != wire.Producer(heartbeat.Producer) {
		return
	}
	current := &u.authority
	isAuthority := heartbeat.Producer == current.producer && heartbeat.Incarnation == current.incarnation
	switch {
	case isAuthority && (m.isCurrentLiveLeader(heartbeat) || heartbeat.Solo && m.isPreferredSolo(now, heartbeat)):
		m.setAuthority(now, heartbeat)
	case m.isCurrentLiveLeader(heartbeat) || isAuthority && !heartbeat.Solo && u.producers[heartbeat.Producer].leader == heartbeat.Producer:
		u.producers[heartbeat.Producer].probedAt = 0
	}
}
