package gateway

import (
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/base/breaker"
	"github.com/zamora-pay/zanzibar/internal/base/flow"
	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/membership"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// The durations scale with the interval.
const (
	// silenceTimeout is the time without an answer after which a producer gets no payments.
	silenceTimeout = 150 * time.Millisecond
	// leaderSwitchTimeout is the silence of a leader after which the view may show a solo one. Promise 1 depends on it,
	// so it does not grow with the freshness bound.
	leaderSwitchTimeout = 250 * time.Millisecond
	// maxHandoverDuration is how long after the last answer of a live leader payments wait for its successor's epoch to commit.
	maxHandoverDuration = 2 * time.Second
	// barrierRetryDelay is the pause after a barrier probe that proved nothing.
	barrierRetryDelay = 2 * time.Millisecond
	// brokerClosingRunLength is the number of consecutive answers that close a broker's breaker.
	brokerClosingRunLength = 2
)

type producerLink struct {
	probeTimer
	// periodExtension is the time by which a relaxed period has postponed a probe since reportedAt. It is not silence.
	periodExtension time.Duration
	reportedAt      monotime.Time
	incarnation     uint64
	// forwardingLossCount is that of the newest report.
	forwardingLossCount uint64
	// leader is the leader that the producer last named, or wire.NoProducer.
	leader                                       uint8
	isOverloaded, isDelegating, isLeaderIndirect bool
	holder                                       holderTracker
	// isCatchingUp is set from a silence of catchUpSilence until the producer reports a batch of a recent block.
	isCatchingUp bool
	// A payment that is sent from handoverAt on reaches the producer after its planned handover to successor.
	// handoverAt is 0 if it plans none.
	handoverAt monotime.Time
	successor  uint8
	// queue measures the delay of the probes' answers, which follow the entries that the producer sends.
	queue flow.QueueMeter
	// offer describes the last probe that carried heartbeats.
	offer offer
}

type brokerLink struct {
	probeTimer
	breaker breaker.Breaker
	// tipBlock is the block of the tip in the newest report.
	tipBlock uint64
	queue    flow.QueueMeter
}

// upstreamOwner receives the events of an upstream that affect the payments in flight or the stream.
type upstreamOwner interface {
	// handleForwardingLoss: producer has restarted, or has lost payments on their way to the leader.
	handleForwardingLoss(producer uint8)
	// handleDelegationStart: a producer has begun to pass its payments on to a gateway process.
	handleDelegationStart()
	// handleLiveAnswer: a live leader has answered the probe that was sent at probedAt.
	handleLiveAnswer(probedAt monotime.Time)
	// handleTakeover: leader has taken over. isRestart is set if the previous leader was an earlier process of the same producer.
	handleTakeover(leader uint8, isRestart bool)
	// handleSoloSeal: the view leader has no quorum, and shows another seal.
	handleSoloSeal(now monotime.Time)
	// handleEcho: node has answered the probe that was sent at probedAt, and so every earlier request on that link.
	handleEcho(now monotime.Time, node wire.NodeID, probedAt monotime.Time)
	// isIdle and hasUnansweredPayments decide whether a probe period may be relaxed.
	isIdle() bool
	hasUnansweredPayments(nextHop uint8) bool
}

// upstream probes the producers and the brokers, tracks the leader (see leader.go), and proves that the replica is fresh.
//
//  1. sendProbes probes every node periodically. A probe's nonce is the time at which it was sent.
//  2. A report makes its sender reachable. One with a heartbeat may replace viewLeader, and adds a waiting proof.
//  3. applyProofs counts a proof once the replica has applied its position.
//
// Invariants: a proof expires relative to the send time of its probe, so a delayed answer never extends freshness. A pushed
// heartbeat proves no freshness. The barriers never decrease. The upstream reads no payment.
type upstream struct {
	*localNode
	// keyDigest is the wire.Probe.KeyDigest of the final view.
	keyDigest common.Hash
	owner     upstreamOwner
	// freshnessBound is Proofs.FreshnessBound, and the bound of all breakers.
	freshnessBound time.Duration

	producers  [membership.IndexLimit]producerLink
	brokers    []brokerLink
	viewLeader viewLeader
	// liveProducer was a live quorum leader when its heartbeat arrived, at liveAt.
	liveProducer uint8
	liveAt       monotime.Time
	// liveProbedAt is when the newest probe that a live leader answered was sent.
	liveProbedAt monotime.Time
	// signedHeartbeat is the newest heartbeat that a producer without a leader can verify, or nil.
	signedHeartbeat *wire.Heartbeat
	// appliedHeartbeat is the same among those whose committed entry had arrived before them.
	appliedHeartbeat *wire.Heartbeat
	// certificates holds the newest certificate of the last blocks, indexed by block number modulo its length.
	certificates [wire.MaxCertificateCount]*chain.Certificate

	// liveLeader sees the proofs of live quorum leaders, and anyLeader those of solo leaders too.
	liveLeader, anyLeader breaker.Breaker
	waitingProofs         []proof
	freshness             chainview.Freshness
	nextSealAt            monotime.Time
	// liveClaims sees the unconfirmed answers of live leaders. They have been prompt and without a gap since liveClaimsSince.
	liveClaims      breaker.Breaker
	liveClaimsSince monotime.Time
	// quorumAt is the greatest proof.quorumAt of the proofs that liveLeader has seen.
	quorumAt monotime.Time
	// quorumAge is wire.Heartbeat.QuorumAge of the newest answer of a live leader.
	quorumAge time.Duration
	// provenUntil is the greatest expiry that anyLeader has had. A late proof resets that expiry.
	provenUntil monotime.Time
	// followingUntil is Proofs.FollowingUntil. It proves no freshness.
	followingUntil monotime.Time
	// handoverSeenAt is the time of the last step in which isHandoverPending held.
	handoverSeenAt monotime.Time

	barrierRequestedAt, finalBarrier, provisionalBarrier monotime.Time
	// barrierAnsweredAt is the nonce of the newest answer that meets a barrier, applied or not.
	barrierAnsweredAt monotime.Time
	// barrierProbedAt is the nonce of the newest barrier probe, and nextBarrierAt the earliest time of the next.
	barrierProbedAt, nextBarrierAt monotime.Time
	reportsRequestedAt             monotime.Time
}

func newUpstream(node *localNode, owner upstreamOwner) *upstream {
	bound := chain.Schedule{Genesis: node.genesis}.GetFreshnessBound(0)
	u := &upstream{localNode: node, owner: owner, freshnessBound: bound}
	u.liveLeader, u.anyLeader, u.liveClaims = breaker.New(bound, 1), breaker.New(bound, 1), breaker.New(bound, 1)
	u.viewLeader.producer = wire.NoProducer
	for index := range u.producers {
		u.producers[index].leader = wire.NoProducer
	}
	if node.id.Role == wire.RoleGateway {
		for range node.genesis.BrokerKeys {
			u.brokers = append(u.brokers, brokerLink{breaker: breaker.New(bound, brokerClosingRunLength)})
		}
	}
	return u
}

func getClientAddress(node wire.NodeID) wire.Address {
	return wire.Address{Node: node, Lane: wire.LaneClient}
}

func (u *upstream) isReachable(now monotime.Time, producer uint8) bool {
	if !u.genesis.Members().Contains(producer) {
		return false
	}
	link := &u.producers[producer]
	return now-link.reportedAt-link.periodExtension < u.genesis.Scale(silenceTimeout)
}

// sendProbes sends the probes that are due, and returns when the next one is. The probe of source subscribes to its stream.
func (u *upstream) sendProbes(now monotime.Time, source wire.NodeID) monotime.Time {
	leader, nextHop := u.findRoutingLeader(now)
	isBarrierPending := u.barrierRequestedAt > u.barrierAnsweredAt && now-u.barrierRequestedAt < u.genesis.Interval() && nextHop != wire.NoProducer
	isBarrierDue := isBarrierPending && now >= u.nextBarrierAt
	wakeAt, hasPromptLeader := now+u.genesis.Interval(), u.hasPromptLeader(now, leader)
	for index := range u.genesis.Members().All() {
		link := &u.producers[index]
		period, extension := u.getProducerProbePeriod(now, index, nextHop, hasPromptLeader)
		link.periodExtension = max(link.periodExtension, extension)
		isBarrier := index == nextHop && isBarrierDue
		isPeriodDue := now >= link.getDueTime(period)
		isReportDue := link.holder.probedAt < u.reportsRequestedAt && u.isReachable(now, index)
		if !isBarrier && !isPeriodDue && !isReportDue {
			wakeAt = min(wakeAt, link.getDueTime(period))
			continue
		}
		if link.holder.probedAt = now; isPeriodDue || isBarrier {
			link.probedAt = now
		}
		wakeAt = min(wakeAt, getNextMultiple(now, u.genesis.Scale(leaderProbePeriod)))
		probe := u.newProbe(now, source == wire.Producer(index))
		probe.Barrier = isBarrier
		probe.Relay = index == nextHop && leader != nextHop
		if !hasPromptLeader && u.getLeaderSilence(now) > u.genesis.Scale(probePeriod) {
			probe.Tip = u.getBestTip()
			u.offerHeartbeats(now, link, probe)
		} else if !u.isReachable(now, index) {
			// The producer must not delegate its payments over a link that delivers nothing.
			probe.Tip = u.getBestTip()
		}
		if u.id == wire.Producer(index) {
			probe.Final = u.replica.GetFinalTarget()
			probe.PeersCoveredAt = uint64(u.getPeersCoveredTime())
		}
		if isBarrier {
			u.barrierProbedAt, u.nextBarrierAt = now, now+u.genesis.Scale(leaderProbePeriod)
		}
		u.environment.Send(getClientAddress(wire.Producer(index)), probe)
	}
	for index := range u.brokers {
		link, node := &u.brokers[index], wire.Broker(uint8(index))
		if now >= link.getDueTime(u.getBrokerProbePeriod(now, link)) {
			link.probedAt = now
			u.environment.Send(getClientAddress(node), u.newProbe(now, source == node))
		}
		wakeAt = min(wakeAt, link.getDueTime(u.getBrokerProbePeriod(now, link)))
	}
	if isBarrierPending {
		return min(wakeAt, u.nextBarrierAt)
	}
	return wakeAt
}

func (u *upstream) newProbe(now monotime.Time, isSubscribed bool) *wire.Probe {
	return &wire.Probe{Nonce: uint64(now), Subscribe: isSubscribed, KeyDigest: u.keyDigest, IsLight: u.isLight()}
}

// requestProbe makes the next probe of node due at once.
func (u *upstream) requestProbe(node wire.NodeID) {
	if node.Role == wire.RoleBroker {
		u.brokers[node.Index].probedAt = 0
	} else {
		u.producers[node.Index].probedAt = 0
	}
}

// getBestTip returns the tip that a producer without a leader should build on.
func (u *upstream) getBestTip() chain.Position {
	if view := u.replica.View(); view.SealedLength > 0 && view.Head().Solo {
		return view.Head().Position()
	}
	return u.replica.Tree().Best().Position()
}

// getProbeTime returns when the probe with that nonce was sent, if it is recent and from this process.
func (u *upstream) getProbeTime(now monotime.Time, nonce uint64) (monotime.Time, bool) {
	sentAt := monotime.Time(nonce)
	return sentAt, sentAt <= now && sentAt > now-u.genesis.Interval()
}

func (u *upstream) handleBrokerReport(now monotime.Time, from wire.Address, report *wire.BrokerReport) {
	sentAt, isRecent := u.getProbeTime(now, report.Nonce)
	if isRecent && !report.Recovering && from.Node.Role == wire.RoleBroker && int(from.Node.Index) < len(u.brokers) {
		link := &u.brokers[from.Node.Index]
		link.breaker.Observe(now, sentAt)
		link.tipBlock = report.Tip.Block
		link.queue.RecordRoundTrip(now, sentAt)
		u.recordProbeAnswer(now, sentAt, &link.probeTimer)
		u.owner.handleEcho(now, from.Node, sentAt)
	}
}

func (u *upstream) handleProducerReport(now monotime.Time, from wire.Address, report *wire.ProducerReport) {
	u.replica.ObservePositions(chain.Position{}, report.Final)
	sentAt, isRecent := u.getProbeTime(now, report.Nonce)
	if !isRecent || !u.genesis.Members().Contains(report.Producer) {
		u.observeExpiredAnswer(now, report.Heartbeat)
		return
	}
	if from.Node == wire.Producer(report.Producer) {
		link := &u.producers[report.Producer]
		if (link.incarnation != report.Incarnation || link.forwardingLossCount != report.ForwardingLossCount) && link.reportedAt != 0 {
			u.owner.handleForwardingLoss(report.Producer)
		}
		link.forwardingLossCount = report.ForwardingLossCount
		link.isCatchingUp = u.isProducerCatchingUp(now, report.Producer) && !u.hasRecentBatch(report.Stored)
		link.reportedAt, link.incarnation, link.leader, link.isOverloaded = now, report.Incarnation, report.Leader, report.Overloaded
		link.periodExtension, link.isLeaderIndirect = 0, report.IsLeaderIndirect
		u.recordProbeAnswer(now, sentAt, &link.probeTimer)
		link.offer.isAnswered = link.offer.isAnswered || sentAt >= link.offer.sentAt
		if !report.Confirmed {
			// A barrier also waits for the leader's peers.
			link.queue.RecordRoundTrip(now, sentAt)
		}
		u.owner.handleEcho(now, from.Node, sentAt)
		link.observePlannedHandover(sentAt, report.NextHandover)
		u.observeDelegation(link, report.Delegating)
		link.holder.observeReport(storageReport{report.Stored, sentAt})
	}
	u.replica.SetProvisional(report.Producer, report.Provisional)
	if sentAt == u.barrierProbedAt {
		u.nextBarrierAt = now + barrierRetryDelay
	}
	heartbeat := report.Heartbeat
	if heartbeat == nil {
		return
	}
	u.observePositions(heartbeat)
	answer := proof{
		sentAt: sentAt, position: heartbeat.Sealed, isLive: heartbeat.Live, isBarrier: report.Confirmed || !heartbeat.Live,
		nextSealAt: sentAt - monotime.FromMicroseconds(heartbeat.SealAge) + u.genesis.Interval(),
	}
	if heartbeat.Tip.Block > heartbeat.Sealed.Block+1 || heartbeat.TipIsSeal && heartbeat.Tip != heartbeat.Sealed {
		// The leader has written a seal that it does not show yet.
		answer.nextSealAt = 0
	}
	switch {
	case u.isCurrentLiveLeader(heartbeat):
		u.liveProducer, u.liveAt, u.liveProbedAt = heartbeat.Producer, now, max(u.liveProbedAt, sentAt)
		u.owner.handleLiveAnswer(sentAt)
		hasSoloLeader := !u.viewLeader.isLive && now-u.viewLeader.seenAt < u.genesis.Scale(leaderSwitchTimeout)
		if hasSoloLeader && !u.hasRecentLiveLeader(now) {
			// The leader may have stopped since, and the solo leader answers promptly.
			return
		}
		u.quorumAge = monotime.FromMicroseconds(heartbeat.QuorumAge)
		answer.quorumAt = sentAt
		if !report.Confirmed {
			answer.quorumAt -= u.quorumAge
		}
		answer.finalHeight = heartbeat.Final.Block
		if heartbeat.Committed.Sequence > answer.position.Sequence {
			answer.position = heartbeat.Committed
		}
	case heartbeat.Live || !u.isPreferredSolo(now, heartbeat):
		return
	}
	u.setViewLeader(now, heartbeat)
	u.addProof(answer)
	if answer.isBarrier {
		u.barrierAnsweredAt = max(u.barrierAnsweredAt, sentAt)
		if sentAt == u.barrierProbedAt {
			u.nextBarrierAt = now
		}
	}
}

func (u *upstream) observePositions(heartbeat *wire.Heartbeat) {
	u.replica.ObservePositions(heartbeat.Committed, heartbeat.Final)
	u.replica.Tree().AddFinalityCertificates(heartbeat.FinalityCertificates...)
	for _, certificate := range heartbeat.Certificates {
		u.replica.AddCertificate(certificate)
		position := certificate.Prefix.Position
		if newest := &u.certificates[position.Block%wire.MaxCertificateCount]; *newest == nil || position.Outranks((*newest).Prefix.Position) {
			*newest = certificate
		}
	}
}

// selectSignedHeartbeat returns received if it is signed and has committed no less than previous, which may be nil, or else previous.
func selectSignedHeartbeat(previous, received *wire.Heartbeat) *wire.Heartbeat {
	if received.Signature != (chain.Signature{}) && (previous == nil || !previous.Committed.Outranks(received.Committed)) {
		return received
	}
	return previous
}

// handleHeartbeat records a pushed heartbeat. It may be of any age, so it moves positions and prompts
// probes, but proves no freshness.
func (u *upstream) handleHeartbeat(now monotime.Time, from wire.Address, heartbeat *wire.Heartbeat) {
	u.observePositions(heartbeat)
	u.signedHeartbeat = selectSignedHeartbeat(u.signedHeartbeat, heartbeat)
	if !u.replica.Tree().Lacks(heartbeat.Committed) {
		u.appliedHeartbeat = selectSignedHeartbeat(u.appliedHeartbeat, heartbeat)
	}
	if from.Node != wire.Producer(heartbeat.Producer) {
		return
	}
	current := &u.viewLeader
	isViewLeader := heartbeat.Producer == current.producer && heartbeat.Incarnation == current.incarnation
	switch {
	case isViewLeader && (u.isCurrentLiveLeader(heartbeat) || heartbeat.Solo && u.isPreferredSolo(now, heartbeat)):
		u.setViewLeader(now, heartbeat)
	case u.isCurrentLiveLeader(heartbeat) || isViewLeader && !heartbeat.Solo && u.producers[heartbeat.Producer].leader == heartbeat.Producer:
		u.producers[heartbeat.Producer].probedAt = 0
	}
}

// listProducers returns the producers in reach: the current followers of the leader, the leader, and the others.
func (u *upstream) listProducers(now monotime.Time) []wire.NodeID {
	leader, _ := u.findRoutingLeader(now)
	// A quorum has every committed entry, so late proofs are no reason to load the leader's link.
	hasQuorumLeader := u.liveLeader.IsClosed(now) || u.viewLeader.isLive && u.viewLeader.producer == leader
	var followers, others []wire.NodeID
	// Each node starts at another member, which spreads their load.
	members := u.genesis.Members()
	for index := range members.Members().AllFrom(members.GetMember(uint64(u.id.Index))) {
		switch {
		case !u.isReachable(now, index):
		case index != leader && u.producers[index].leader == leader && hasQuorumLeader &&
			!u.isProducerCatchingUp(now, index):
			followers = append(followers, wire.Producer(index))
		case index == leader:
			others = append([]wire.NodeID{wire.Producer(index)}, others...)
		default:
			others = append(others, wire.Producer(index))
		}
	}
	return append(followers, others...)
}
