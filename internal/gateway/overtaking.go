package gateway

import (
	"slices"
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/contract"
)

// These durations scale with the interval.
const (
	// maxOrderWait bounds the wait of a payment for the overtaking payments of its connection.
	maxOrderWait = time.Second
	// parkedOrderWait replaces it once the leader has parked a payment of the connection, which may need the nonce or
	// the funds of the waiting one.
	parkedOrderWait = 250 * time.Millisecond
)

// overtakingOrders holds the overtaking payments of one connection: the unsequenced small ones that were first sent
// before an earlier large one was sequenced. Each may need another copy, which no later payment should precede.
type overtakingOrders struct {
	// orders and callOrders are ascending values of payment.order, of all these payments and of those with hasCalls.
	orders, callOrders []uint64
	// small and large are the earliest waiting payments of those sizes. Only a small payment may pass a large one.
	small, large blockedOrder
	// hasParked is set once the leader has parked any indexed payment of the connection.
	hasParked bool
}

// blockedOrder is the lowest payment.order that had to wait at one value of dependencyIndex.passCount.
type blockedOrder struct{ pass, order uint64 }

func (b blockedOrder) isBefore(order, pass uint64) bool { return b.pass == pass && b.order < order }

func (b *blockedOrder) addOrder(order, pass uint64) {
	if !b.isBefore(order, pass) {
		*b = blockedOrder{pass: pass, order: order}
	}
}

// hasCalls reports whether p may be more than a plain transfer.
func (p *payment) hasCalls() bool { return p.IsEnvelope() || contract.IsReserved(&p.To) }

func insertOrder(orders []uint64, order uint64) []uint64 {
	index, _ := slices.BinarySearch(orders, order)
	return slices.Insert(orders, index, order)
}

func (d *dependencyIndex) hasOvertaking(connectionID uint64) bool {
	if d.overtakingCount == 0 {
		return false
	}
	connection := d.byConnection[connectionID]
	return connection != nil && len(connection.overtaking.orders) > 0
}

// addOvertaking and removeOvertaking take a payment with inConnection.
func (d *dependencyIndex) addOvertaking(p *payment) {
	overtaking := &p.inConnection.connection.overtaking
	p.inConnection.isOvertaking = true
	d.overtakingCount++
	overtaking.orders = insertOrder(overtaking.orders, p.order)
	if p.hasCalls() {
		overtaking.callOrders = insertOrder(overtaking.callOrders, p.order)
	}
}

func (d *dependencyIndex) removeOvertaking(p *payment) {
	if !p.inConnection.isOvertaking {
		return
	}
	overtaking := &p.inConnection.connection.overtaking
	d.overtakingCount--
	overtaking.orders = deleteOrder(overtaking.orders, p.order)
	if p.hasCalls() {
		overtaking.callOrders = deleteOrder(overtaking.callOrders, p.order)
	}
}

// mustKeepOrder reports whether the first copy of p, which has inConnection, would pass a small payment that it could
// make fail. A plain transfer cannot make another fail: it debits only its sender, whose nonces order the two.
func (d *dependencyIndex) mustKeepOrder(p *payment) bool {
	overtaking := &p.inConnection.connection.overtaking
	followsBlocked := overtaking.small.isBefore(p.order, d.passCount) ||
		p.isLarge && overtaking.large.isBefore(p.order, d.passCount)
	return followsBlocked || hasEarlierOrder(overtaking.callOrders, p.order) ||
		p.hasCalls() && hasEarlierOrder(overtaking.orders, p.order)
}

// getOrderWait leaves p, which has inConnection, at least half of the time of its call.
func (t *tracker) getOrderWait(p *payment) time.Duration {
	wait := maxOrderWait
	if p.inConnection.connection.overtaking.hasParked {
		wait = parkedOrderWait
	}
	return min(t.genesis.Scale(wait), (p.parkUntil-p.changedAt)/2)
}

// takeBlockedPayments removes the payments that wait for an overtaking one from the queue, and returns them.
func (t *tracker) takeBlockedPayments(now monotime.Time) (blocked []*payment) {
	d := &t.dependencies
	d.passCount++
	t.queued = slices.DeleteFunc(t.queued, func(p *payment) bool {
		member := p.inConnection
		if p.stage != stageQueued || member == nil || member.isOvertaking || p.isForwarded() {
			return false
		}
		if d.mustKeepOrder(p) && now-p.changedAt < t.getOrderWait(p) {
			member.blockedAt = now
			if p.isLarge {
				member.connection.overtaking.large.addOrder(p.order, d.passCount)
			} else {
				member.connection.overtaking.small.addOrder(p.order, d.passCount)
			}
			blocked = append(blocked, p)
			return true
		}
		if !p.isLarge && hasEarlierOrder(member.connection.largeOrders, p.order) {
			d.addOvertaking(p)
		}
		return false
	})
	return blocked
}
