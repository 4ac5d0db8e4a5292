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
	// maxHoldTime is the wait in stageHeld at which a backlog counts as a lasting overload. It scales with the interval.
	maxHoldTime = time.Second
	// In a lasting overload, the held payments may reach the admission window divided by sheddingHoldDivisor.
	sheddingHoldDivisor = 2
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

func (r *refusedNonces) addNonce(nonce uint64, expiresAt monotime.Time) {
	refused := &r[nonce%refusedNonceCount]
	refused.nonce, refused.expiresAt = nonce, expiresAt
}

func (r *refusedNonces) forgetNonce(nonce uint64) {
	if refused := &r[nonce%refusedNonceCount]; refused.nonce == nonce {
		refused.expiresAt = 0
	}
}

// admissionControl holds or refuses new payments while the producers are overloaded.
//
// A refusal is dear: it strands the sender's later nonces, and the resends add to the load. So it is the last resort.
//
//  1. While the admissionWindow has no room, new payments wait in stageHeld, in arrival order. The backlog of a stall or
//     of a burst drains from there, and no nonce is lost.
//  2. Once one has waited maxHoldTime, the overload is lasting, and the gateway sheds load. It refuses the newest held
//     payments, and from then on holds only a fraction of the window.
//  3. While it sheds, it alternates between refusing all payments, until none is held, and taking all. Each sender thus
//     loses a suffix of its nonces, and learns of that before the gateway takes payments again.
//
// Under a light load there is no window, and the producers' reports decide whether a payment is refused.
//
// Invariants: a payment that the view holds is never refused. No new payment overtakes a held one. A run of refusals
// ends within successorWindow of the last lack of room.
type admissionControl struct {
	*localNode
	upstream      *upstream
	tracker       *tracker
	routes        *routeTable
	refusedNonces refusedNonces
	// sheddingUntil is limitDuration after the last refusal for lack of room. isRefusing is the phase of step 3.
	sheddingUntil monotime.Time
	isRefusing    bool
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
	first := stageQueued
	if refusal == nil {
		first = m.admission.selectFirstStage(now, len(group))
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
		m.tracker.addCall(now, p, submission, first)
	}
}

// admitGroup returns true, or records the refusal of the payments and returns false.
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
		for _, submission := range group {
			a.refusedNonces.forgetNonce(submission.Payment.Nonce)
		}
		return true
	}
	for _, submission := range group {
		a.refusedNonces.addNonce(submission.Payment.Nonce, expiresAt)
	}
	return false
}

// requestRoom reports whether a new payment can be sent or held.
func (a *admissionControl) requestRoom(now monotime.Time) bool {
	if !a.routes.isMeasuring(now) {
		return !a.upstream.isOverloaded(now)
	}
	if now >= a.sheddingUntil || a.tracker.heldCount == 0 {
		a.isRefusing = false
	} else if a.tracker.heldCount >= a.getSheddingHoldCount() {
		a.isRefusing = true
	}
	if a.isRefusing {
		a.sheddingUntil = now + limitDuration
	}
	return !a.isRefusing
}

func (a *admissionControl) getSheddingHoldCount() int {
	return int(a.routes.window.windowCount / sheddingHoldDivisor)
}

// selectFirstStage returns the stage of paymentCount admitted payments.
func (a *admissionControl) selectFirstStage(now monotime.Time, paymentCount int) stage {
	if a.tracker.heldCount > 0 || !a.tryEnterWindow(now, paymentCount) {
		return stageHeld
	}
	return stageQueued
}

// tryEnterWindow counts paymentCount payments against the window, if it has any room.
func (a *admissionControl) tryEnterWindow(now monotime.Time, paymentCount int) bool {
	if a.routes.isMeasuring(now) && !a.routes.window.tryAdmit(now) {
		a.tracker.overloadedUntil = now + limitDuration
		return false
	}
	a.routes.window.unsentCount += uint64(paymentCount)
	return true
}

// releaseHeld queues the held payments for which the window has room, and begins to shed if the others are too old.
func (a *admissionControl) releaseHeld(now monotime.Time) {
	t := a.tracker
	for len(t.held) > 0 && (t.held[0].stage != stageHeld || a.tryEnterWindow(now, 1)) {
		p := takeFirst(&t.held)
		if p.stage == stageHeld {
			t.setStage(now, p, stageQueued)
		}
	}
	if len(t.held) == 0 || now-t.held[0].changedAt < a.genesis.Scale(maxHoldTime) {
		return
	}
	a.sheddingUntil, a.isRefusing = now+limitDuration, true
	keptCount := min(len(t.held), a.getSheddingHoldCount())
	for _, p := range t.held[keptCount:] {
		// A payment that a chain has held before is sent whatever the load.
		if p.stage == stageHeld && t.recallAcceptance(p) {
			t.setStage(now, p, stageQueued)
		} else if p.stage == stageHeld {
			a.refusedNonces.addNonce(p.Nonce, now+successorWindow)
			t.finishPayment(now, p, chainview.PaymentRecord{}, errOverloaded)
		}
	}
	t.held = slices.Delete(t.held, keptCount, len(t.held))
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
