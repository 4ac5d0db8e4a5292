package gateway

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// dependencyIndex finds the unsequenced payment that a later one may depend on.
//
// Small payments overtake large ones, at the gateway and at the leader. One that needs the funds or the nonce of a payment that it
// has overtaken is refused, and must be sent again after that payment, to get the outcome that it has in arrival order. It is then late
// itself. So the index holds the clients' large payments, and all that arrive while it is not empty of large ones,
// or of overtaking ones of their connection (overtaking.go).
//
// The receiver and the nonce find the dependencies of plain transfers among all clients. What the calls of an envelope
// or a function provide depends on the state, so a payment may also depend on any earlier one of its own connection.
type dependencyIndex struct {
	// The values of both maps are ascending values of payment.order. A gateway knows no senders, so a match by nonce may be another wallet's payment.
	byReceiver   map[common.Address][]uint64
	byNonce      map[uint64][]uint64
	byConnection map[uint64]*connectionOrders
	largeCount   int
	// overtakingCount is the size of all overtakingOrders. passCount counts the calls of takeBlockedPayments.
	overtakingCount int
	passCount       uint64
}

// connectionOrders holds the indexed payments of one connection.
type connectionOrders struct {
	id uint64
	// orders and largeOrders are ascending values of payment.order, of all these payments and of the large ones.
	orders, largeOrders []uint64
	// sequencedCount counts those that have left for the chain.
	sequencedCount int
	overtaking     overtakingOrders
}

// connectionMember is the state of one payment of a connectionOrders.
type connectionMember struct {
	connection *connectionOrders
	// followsOthers is set if the connection had an earlier payment at its arrival.
	followsOthers bool
	// seenCount is sequencedCount at the time of its newest copy.
	seenCount int
	// wasSentAfterLarge is set once a copy has followed all earlier large payments of the connection.
	wasSentAfterLarge bool
	// isOvertaking is set if connection.overtaking holds the payment.
	isOvertaking bool
	// blockedAt is when the payment last waited for an overtaking one.
	blockedAt monotime.Time
}

func newDependencyIndex() dependencyIndex {
	return dependencyIndex{
		byReceiver: map[common.Address][]uint64{}, byNonce: map[uint64][]uint64{},
		byConnection: map[uint64]*connectionOrders{},
	}
}

// recordSequencing accepts a nil member.
func (m *connectionMember) recordSequencing() {
	if m != nil {
		m.connection.sequencedCount++
	}
}

func hasEarlierOrder(orders []uint64, order uint64) bool { return len(orders) > 0 && orders[0] < order }

// checkConnection reports whether the connection of p has an earlier unsequenced payment, and whether it is time for
// another copy. All payments that wait for the large ones are sent together. One that is refused again waits until no
// earlier payment is left, so each gets at most two more copies.
func (p *payment) checkConnection() (hasDependency, isOutdated bool) {
	member := p.inConnection
	if member == nil || !member.followsOthers || p.wasSentAfterDependencies {
		return false, false
	}
	connection := member.connection
	hasDependency = hasEarlierOrder(connection.orders, p.order)
	isDue := !hasDependency || !member.wasSentAfterLarge && !hasEarlierOrder(connection.largeOrders, p.order)
	return hasDependency, isDue && connection.sequencedCount != member.seenCount
}

// recordCopy takes the payments that deferRefusal sends again.
func (p *payment) recordCopy(hasDependency bool) {
	p.wasSentAfterDependencies = !hasDependency
	if member := p.inConnection; member != nil {
		member.seenCount = member.connection.sequencedCount
		member.wasSentAfterLarge = !hasEarlierOrder(member.connection.largeOrders, p.order)
	}
}

// add takes a new payment of a client, which has the highest order.
func (d *dependencyIndex) add(p *payment, connectionID uint64) {
	if p.isLarge {
		d.largeCount++
	}
	p.isIndexed = d.largeCount > 0 || d.hasOvertaking(connectionID)
	if p.isIndexed {
		d.byReceiver[p.To], d.byNonce[p.Nonce] = append(d.byReceiver[p.To], p.order), append(d.byNonce[p.Nonce], p.order)
	}
	if !p.isIndexed || connectionID == 0 {
		return
	}
	connection := d.byConnection[connectionID]
	if connection == nil {
		connection = &connectionOrders{id: connectionID}
		d.byConnection[connectionID] = connection
	}
	p.inConnection = &connectionMember{
		connection: connection, followsOthers: len(connection.orders) > 0, seenCount: connection.sequencedCount,
	}
	connection.orders = append(connection.orders, p.order)
	if p.isLarge {
		connection.largeOrders = append(connection.largeOrders, p.order)
	}
}

