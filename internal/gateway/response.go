package gateway

import (
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
)

// maxHiddenRefusalTime is how long a refusal may wait for the held or parked payments that share its response.
const maxHiddenRefusalTime = 100 * time.Millisecond

// sharedResponse is that of several calls, such as a JSON-RPC batch. The client learns of a refusal only when all of
// them have ended, while some may wait for a nonce whose refusal another response hides. So after a refusal the calls
// of held payments end as not taken, and those of parked ones with an unknown outcome.
type sharedResponse struct {
	// refusedAt is the time of the first refusal for a lack of room, or for a nonce gap in an overload, or 0.
	refusedAt monotime.Time
}

// recordRefusal and isOverdue accept a nil response, which is that of a single call.
func (r *sharedResponse) recordRefusal(now monotime.Time) {
	if r != nil && r.refusedAt == 0 {
		r.refusedAt = now
	}
}

func (r *sharedResponse) isOverdue(now monotime.Time) bool {
	return r != nil && r.refusedAt != 0 && now-r.refusedAt >= maxHiddenRefusalTime
}
