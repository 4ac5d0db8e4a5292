package sequencer

import (
	"math"
	"time"

	"github.com/google/btree"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

const (
	// maxComparedCopyCount bounds the search for a copy among the requests with one nonce.
	maxComparedCopyCount = 64
	// retentionTime is how long after a sender's last execution its requests may outlive their calls.
	retentionTime = 10 * time.Second
	// scanCostPerRequest spaces the scans of a long queue, which bounds their share of a core.
	scanCostPerRequest = 2 * time.Microsecond
	queueTreeDegree    = 16
)

// parkedRequest repeats the nonce, so that a search reads no request. order ascends with the time of parking.
type parkedRequest struct {
	nonce, order uint64
	*Request
}

func isParkedBefore(left, right parkedRequest) bool {
	return left.nonce < right.nonce || left.nonce == right.nonce && left.order < right.order
}

// parkedSender is the queue of one nonce sequence.
//
// A client may resend each payment alone after a backoff. Once those calls are out of phase, a fixed share of the
// nonces is missing at any time, and the sender advances by a few payments per backoff, however idle the cluster is.
// So a long queue that times out while its sender advances is retained: its requests get no refusal, their calls end
// with an unknown outcome, and all execute once each missing nonce has come back.
type parkedSender struct {
	requests *btree.BTreeG[parkedRequest]
	// activeAt is when a payment of the sender last executed, or arrived with a nonce that requests lacked.
	activeAt monotime.Time
	// executedAt is when a payment of the sender last executed while requests was not empty, or 0.
	executedAt monotime.Time
	isRetained bool
	// earliestDeadline is at most the earliest deadline. Deadlines only rise, so a scan at that time may find none.
	earliestDeadline monotime.Time
	// nextScanAt is the earliest time of the next takeExpired.
	nextScanAt monotime.Time
}

// findCopy returns an earlier copy of request from its origin, or nil. hasNonce is set if any request has its nonce.
func (s *parkedSender) findCopy(request *Request) (earlier *Request, hasNonce bool) {
	comparedCount, nonce := 0, request.Payment.Nonce
	s.requests.DescendLessOrEqual(parkedRequest{nonce: nonce, order: math.MaxUint64}, func(parked parkedRequest) bool {
		if parked.nonce != nonce {
			return false
		}
		comparedCount++
		isSameCall := parked.Origin == request.Origin && parked.AttemptID == request.AttemptID
		isSameWait := parked.RejectIf == request.RejectIf && parked.lacksFunds == request.lacksFunds
		if isSameCall && isSameWait && parked.Payment.Hash == request.Payment.Hash {
			earlier = parked.Request
		}
		return earlier == nil && comparedCount < maxComparedCopyCount
	})
	return earlier, comparedCount > 0
}

// getDeadline returns when the wait of request ends if the sender stays inactive.
func (s *parkedSender) getDeadline(request *Request) monotime.Time {
	deadline := request.getParkingDeadline(s.activeAt)
	if s.isRetained && request.isRetainable() {
		return max(deadline, min(s.executedAt+retentionTime, request.ArrivedAt+wire.MaxActiveWait))
	}
	return deadline
}

// getScanTime returns a time that is at most the earliest deadline, unless the last scan was too recent.
func (s *parkedSender) getScanTime() monotime.Time {
	return max(s.nextScanAt, s.earliestDeadline)
}

// isTimingOutWhileAdvancing reports whether a long queue has a timed-out request in whose wait the sender advanced.
func (s *parkedSender) isTimingOutWhileAdvancing(now monotime.Time) (hasTimeout bool) {
	if s.requests.Len() < shortQueueLength || s.executedAt == 0 || now-s.activeAt >= wire.MaxWait {
		return false
	}
	s.requests.Ascend(func(parked parkedRequest) bool {
		hasTimeout = parked.isRetainable() && parked.ArrivedAt <= s.executedAt && parked.GetDeadline() <= now
		return !hasTimeout
	})
	return hasTimeout
}

// takeExpired removes the requests whose wait has ended, and returns them in ascending order.
func (s *parkedSender) takeExpired(now monotime.Time) (expired []parkedRequest) {
	s.isRetained = now < s.executedAt+retentionTime && (s.isRetained || s.isTimingOutWhileAdvancing(now))
	s.earliestDeadline = now + wire.MaxWait
	// outlived is the previous request if only the retention keeps it. A newer copy replaces it.
	var outlived parkedRequest
	s.requests.Ascend(func(parked parkedRequest) bool {
		if outlived.Request != nil && outlived.Payment.Hash == parked.Payment.Hash {
			expired = append(expired, outlived)
		}
		outlived = parkedRequest{}
		deadline := s.getDeadline(parked.Request)
		if deadline <= now {
			expired = append(expired, parked)
			return true
		}
		s.earliestDeadline = min(s.earliestDeadline, deadline)
		if parked.GetDeadline() <= now {
			outlived = parked
		}
		return true
	})
	for _, parked := range expired {
		s.requests.Delete(parked)
	}
	s.nextScanAt = now + time.Duration(s.requests.Len())*scanCostPerRequest
	return expired
}
