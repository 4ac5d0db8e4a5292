package gateway

import (
	"fmt"
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
)

const (
	// successorWindow is how long a client may go on sending before it has read a refusal.
	successorWindow   = 100 * time.Millisecond
	refusedNonceCount = 4096
)

var errOverloaded = fmt.Errorf("%w: the producers are overloaded", chainview.ErrUnavailable)

// refusedNonces holds the nonces that were refused last, indexed by their low bits.
type refusedNonces [refusedNonceCount]struct {
	nonce     uint64
	expiresAt monotime.Time
}

// admissionControl refuses new payments while the producers are overloaded.
//
// Under heavy load the admissionWindow of the routes decides whether there is room, and otherwise the producers' reports do.
//
// Invariants: a payment that the view holds is never refused. A run of refusals ends within successorWindow of the last lack of room.
type admissionControl struct {
	*localNode
	upstream      *upstream
	routes        *routeTable
	refusedNonces refusedNonces
}

// admitPayment counts a new payment against the window and returns true, or records its refusal and returns false.
//
// A payment that follows a refused one costs a signature check and then waits in vain for its nonce. So
// the gateway refuses all payments while there is no room, and for successorWindow afterwards those
// that continue a refused run of nonces. It does not know the senders, so it may also refuse another
// sender's payment with such a nonce.
func (a *admissionControl) admitPayment(now monotime.Time, payment *chain.Payment) bool {
	previous, own := &a.refusedNonces[(payment.Nonce-1)%refusedNonceCount], &a.refusedNonces[payment.Nonce%refusedNonceCount]
	expiresAt := now + successorWindow
	if a.requestRoom(now) {
		if now >= previous.expiresAt || previous.nonce != payment.Nonce-1 {
			if own.nonce == payment.Nonce {
				own.expiresAt = 0
			}
			a.routes.window.unsentCount++
			return true
		}
		expiresAt = previous.expiresAt
	}
	if _, isSequenced := a.replica.FindSlot(payment.Hash); isSequenced {
		return true
	}
	own.nonce, own.expiresAt = payment.Nonce, expiresAt
	return false
}

// requestRoom uses the admission window under heavy load. A cluster that is overloaded by less relies on the producers' reports.
func (a *admissionControl) requestRoom(now monotime.Time) bool {
	if a.routes.isMeasuring(now) {
		return a.routes.window.tryAdmit(now)
	}
	return !a.upstream.isOverloaded(now)
}

// isOverloaded reports whether the leader is overloaded, or both followers, which share its signature checks.
func (u *upstream) isOverloaded(now monotime.Time) bool {
	overloadedCount := 0
	for index := range uint8(chain.ProducerCount) {
		if link := &u.producers[index]; link.isOverloaded && u.isReachable(now, index) {
			if overloadedCount++; overloadedCount > 1 || link.leader == index {
				return true
			}
		}
	}
	return false
}
