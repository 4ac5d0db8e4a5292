package gateway

import (
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
)

const (
	// maxHiddenRefusalTime is how long a refusal may wait for the held or parked payments that share its response.
	maxHiddenRefusalTime = 100 * time.Millisecond
	// maxHiddenSuccessTime is the same for a success, while the gateway sheds load and so opens gaps that last seconds.
	// It is longer, because the resend of a parked payment costs another signature check.
	maxHiddenSuccessTime = 800 * time.Millisecond
)

// sharedResponse is that of several calls, such as a JSON-RPC batch. The client learns of a refusal only when all of
// them have ended, while some may wait for a nonce whose refusal another response hides. So after a refusal the calls
// of held payments end as not taken, and those of parked ones with an unknown outcome.
type sharedResponse struct {
	// refusedAt is the time of the first refusal for a lack of room, or for a nonce gap in an overload, or 0.
	refusedAt monotime.Time
	// succeededAt is the time of the first success while the gateway sheds load, or 0.
	succeededAt monotime.Time
}

// recordRefusal, recordSuccess and isOverdue accept a nil response, which is that of a single call.
func (r *sharedResponse) recordRefusal(now monotime.Time) {
	if r != nil && r.refusedAt == 0 {
		r.refusedAt = now
	}
}

func (r *sharedResponse) recordSuccess(now monotime.Time) {
	if r != nil && r.succeededAt == 0 {
		r.succeededAt = now
	}
}

func (r *sharedResponse) isOverdue(now monotime.Time) bool {
	if r == nil {
		return false
	}
	hidesRefusal := r.refusedAt != 0 && now-r.refusedAt >= maxHiddenRefusalTime
	hidesSuccess := r.succeededAt != 0 && now-r.succeededAt >= maxHiddenSuccessTime
	return hidesRefusal || hidesSuccess
}
