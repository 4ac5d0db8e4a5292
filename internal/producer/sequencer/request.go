package sequencer

import (
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/state/ledger"
)

const (
	largeBytesPerSecond     = 24 << 20
	maxLargeBurstBytes      = 2 * chain.MaxPaymentBytes
	maxQueuedLargeBytes     = 48 << 20
	maxQueuedSmallBytes     = 32 << 20
	queuedRequestExtraBytes = 300
)

// Request is a payment with a recovered sender on its way to the leader.
type Request struct {
	wire.Submission
	// Incarnation of Origin took the payment from a client, and ReplyTo is the link that the request arrived on.
	Origin       wire.NodeID
	Incarnation  uint32
	ReplyTo      wire.Address
	ForwardCount uint8
	ArrivedAt    monotime.Time

	// resumedAt is when the request last left the parking table, or 0.
	resumedAt monotime.Time
	// lacksFunds and isUnknownSender describe the request while it is in the parking table.
	lacksFunds, isUnknownSender bool
	isParked                    bool
	// hints is the result of the ledger's Prefetch, if isPrefetched is set.
	isPrefetched bool
	hints        ledger.AccountHints
}

// GetDeadline returns the latest time at which the request stops waiting for an earlier nonce or for funds.
func (r *Request) GetDeadline() monotime.Time {
	return r.ArrivedAt + min(monotime.FromMicroseconds(r.MaxWait), wire.MaxActiveWait)
}

// getParkingDeadline returns when the wait ends if the sender stays inactive after senderActiveAt.
func (r *Request) getParkingDeadline(senderActiveAt monotime.Time) monotime.Time {
	if r.lacksFunds {
		return min(r.GetDeadline(), r.ArrivedAt+maxFundsWait)
	}
	return min(r.GetDeadline(), max(r.ArrivedAt, senderActiveAt)+wire.MaxWait)
}

// isRetainable reports whether the request may outlive its call. The origin of a resubmitted one needs a verdict.
func (r *Request) isRetainable() bool { return !r.IsResubmitted && !r.lacksFunds }

// mergeCopy makes r stand for a later copy too. An origin sends its unanswered payments again after a fault, which
// must neither take more room nor be refused for the lack of it.
func (r *Request) mergeCopy(later *Request) {
	r.MergedCount += 1 + later.MergedCount
	r.MaxWait = max(r.MaxWait, monotime.ToMicroseconds(min(later.GetDeadline()-r.ArrivedAt, wire.MaxActiveWait)))
	r.NeedsAcceptance = r.NeedsAcceptance || later.NeedsAcceptance
	r.IsResubmitted = r.IsResubmitted || later.IsResubmitted
}

func (r *Request) isLarge() bool { return wire.IsLargePayment(r.Raw) }

func (r *Request) getMemoryBytes() int { return len(r.Raw) + queuedRequestExtraBytes }

// requestQueue is a FIFO that tracks its memory.
type requestQueue struct {
	requests  []*Request
	byteCount int
}

func (q *requestQueue) push(request *Request) {
	q.requests = append(q.requests, request)
	q.byteCount += request.getMemoryBytes()
}

func (q *requestQueue) peek() *Request {
	if len(q.requests) == 0 {
		return nil
	}
	return q.requests[0]
}

func (q *requestQueue) pop() *Request {
	request := q.requests[0]
	q.requests[0] = nil
	if len(q.requests) == 1 {
		// A queue that holds one request at a time then allocates nothing.
		q.requests = q.requests[:0]
	} else {
		q.requests = q.requests[1:]
	}
	q.byteCount -= request.getMemoryBytes()
	return request
}

// inbox orders the requests: first come, first served, except that large payments are paced and that
// a request that left the parking table goes before new ones of its size.
type inbox struct {
	small, large, resumedSmall, resumedLarge requestQueue
	// largeReadyAt is the virtual time of the token bucket for large payments.
	largeReadyAt monotime.Time
}

// add reports false if the request's queue is full.
func (i *inbox) add(request *Request) bool {
	queue, limit := &i.small, maxQueuedSmallBytes
	if request.isLarge() {
		queue, limit = &i.large, maxQueuedLargeBytes-i.resumedLarge.byteCount
	}
	if queue.byteCount >= limit {
		return false
	}
	queue.push(request)
	return true
}

func (i *inbox) resume(request *Request) {
	if request.isLarge() {
		i.resumedLarge.push(request)
	} else {
		i.resumedSmall.push(request)
	}
}

func (i *inbox) listQueues() [4]*requestQueue {
	return [...]*requestQueue{&i.resumedSmall, &i.resumedLarge, &i.large, &i.small}
}

// take removes and returns the next request for which fits is true, or nil.
func (i *inbox) take(now monotime.Time, fits func(*Request) bool) *Request {
	for _, queue := range i.listQueues() {
		if request := queue.peek(); request != nil && (!request.isLarge() || now >= i.largeReadyAt) && fits(request) {
			return queue.pop()
		}
	}
	return nil
}

// charge counts a request that was sequenced or forwarded against the pace of large payments.
func (i *inbox) charge(now monotime.Time, request *Request) {
	if request.isLarge() {
		const burst = maxLargeBurstBytes * time.Second / largeBytesPerSecond
		i.largeReadyAt = max(i.largeReadyAt, now-burst) + time.Duration(len(request.Raw))*time.Second/largeBytesPerSecond
	}
}

// takeOlderThan removes and returns a request at the front of a queue that entered it before cutoff, or nil.
func (i *inbox) takeOlderThan(cutoff monotime.Time) *Request {
	for _, queue := range i.listQueues() {
		if request := queue.peek(); request != nil && max(request.ArrivedAt, request.resumedAt) < cutoff {
			return queue.pop()
		}
	}
	return nil
}