func (d *dependencyIndex) remove(p *payment) {
	if !p.isIndexed {
		return
	}
	if p.isIndexed = false; p.isLarge {
		d.largeCount--
	}
	removeOrder(d.byReceiver, p.To, p.order)
	removeOrder(d.byNonce, p.Nonce, p.order)
	if p.inConnection == nil {
		return
	}
	d.removeOvertaking(p)
	connection := p.inConnection.connection
	p.inConnection = nil
	connection.orders = deleteOrder(connection.orders, p.order)
	if p.isLarge {
		connection.largeOrders = deleteOrder(connection.largeOrders, p.order)
	}
	if len(connection.orders) == 0 {
		delete(d.byConnection, connection.id)
	}
}

func removeOrder[Key comparable](ordersByKey map[Key][]uint64, key Key, order uint64) {
	orders := ordersByKey[key]
	if len(orders) == 1 {
		delete(ordersByKey, key)
		return
	}
	ordersByKey[key] = deleteOrder(orders, order)
}

// deleteOrder takes ascending orders that contain order.
func deleteOrder(orders []uint64, order uint64) []uint64 {
	// Payments mostly leave in their order, so the elements before index are the fewer to move.
	index, _ := slices.BinarySearch(orders, order)
	copy(orders[1:], orders[:index])
	return orders[1:]
}

// hasEarlierDependency reports whether a payment that arrived before p may still remove the cause of its refusal.
func (d *dependencyIndex) hasEarlierDependency(p *payment) bool {
	var orders []uint64
	if p.refusal.Code == wire.RefusalInsufficientFunds {
		orders = d.byReceiver[p.refusal.Sender]
	}
	if p.refusal.Code == wire.RefusalNonceTooHigh {
		orders = d.byNonce[p.refusal.ExpectedNonce]
	}
	return hasEarlierOrder(orders, p.order)
}

// dependsOnMoreThanTheAccount reports whether the sender's nonce or native balance may not show the end of the cause of
// the refusal of p: that of a nonce key, an asset or another account.
func (p *payment) dependsOnMoreThanTheAccount() bool {
	if p.refusal.Code == wire.RefusalNonceTooHigh {
		return !p.UsesAccountNonce()
	}
	return p.refusal.Code == wire.RefusalInsufficientFunds && p.hasCalls()
}

// isRefusalOutdated reports whether the sender's nonce or funds, whichever the refusal of p was for, have risen since. The view holds the refusal's position.
func (t *tracker) isRefusalOutdated(p *payment) bool {
	refusal := p.refusal
	current, err := t.replica.GetAccount(refusal.Sender, t.replica.View().Head().Position())
	if err != nil {
		// The executor has left the view's fork, on which the refusal rests.
		return refusal.Code != wire.RefusalUnavailable
	}
	if refusal.Code != wire.RefusalInsufficientFunds {
		return refusal.Code == wire.RefusalNonceTooHigh && current.Nonce > refusal.ExpectedNonce
	}
	return current.Balance.Gt(&refusal.Balance) && !current.Balance.Lt(&p.Value)
}

// deferRefusal reports whether the refusal of p is no verdict, because p may have overtaken a payment that it depends on.
// p then stays in stageRefused, or is sent again. The view holds the refusal's position.
func (t *tracker) deferRefusal(now monotime.Time, p *payment) bool {
	if !p.isIndexed || p.isAccepted || isPermanent(p.refusal.Code) {
		return false
	}
	hasDependency := t.dependencies.hasEarlierDependency(p)
	var followsConnection, isOutdated bool
	if p.refusal.Code == wire.RefusalInsufficientFunds || p.refusal.Code == wire.RefusalFailed {
		followsConnection, isOutdated = p.checkConnection()
	}
	hasDependency = hasDependency || followsConnection
	if t.isLight() || p.dependsOnMoreThanTheAccount() {
		// Only a copy that follows all dependencies shows whether one has removed the cause.
		isOutdated = isOutdated || !hasDependency && !p.wasSentAfterDependencies && p.refusal.Code != wire.RefusalUnavailable
	} else {
		isOutdated = isOutdated || t.isRefusalOutdated(p)
	}
	switch {
	case !isOutdated && !hasDependency:
		return false
	case now >= p.parkUntil:
		if p.refusal.Code == wire.RefusalInsufficientFunds || p.refusal.Code == wire.RefusalFailed {
			p.refusal = &wire.Refusal{
				Code: wire.RefusalUnavailable, At: p.refusal.At,
				Message: "an earlier payment to the sender, or of the same connection, was not sequenced in time",
			}
		}
		return false
	case isOutdated:
		p.recordCopy(hasDependency)
		t.setStage(now, p, stageQueued)
	}
	return true
}
