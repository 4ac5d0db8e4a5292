package sequencer

import (
	"time"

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
)

// parkedSender is the queue of one nonce sequence.
//
// A client may resend each payment alone after a backoff. Once those calls are out of phase, a fixed share of the
// nonces is missing at any time, and the sender advances by a few payments per backoff, however idle the cluster is.
// So a long queue that times out while its sender advances is retained: its requests get no refusal, their calls end
// with an unknown outcome, and all execute once each missing nonce has come back.
type parkedSender struct {
	requests parkedQueue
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
// position is the result of findPosition for that nonce.
func (s *parkedSender) findCopy(request *Request, position queuePosition) (earlier *Request, hasNonce bool) {
	comparedCount, nonce := 0, request.Payment.Nonce
	for parked := range s.requests.descendFrom(position) {
		if parked.nonce != nonce || comparedCount == maxComparedCopyCount {
			break
		}
		comparedCount++
		isSameCall := parked.Origin == request.Origin && parked.AttemptID == request.AttemptID
		isSameWait := parked.RejectIf == request.RejectIf && parked.lacksFunds == request.lacksFunds
		if isSameCall && isSameWait && parked.Payment.Hash == request.Payment.Hash {
			return parked.Request, true
		}
	}
	return nil, comparedCount > 0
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
	if s.requests.length < shortQueueLength || s.executedAt == 0 || now-s.activeAt >= wire.MaxWait {
		return false
	}
	s.requests.ascend(func(parked parkedRequest) bool {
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
	s.requests.ascend(func(parked parkedRequest) bool {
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
	s.requests.removeAll(expired)
	s.nextScanAt = now + time.Duration(s.requests.length)*scanCostPerRequest
	return expired
}
