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
// itself. So the index holds the clients' large payments, and all that arrive while it is not empty of large ones.
type dependencyIndex struct {
	// The values of both maps are ascending values of payment.order. A gateway knows no senders, so a match by nonce may be another wallet's payment.
	byReceiver map[common.Address][]uint64
	byNonce    map[uint64][]uint64
	largeCount int
}

// add takes a new payment of a client, which has the highest order.
func (d *dependencyIndex) add(p *payment) {
	if p.isLarge {
		d.largeCount++
	}
	if p.isIndexed = d.largeCount > 0; p.isIndexed {
		d.byReceiver[p.To], d.byNonce[p.Nonce] = append(d.byReceiver[p.To], p.order), append(d.byNonce[p.Nonce], p.order)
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
}

func removeOrder[Key comparable](ordersByKey map[Key][]uint64, key Key, order uint64) {
	orders := ordersByKey[key]
	if len(orders) == 1 {
		delete(ordersByKey, key)
		return
	}
	// Payments mostly leave in their order, so the elements before index are the fewer to move.
	index, _ := slices.BinarySearch(orders, order)
	copy(orders[1:], orders[:index])
	ordersByKey[key] = orders[1:]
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
	return len(orders) > 0 && orders[0] < p.order
}

// isRefusalOutdated reports whether the sender's nonce or funds, whichever the refusal of p was for, have risen since. The view holds the refusal's position.
func (t *tracker) isRefusalOutdated(p *payment) bool {
	refusal := p.refusal
	current, err := t.replica.GetAccount(refusal.Sender, t.replica.View().Head().Position())
	if err != nil {
		// The executor has left the view's fork, on which the refusal rests, or the node has no accounts.
		return refusal.Code != wire.RefusalUnavailable && !t.isLight()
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
	isOutdated := t.isRefusalOutdated(p)
	if t.isLight() {
		// Without accounts, only a copy that follows all dependencies shows whether one has removed the cause.
		isOutdated = !hasDependency && !p.wasSentAfterDependencies && p.refusal.Code != wire.RefusalUnavailable
	}
	switch {
	case !isOutdated && !hasDependency:
		return false
	case now >= p.parkUntil:
		if p.refusal.Code == wire.RefusalInsufficientFunds {
			p.refusal = &wire.Refusal{Code: wire.RefusalUnavailable, Message: "an earlier payment to the sender was not sequenced in time", At: p.refusal.At}
		}
		return false
	case isOutdated:
		p.wasSentAfterDependencies = !hasDependency
		t.setStage(now, p, stageQueued)
	}
	return true
}
