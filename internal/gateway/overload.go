package gateway

import (
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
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

// getExpiry returns until when the successor of nonce is refused, or 0.
func (r *refusedNonces) getExpiry(nonce uint64) monotime.Time {
	if refused := r[nonce%refusedNonceCount]; refused.nonce == nonce {
		return refused.expiresAt
	}
	return 0
}

func (r *refusedNonces) forgetNonce(nonce uint64) {
	if refused := &r[nonce%refusedNonceCount]; refused.nonce == nonce {
		refused.expiresAt = 0
	}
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

// Submit takes clients' payments.
func (m *Machine) Submit(now monotime.Time, submissions ...*chainview.Submission) {
	m.prefetchSlots(submissions)
	for first, end := 0, 1; first < len(submissions); end++ {
		if end == len(submissions) || submissions[end].ResponseIndex != submissions[first].ResponseIndex {
			m.submitGroup(now, submissions[first:end])
			first = end
		}
	}
}

// prefetchSlots overlaps the cache misses with which the view is searched for submissions.
func (m *Machine) prefetchSlots(submissions []*chainview.Submission) {
	var hashes [32]common.Hash
	for chunk := range slices.Chunk(submissions, len(hashes)) {
		for index, submission := range chunk {
			hashes[index] = submission.Payment.Hash
		}
		m.replica.PrefetchSlots(hashes[:len(chunk)])
	}
}

// submitGroup admits all new payments of one response, or none. A refusal that shared its response with an admitted
// payment would stay hidden while that payment waits for an earlier nonce, which may be the refused one.
func (m *Machine) submitGroup(now monotime.Time, group []*chainview.Submission) {
	var refusal error
	if !m.tracker.hasRoomForGroup(group) {
		refusal = errTooManyInFlight
	} else if !m.admission.admitGroup(now, group) {
		refusal, m.tracker.overloadedUntil = errOverloaded, now+limitDuration
	}
	for _, submission := range group {
		p, err := m.tracker.byHash[submission.Payment.Hash], error(nil)
		if p != nil && !m.tracker.hasRoomForCall(p) {
			err = errTooManyInFlight
		} else if p == nil && refusal != nil {
			if _, isSequenced := m.replica.FindSlot(submission.Payment.Hash); !isSequenced {
				err = refusal
			}
		}
		if err != nil {
			m.tracker.completeCall(submission, chainview.PaymentRecord{}, err)
			continue
		}
		if refusal != nil {
			m.admission.refusedNonces.forgetNonce(submission.Payment.Nonce)
		}
		m.tracker.addCall(now, p, submission)
	}
}

// admitGroup counts the payments against the window and returns true, or records their refusal and returns false.
//
// A payment that follows a refused one costs a signature check and then waits in vain for its nonce. So
// the gateway refuses all payments while there is no room, and for successorWindow afterwards those
// that continue a refused run of nonces. It does not know the senders, so it may also refuse another
// sender's payment with such a nonce.
func (a *admissionControl) admitGroup(now monotime.Time, group []*chainview.Submission) bool {
	expiresAt := now + successorWindow
	if a.requestRoom(now) {
		expiresAt = a.refusedNonces.getExpiry(group[0].Payment.Nonce - 1)
	}
	if now >= expiresAt {
		a.routes.window.unsentCount += uint64(len(group))
		for _, submission := range group {
			a.refusedNonces.forgetNonce(submission.Payment.Nonce)
		}
		return true
	}
	for _, submission := range group {
		own := &a.refusedNonces[submission.Payment.Nonce%refusedNonceCount]
		own.nonce, own.expiresAt = submission.Payment.Nonce, expiresAt
	}
	return false
}

// requestRoom uses the admission window under heavy load. A cluster that is overloaded by less relies on the producers' reports.
func (a *admissionControl) requestRoom(now monotime.Time) bool {
	if a.routes.isMeasuring(now) {
		return a.routes.window.tryAdmit(now)
	}
	return !a.upstream.isOverloaded(now)
}

// isOverloaded reports whether the leader is overloaded, or all followers, which share its signature checks.
func (u *upstream) isOverloaded(now monotime.Time) bool {
	overloadedCount := 0
	for index := range u.genesis.Members().All() {
		if link := &u.producers[index]; link.isOverloaded && u.isReachable(now, index) {
			overloadedCount++
			if overloadedCount >= u.genesis.Members().Size()-1 || link.leader == index {
				return true
			}
		}
	}
	return false
}
