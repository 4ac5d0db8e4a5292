package gateway

import (
	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// A gateway answers two questions about the leader. The answers differ during a handover, a takeover and a partition.
//
// The view leader is the producer whose seals the replica shows. A wrong choice shows clients a block that is then
// abandoned, so it is stored state that changes only with a heartbeat of that leader.
//
// The routing leader is the producer that payments and barrier probes go to. A wrong choice costs only a retry, so
// it is recomputed on each use, and follows any reachable producer's report, before the new leader has sent a heartbeat.
//
// Neither is a vote. The producers elect the leader in package rotation.

// viewLeader is the leader whose seals the replica shows.
type viewLeader struct {
	producer                   uint8
	incarnation, counter       uint64
	takeover                   uint64
	sealedHeight, storedHeight uint64
	isLive, isPreconfirming    bool
	// seenAt is when it last answered as a leader.
	seenAt       monotime.Time
	lastTakeover takeoverState
}

func (u *upstream) isCurrentLiveLeader(heartbeat *wire.Heartbeat) bool {
	return heartbeat.Live && heartbeat.Epoch >= u.replica.Committed().Epoch
}

// hasRecentLiveLeader reports whether the last answer of a live leader still keeps the view from a solo leader.
func (u *upstream) hasRecentLiveLeader(now monotime.Time) bool {
	return now-u.liveProbedAt < u.freshnessBound && now-u.liveAt < u.genesis.Scale(leaderSwitchTimeout)
}

// isPreferredSolo reports whether a leader without a quorum is the one to show. The choice is sticky,
// so that two solo producers do not alternate.
func (u *upstream) isPreferredSolo(now monotime.Time, heartbeat *wire.Heartbeat) bool {
	current, hasLiveLeader := &u.viewLeader, u.hasRecentLiveLeader(now)
	if hasLiveLeader && heartbeat.Producer != current.producer || heartbeat.Final.Block < u.replica.View().Final.Block {
		return false
	}
	// The last live leader only extends the committed chain, unless another leader has committed since.
	if hasLiveLeader {
		return heartbeat.Committed == u.replica.Committed() && heartbeat.Sealed == heartbeat.Final
	}
	hasSteppedBack := heartbeat.Solo && u.isReachable(now, current.producer) && u.producers[current.producer].leader != current.producer
	isSilent := now-current.seenAt > u.genesis.Scale(leaderSwitchTimeout)
	return heartbeat.Producer == current.producer || current.isLive || hasSteppedBack || isSilent ||
		heartbeat.GetStoredHeight() > current.storedHeight+1
}

func (u *upstream) setViewLeader(now monotime.Time, heartbeat *wire.Heartbeat) {
	current := &u.viewLeader
	if heartbeat.Producer == current.producer && heartbeat.Incarnation == current.incarnation && heartbeat.Counter <= current.counter {
		return
	}
	if heartbeat.Takeover != current.takeover || current.producer == wire.NoProducer {
		current.lastTakeover = takeoverState{seenAt: now}
	}
	if heartbeat.Takeover != current.takeover {
		u.owner.handleTakeover(heartbeat.Producer, current.producer == heartbeat.Producer && heartbeat.Incarnation != current.incarnation)
	}
	if !heartbeat.Live && heartbeat.Sealed.Block != current.sealedHeight {
		u.owner.handleSoloSeal(now)
	}
	*current = viewLeader{
		producer: heartbeat.Producer, incarnation: heartbeat.Incarnation, counter: heartbeat.Counter, takeover: heartbeat.Takeover,
		sealedHeight: heartbeat.Sealed.Block, storedHeight: heartbeat.GetStoredHeight(), isLive: heartbeat.Live, isPreconfirming: heartbeat.Preconfirming, seenAt: now,
		lastTakeover: current.lastTakeover,
	}
	u.replica.SetSealed(heartbeat.Sealed, heartbeat.GetStoredHeight())
}

// findRoutingLeader returns the producer that leads or is about to, and the producer to reach it through.
// Both are wire.NoProducer if there is none. A solo leader counts only if no live leader answers.
func (u *upstream) findRoutingLeader(now monotime.Time) (leader, nextHop uint8) {
	if leader = u.getExpectedLeader(now); leader != wire.NoProducer {
		if nextHop = u.findNextHop(now, leader); nextHop != wire.NoProducer {
			return leader, nextHop
		}
	}
	for index := range u.genesis.Members().All() {
		if leader = u.producers[index].leader; leader != wire.NoProducer && u.isReachable(now, index) {
			return leader, u.findNextHop(now, leader)
		}
	}
	return wire.NoProducer, wire.NoProducer
}

// getExpectedLeader returns the last live leader or the successor that it has named, else the solo leader
// whose blocks the replica shows, else wire.NoProducer.
func (u *upstream) getExpectedLeader(now monotime.Time) uint8 {
	if u.getLeaderSilence(now) < u.genesis.Scale(silenceTimeout) {
		if link := &u.producers[u.liveProducer]; link.reportedAt > u.liveAt && link.leader != wire.NoProducer {
			return link.leader
		}
		return u.liveProducer
	}
	solo, isLiveLeaderLost := u.viewLeader.producer, now-u.liveAt > u.genesis.Scale(leaderSwitchTimeout)
	if isLiveLeaderLost && u.isReachable(now, solo) && u.producers[solo].leader == solo {
		return solo
	}
	return wire.NoProducer
}

// isHandoverPending reports whether a quorum leader was live within maxHandoverDuration, and a producer follows a leader that is not live yet.
// It needs no fresh view, which a node far from the leader never has. Proofs.ForwardingUntil covers it, so a read that a client pairs with a waiting payment is not refused.
func (u *upstream) isHandoverPending(now monotime.Time) bool {
	if u.hasQuorumLeader(now) || now-u.liveAt > u.genesis.Scale(maxHandoverDuration) {
		return false
	}
	for index := range u.genesis.Members().All() {
		if leader := u.producers[index].leader; leader != index && u.isReachable(now, index) && u.isReachable(now, leader) {
			return true
		}
	}
	return false
}

// findNextHop returns leader if it answers, else a producer that answers and follows it, else wire.NoProducer.
// It prefers one with a link to the leader, which saves a hop.
func (u *upstream) findNextHop(now monotime.Time, leader uint8) uint8 {
	if u.isReachable(now, leader) {
		return leader
	}
	nextHop := uint8(wire.NoProducer)
	for index := range u.genesis.Members().All() {
		if link := &u.producers[index]; u.isReachable(now, index) && link.leader == leader && (nextHop == wire.NoProducer || u.producers[nextHop].isLeaderIndirect) {
			nextHop = index
		}
	}
	return nextHop
}

func (l *producerLink) observePlannedHandover(probedAt monotime.Time, plan wire.PlannedHandover) {
	l.handoverAt = 0
	if plan.TimeLeft != 0 {
		l.handoverAt = probedAt + monotime.FromMicroseconds(plan.TimeLeft)
		l.successor = plan.Successor
	}
}

// findPaymentHop returns the successor of leader if a payment would reach leader after its planned handover, and
// otherwise nextHop. If the handover does not happen, the successor passes the payment on as any follower does.
func (u *upstream) findPaymentHop(now monotime.Time, leader, nextHop uint8) uint8 {
	link := &u.producers[nextHop]
	if leader == nextHop && link.handoverAt != 0 && now >= link.handoverAt && u.isReachable(now, link.successor) {
		return link.successor
	}
	return nextHop
}
