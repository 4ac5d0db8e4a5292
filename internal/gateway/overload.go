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
	successorWindow = 100 * time.Millisecond
	shedNonceCount  = 4096
)

var errOverloaded = fmt.Errorf("%w: the producers are overloaded", chainview.ErrUnavailable)

// shedNonces holds the nonces that were refused last, indexed by their low bits.
type shedNonces [shedNonceCount]struct {
	nonce     uint64
	expiresAt monotime.Time
}

// shed reports whether a new payment must be refused for overload.
//
// A payment that follows a refused one costs a signature check and then waits in vain for its nonce. So
// the gateway refuses all payments while there is no room, and for successorWindow afterwards those
// that continue a refused run of nonces. It does not know the senders, so it may also refuse another
// sender's payment with such a nonce.
func (m *Machine) shed(now monotime.Time, payment *chain.Payment) bool {
	previous, own := &m.shedNonces[(payment.Nonce-1)%shedNonceCount], &m.shedNonces[payment.Nonce%shedNonceCount]
	expiresAt := now + successorWindow
	if m.hasRoom(now) {
		if now >= previous.expiresAt || previous.nonce != payment.Nonce-1 {
			if own.nonce == payment.Nonce {
				own.expiresAt = 0
			}
			m.routes.window.unsentCount++
			return false
		}
		expiresAt = previous.expiresAt
	}
	if _, isSequenced := m.replica.FindSlot(payment.Hash); isSequenced {
		return false
	}
	own.nonce, own.expiresAt = payment.Nonce, expiresAt
	return true
}

// hasRoom uses the admission window under heavy load. A cluster that is overloaded by less relies on the producers' reports.
func (m *Machine) hasRoom(now monotime.Time) bool {
	if m.routes.isMeasuring(now) {
		return m.routes.window.tryAdmit(now)
	}
	return !m.isUpstreamOverloaded(now)
}

// isUpstreamOverloaded reports whether the leader is overloaded, or both followers, which share its signature checks.
func (m *Machine) isUpstreamOverloaded(now monotime.Time) bool {
	overloadedCount := 0
	for index := range uint8(chain.ProducerCount) {
		if link := &m.upstream.producers[index]; link.isOverloaded && m.isHeard(now, index) {
			if overloadedCount++; overloadedCount > 1 || link.leader == index {
				return true
			}
		}
	}
	return false
}
