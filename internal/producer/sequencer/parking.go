package sequencer

import (
	"encoding/binary"
	"maps"
	"slices"
	"sort"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// The bounds in bytes apply to small requests, and separately to large ones.
const (
	maxParkedBytes = 64 << 20
	// The last 1/reserveDivisor of maxParkedBytes and of wire.MaxParkedBytesPerOrigin is for senders with fewer than
	// shortQueueLength parked requests. Long queues then do not deny other wallets the wait for a reordered payment.
	reserveDivisor   = 8
	shortQueueLength = 16
	// maxParkedUnknownBytes is the share of senders with no balance and no history. A bad signature
	// recovers to such a sender, so a flood of them cannot displace funded senders.
	maxParkedUnknownBytes = 4 << 20
	maxParkedPerSender    = 16384
	// evictionSlackBytes bounds the growth of a full table by requests that are larger than those they evict.
	evictionSlackBytes = 1 << 20
	// maxComparedCopyCount bounds the search for a copy among the requests with one nonce.
	maxComparedCopyCount = 64
	// An origin learns of a parked request minReportedAge after its arrival, and then each reportPeriod. A second copy would cost a signature check.
	reportPeriod   = time.Second
	minReportedAge = 100 * time.Millisecond
	// minStallDuration is the time since a sender's last execution from which its queue is waiting for a resend, and not for the sequencer.
	minStallDuration = 100 * time.Millisecond
	// The time between scans grows with the table, which bounds their share of a core.
	parkedBytesPerExpiryPeriod = 8 << 20
)

// parking holds the requests that are ahead of their nonce or of the money that funds them.
type parking struct {
	// bySender is keyed by chain.Payment.GetNonceOwner, so each nonce key of an account counts as a sender.
	bySender     map[common.Address]parkedSender
	small, large parkingUsage
	// bucketCounts counts the requests by two bytes of their key in bySender, which spares most senders the lookup.
	bucketCounts [1 << 12]int32
	// unfundedCount counts the requests that lack funds.
	unfundedCount int
	// nextDeadline is at most the earliest deadline of a parked request.
	nextDeadline monotime.Time
	// reportAt is the earliest time of the next periodic report.
	reportAt monotime.Time
	// unreported holds the requests that have had no report since they were parked or got a copy. Some have left the table.
	unreported []*Request
}

// parkingUsage is the memory of the parked requests of one size.
type parkingUsage struct {
	byteCount, unknownBytes int
	// originBytes is the memory at each origin.
	originBytes map[wire.NodeID]int
}

type parkedSender struct {
	// requests ascend by nonce.
	requests []*Request
	// activeAt is when a payment of the sender last executed, or arrived with a nonce that requests lacked.
	activeAt monotime.Time
	// executedAt is when a payment of the sender last executed while requests was not empty, or 0.
	executedAt monotime.Time
}

// isStalled reports whether a long queue loses nonces by timeouts while its first gap is still closing.
//
// A client may resend each payment alone after a backoff. Once those calls are out of phase, a fixed share of the nonces is missing
// at any time, and the sender advances by a few payments per backoff, however idle the cluster is. If all calls end together
// instead, all payments return within one backoff and execute, provided that the backoff is below the timeout.
func (s parkedSender) isStalled(now monotime.Time) bool {
	if len(s.requests) < shortQueueLength || s.executedAt == 0 || now-s.executedAt < minStallDuration || now-s.activeAt >= wire.MaxWait {
		return false
	}
	isNonceKept, hasTimeout := false, false
	for index, request := range s.requests {
		if request.getParkingDeadline(s.activeAt) > now {
			isNonceKept = true
		} else if !request.IsResubmitted && !request.lacksFunds && request.ArrivedAt <= s.executedAt {
			hasTimeout = true
		}
		if index+1 == len(s.requests) || s.requests[index+1].Payment.Nonce != request.Payment.Nonce {
			// Only the loss of a nonce with a successor opens a gap.
			if hasTimeout && !isNonceKept && index+1 < len(s.requests) {
				return true
			}
			isNonceKept, hasTimeout = false, false
		}
	}
	return false
}

// add parks request. At a bound it removes and returns the sender's request with the highest nonce, which may be request:
// a full table that refused lower nonces could never execute what it holds.
func (p *parking) add(request *Request) (evicted *Request) {
	owner := request.Payment.GetNonceOwner()
	parked := p.bySender[owner]
	requests := parked.requests
	index := sort.Search(len(requests), func(index int) bool { return requests[index].Payment.Nonce > request.Payment.Nonce })
	if merged := mergeCopy(requests[:index], request); merged != nil {
		p.unreported = append(p.unreported, merged)
		return nil
	}
	if len(requests) >= maxParkedPerSender || p.isFull(request, len(requests), 0) {
		if index == len(requests) || p.isFull(request, len(requests), evictionSlackBytes) {
			return request
		}
		evicted, requests = requests[len(requests)-1], requests[:len(requests)-1]
		p.account(evicted, -1)
	}
	if index == 0 || requests[index-1].Payment.Nonce != request.Payment.Nonce {
		parked.activeAt = max(parked.activeAt, request.ArrivedAt)
	}
	if deadline := request.getParkingDeadline(parked.activeAt); len(p.bySender) == 0 || deadline < p.nextDeadline {
		p.nextDeadline = deadline
	}
	parked.requests = slices.Insert(requests, index, request)
	p.bySender[owner] = parked
	p.account(request, 1)
	p.unreported = append(p.unreported, request)
	return evicted
}

// mergeCopy merges request into an earlier copy from its origin among the last of requests, and returns that copy, or nil.
// An origin sends its unanswered payments again after a fault, which must neither take more room nor be refused for the lack of it.
func mergeCopy(requests []*Request, request *Request) *Request {
	for _, parked := range slices.Backward(requests[max(0, len(requests)-maxComparedCopyCount):]) {
		if parked.Payment.Nonce != request.Payment.Nonce {
			break
		}
		isCopy := parked.Payment.Hash == request.Payment.Hash && parked.Origin == request.Origin && parked.AttemptID == request.AttemptID
		if isCopy && parked.RejectIf == request.RejectIf && parked.lacksFunds == request.lacksFunds {
			parked.MergedCount += 1 + request.MergedCount
			parked.MaxWait = max(parked.MaxWait, monotime.ToMicroseconds(min(request.GetDeadline()-parked.ArrivedAt, wire.MaxActiveWait)))
			parked.NeedsAcceptance = parked.NeedsAcceptance || request.NeedsAcceptance
			parked.IsResubmitted = parked.IsResubmitted || request.IsResubmitted
			return parked
		}
	}
	return nil
}

func (p *parking) getUsage(request *Request) *parkingUsage {
	if request.isLarge() {
		return &p.large
	}
	return &p.small
}

// isFull reports whether a bound excludes request, whose sender has queueLength parked requests.
func (p *parking) isFull(request *Request, queueLength, slackBytes int) bool {
	usage, totalLimit, originLimit := p.getUsage(request), maxParkedBytes, wire.MaxParkedBytesPerOrigin
	if queueLength >= shortQueueLength {
		totalLimit, originLimit = totalLimit-totalLimit/reserveDivisor, originLimit-originLimit/reserveDivisor
	}
	return usage.byteCount >= totalLimit+slackBytes || usage.originBytes[request.Origin] >= originLimit+slackBytes ||
		request.isUnknownSender && usage.unknownBytes >= maxParkedUnknownBytes+slackBytes
}

func (p *parking) getBucketCount(sender common.Address) *int32 {
	return &p.bucketCounts[int(binary.BigEndian.Uint16(sender[common.AddressLength-2:]))%len(p.bucketCounts)]
}

func (p *parking) account(request *Request, sign int) {
	usage := p.getUsage(request)
	request.isParked = sign > 0
	*p.getBucketCount(request.Payment.GetNonceOwner()) += int32(sign)
	if usage.originBytes == nil {
		usage.originBytes = map[wire.NodeID]int{}
	}
	usage.byteCount += sign * request.getMemoryBytes()
	if usage.originBytes[request.Origin] += sign * (len(request.Raw) + wire.TrackedExtraBytes); usage.originBytes[request.Origin] == 0 {
		delete(usage.originBytes, request.Origin)
	}
	if request.lacksFunds {
		p.unfundedCount += sign
	}
	if request.isUnknownSender {
		usage.unknownBytes += sign * request.getMemoryBytes()
	}
}

// resumeWhile moves the leading requests of sender that match into the inbox.
func (p *parking) resumeWhile(now monotime.Time, sender common.Address, destination *inbox, matches func(*Request) bool) {
	parked, isParked := p.bySender[sender]
	if !isParked {
		return
	}
	for ; len(parked.requests) > 0 && matches(parked.requests[0]); parked.requests = parked.requests[1:] {
		p.resume(now, parked.requests[0], destination)
	}
	p.store(sender, parked)
}

// resumeSuccessors records that the payment of sender with nonce has executed.
func (p *parking) resumeSuccessors(now monotime.Time, sender common.Address, nonce uint64, destination *inbox) {
	if *p.getBucketCount(sender) == 0 {
		return
	}
	parked, isParked := p.bySender[sender]
	isDue := isParked && parked.requests[0].Payment.Nonce <= nonce+1
	if isParked && (parked.activeAt != now || parked.executedAt != now) {
		parked.activeAt, parked.executedAt = now, now
		p.bySender[sender] = parked
	}
	if isDue {
		p.resumeWhile(now, sender, destination, func(request *Request) bool { return request.Payment.Nonce <= nonce+1 })
	}
}

func (p *parking) resume(now monotime.Time, request *Request, destination *inbox) {
	p.account(request, -1)
	request.resumedAt = now
	destination.resume(request)
}

func (p *parking) store(sender common.Address, parked parkedSender) {
	if len(parked.requests) == 0 {
		delete(p.bySender, sender)
	} else {
		p.bySender[sender] = parked
	}
}

// resumeAll empties the table for the next leader.
func (p *parking) resumeAll(now monotime.Time, destination *inbox) {
	p.unreported = nil
	p.resumeMatching(now, destination, func(request *Request, parked parkedSender) bool {
		// A leader has judged the request, so its earlier hops were no forwarding loop.
		request.ForwardCount = min(request.ForwardCount, 1)
		if len(parked.requests) == 1 {
			// The next leader takes the arrival for activity of the sender, and would start the wait again.
			request.MaxWait = monotime.ToMicroseconds(request.getParkingDeadline(parked.activeAt) - request.ArrivedAt)
		}
		return true
	})
}

// resumeExpired moves the requests whose wait has ended into the inbox. It removes and returns the clients' other requests of each stalled sender.
func (p *parking) resumeExpired(now monotime.Time, destination *inbox) (evicted []*Request) {
	if len(p.bySender) == 0 || now < p.nextDeadline {
		return nil
	}
	evicted = p.evictStalled(now)
	period := expiryPeriod * time.Duration(1+p.small.byteCount/parkedBytesPerExpiryPeriod)
	p.nextDeadline = now + wire.MaxWait
	p.resumeMatching(now, destination, func(request *Request, parked parkedSender) bool {
		deadline := request.getParkingDeadline(parked.activeAt)
		if deadline > now {
			p.nextDeadline = min(p.nextDeadline, max(deadline, now+period))
		}
		return deadline <= now
	})
	return evicted
}

// evictStalled removes and returns the clients' unexpired requests of the stalled senders, in a deterministic order.
func (p *parking) evictStalled(now monotime.Time) (evicted []*Request) {
	var senders []common.Address
	for sender, parked := range p.bySender {
		if parked.isStalled(now) {
			senders = append(senders, sender)
		}
	}
	slices.SortFunc(senders, common.Address.Cmp)
	for _, sender := range senders {
		parked := p.bySender[sender]
		parked.requests = slices.DeleteFunc(parked.requests, func(request *Request) bool {
			isEvicted := !request.IsResubmitted && request.getParkingDeadline(parked.activeAt) > now
			if isEvicted {
				p.account(request, -1)
				evicted = append(evicted, request)
			}
			return isEvicted
		})
		p.store(sender, parked)
	}
	return evicted
}

// appendReported appends the requests that are due for a report, in a deterministic order. Some may have left the table.
func (p *parking) appendReported(now monotime.Time, reported []*Request) []*Request {
	for ; len(p.unreported) > 0 && now-p.unreported[0].ArrivedAt >= minReportedAge; p.unreported[0], p.unreported = nil, p.unreported[1:] {
		reported = append(reported, p.unreported[0])
	}
	if len(p.bySender) > 0 && now < p.reportAt {
		return reported
	}
	p.reportAt = now + reportPeriod
	for _, sender := range slices.SortedFunc(maps.Keys(p.bySender), common.Address.Cmp) {
		for _, request := range p.bySender[sender].requests {
			if now-request.ArrivedAt >= minReportedAge {
				reported = append(reported, request)
			}
		}
	}
	return reported
}

// resumeMatching moves all requests that match into the inbox, in a deterministic order.
func (p *parking) resumeMatching(now monotime.Time, destination *inbox, matches func(*Request, parkedSender) bool) {
	var groups [][]*Request
	for sender, parked := range p.bySender {
		var matched []*Request
		parked.requests = slices.DeleteFunc(parked.requests, func(request *Request) bool {
			isMatch := matches(request, parked)
			if isMatch {
				matched = append(matched, request)
			}
			return isMatch
		})
		if p.store(sender, parked); len(matched) > 0 {
			groups = append(groups, matched)
		}
	}
	slices.SortFunc(groups, func(first, second []*Request) int {
		return first[0].Payment.GetNonceOwner().Cmp(second[0].Payment.GetNonceOwner())
	})
	for _, request := range slices.Concat(groups...) {
		p.resume(now, request, destination)
	}
}
