package sequencer

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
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
	// maxParkedPerSender is over a second of a sender at 50,000 payments/s, one of whose gateways may stall.
	maxParkedPerSender = 65536
	// evictionSlackBytes bounds the growth of a full table by requests that are larger than those they evict.
	evictionSlackBytes = 1 << 20
	// An origin learns of a parked request minReportedAge after its arrival, and then each reportPeriod. A second copy would cost a signature check.
	reportPeriod   = time.Second
	minReportedAge = 100 * time.Millisecond
	// scanCostPerSender spaces the scans of a table with many senders, which bounds their share of a core.
	scanCostPerSender = time.Microsecond
	// maxFreeSenderCount covers the senders whose queues empty within one batch.
	maxFreeSenderCount = 256
)

// parking holds the requests that are ahead of their nonce or of the money that funds them.
type parking struct {
	// bySender is keyed by chain.Payment.GetNonceOwner, so each nonce key of an account counts as a sender.
	bySender map[common.Address]*parkedSender
	// freeSenders holds at most maxFreeSenderCount values that have left bySender, and are as new.
	freeSenders []*parkedSender
	// lastOrder is the highest parkedRequest.order.
	lastOrder    uint64
	small, large parkingUsage
	// bucketCounts counts the requests by two bytes of their key in bySender, which spares most senders the lookup.
	bucketCounts [1 << 12]int32
	// unfundedCount counts the requests that lack funds.
	unfundedCount int
	// scannedAt is the time of the last scan of the senders, and nextScanAt the earliest at which one of them is due.
	scannedAt, nextScanAt monotime.Time
	// reportAt is the earliest time of the next periodic report.
	reportAt monotime.Time
	// unreported holds the requests that have had no report since they were parked or got a copy. Some have left the table.
	unreported []*Request
}

// parkingUsage is the memory of the parked requests of one size.
type parkingUsage struct {
	byteCount, unknownBytes int
	// originBytes is the memory at each origin, by getOriginKey.
	originBytes map[uint32]int
}

func newParking() parking {
	return parking{bySender: map[common.Address]*parkedSender{}}
}

// getActiveTime returns parkedSender.activeAt, or 0 for a sender without requests.
func (p *parking) getActiveTime(sender common.Address) monotime.Time {
	if parked := p.bySender[sender]; parked != nil {
		return parked.activeAt
	}
	return 0
}

// add parks request. At a bound it removes and returns the sender's request with the highest nonce, which may be request:
// a full table that refused lower nonces could never execute what it holds.
func (p *parking) add(request *Request) (evicted *Request) {
	owner, nonce := request.Payment.GetNonceOwner(), request.Payment.Nonce
	parked := p.bySender[owner]
	if parked == nil {
		parked = p.allocateSender()
	}
	position := parked.requests.findPosition(nonce)
	earlier, hasNonce := parked.findCopy(request, position)
	if earlier != nil {
		earlier.mergeCopy(request)
		p.unreported = append(p.unreported, earlier)
		return nil
	}
	queueLength := parked.requests.length
	if queueLength >= maxParkedPerSender || p.isFull(request, queueLength, 0) {
		if queueLength == 0 || parked.requests.getHighest().nonce <= nonce || p.isFull(request, queueLength, evictionSlackBytes) {
			return request
		}
		evicted = parked.requests.getHighest().Request
		parked.requests.removeHighest()
		position = parked.requests.findPosition(nonce)
		p.account(evicted, -1)
	}
	if !hasNonce {
		parked.activeAt = max(parked.activeAt, request.ArrivedAt)
	}
	deadline := request.getParkingDeadline(parked.activeAt)
	if len(p.bySender) == 0 {
		p.nextScanAt = deadline
	}
	if queueLength == 0 {
		parked.earliestDeadline = deadline
		p.bySender[owner] = parked
	}
	parked.earliestDeadline = min(parked.earliestDeadline, deadline)
	p.nextScanAt = min(p.nextScanAt, deadline)
	p.lastOrder++
	parked.requests.insertAt(position, parkedRequest{nonce, p.lastOrder, request})
	p.account(request, 1)
	p.unreported = append(p.unreported, request)
	return evicted
}

func (p *parking) allocateSender() *parkedSender {
	last := len(p.freeSenders) - 1
	if last < 0 {
		return new(parkedSender)
	}
	parked := p.freeSenders[last]
	p.freeSenders = slices.Delete(p.freeSenders, last, last+1)
	return parked
}

// removeSender takes a sender whose queue is empty.
func (p *parking) removeSender(sender common.Address, parked *parkedSender) {
	delete(p.bySender, sender)
	// The list of segments of a long queue would keep its memory.
	if len(p.freeSenders) < maxFreeSenderCount && cap(parked.requests.segments) <= 1 {
		*parked = parkedSender{requests: parked.requests}
		p.freeSenders = append(p.freeSenders, parked)
	}
}

// getOriginKey returns a key without padding, which a map hashes several times as fast as a wire.NodeID.
func getOriginKey(origin wire.NodeID) uint32 { return uint32(origin.Role)<<16 | uint32(origin.Index) }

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
	return usage.byteCount >= totalLimit+slackBytes ||
		usage.originBytes[getOriginKey(request.Origin)] >= originLimit+slackBytes ||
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
		usage.originBytes = map[uint32]int{}
	}
	usage.byteCount += sign * request.getMemoryBytes()
	origin := getOriginKey(request.Origin)
	usage.originBytes[origin] += sign * (len(request.Raw) + wire.TrackedExtraBytes)
	if sign < 0 && usage.originBytes[origin] == 0 {
		delete(usage.originBytes, origin)
	}
	if request.lacksFunds {
		p.unfundedCount += sign
	}
	if request.isUnknownSender {
		usage.unknownBytes += sign * request.getMemoryBytes()
	}
}

// resumeUnfunded moves the leading requests of sender that lack funds into the inbox.
func (p *parking) resumeUnfunded(now monotime.Time, sender common.Address, destination *inbox) {
	if parked := p.bySender[sender]; parked != nil {
		p.resumeWhile(now, sender, parked, destination, func(first parkedRequest) bool { return first.lacksFunds })
	}
}

// resumeWhile moves the leading requests of parked that match into the inbox. parked is the queue of sender.
func (p *parking) resumeWhile(
	now monotime.Time, sender common.Address, parked *parkedSender, destination *inbox, matches func(parkedRequest) bool,
) {
	for queue := &parked.requests; queue.length > 0 && matches(queue.getLowest()); queue.removeLowest() {
		p.resume(now, queue.getLowest().Request, destination)
	}
	if parked.requests.length == 0 {
		p.removeSender(sender, parked)
	}
}

// resumeSuccessors records that the payment of sender with nonce has executed.
func (p *parking) resumeSuccessors(now monotime.Time, sender common.Address, nonce uint64, destination *inbox) {
	if *p.getBucketCount(sender) == 0 {
		return
	}
	if parked := p.bySender[sender]; parked != nil {
		parked.activeAt, parked.executedAt = now, now
		p.resumeWhile(now, sender, parked, destination, func(first parkedRequest) bool { return first.nonce <= nonce+1 })
	}
}

func (p *parking) resume(now monotime.Time, request *Request, destination *inbox) {
	p.account(request, -1)
	request.resumedAt = now
	destination.resume(request)
}

// listSenders returns the keys of bySender in a deterministic order.
func (p *parking) listSenders() []common.Address {
	return slices.SortedFunc(maps.Keys(p.bySender), common.Address.Cmp)
}

// resumeAll empties the table for the next leader.
func (p *parking) resumeAll(now monotime.Time, destination *inbox) {
	for _, sender := range p.listSenders() {
		parked := p.bySender[sender]
		parked.requests.ascend(func(next parkedRequest) bool {
			// A leader has judged the request, so its earlier hops were no forwarding loop.
			next.ForwardCount = min(next.ForwardCount, 1)
			// The next leader knows of no retention, and would take a lone request for new activity.
			if parked.isRetained && next.isRetainable() || parked.requests.length == 1 {
				next.MaxWait = monotime.ToMicroseconds(parked.getDeadline(next.Request) - next.ArrivedAt)
			}
			p.resume(now, next.Request, destination)
			return true
		})
	}
	clear(p.bySender)
	p.unreported = nil
}

// resumeExpired moves the requests whose wait has ended into the inbox, in a deterministic order.
func (p *parking) resumeExpired(now monotime.Time, destination *inbox) {
	spacing := expiryPeriod + time.Duration(len(p.bySender))*scanCostPerSender
	if len(p.bySender) == 0 || now < max(p.nextScanAt, p.scannedAt+spacing) {
		return
	}
	p.scannedAt = now
	p.nextScanAt = now + wire.MaxWait
	var groups [][]parkedRequest
	for sender, parked := range p.bySender {
		if now >= parked.getScanTime() {
			if expired := parked.takeExpired(now); len(expired) > 0 {
				groups = append(groups, expired)
			}
		}
		if parked.requests.length == 0 {
			delete(p.bySender, sender)
		} else {
			p.nextScanAt = min(p.nextScanAt, parked.getScanTime())
		}
	}
	slices.SortFunc(groups, func(left, right []parkedRequest) int { return cmp.Compare(left[0].order, right[0].order) })
	for _, expired := range slices.Concat(groups...) {
		p.resume(now, expired.Request, destination)
	}
}

// appendReported appends the requests that are due for a report, in a deterministic order.
func (p *parking) appendReported(now monotime.Time, reported []*Request) []*Request {
	for len(p.unreported) > 0 {
		first := p.unreported[0]
		if first.isParked && now-first.ArrivedAt < minReportedAge {
			break
		}
		if first.isParked {
			reported = append(reported, first)
		}
		p.unreported[0] = nil
		p.unreported = p.unreported[1:]
	}
	if len(p.bySender) > 0 && now < p.reportAt {
		return reported
	}
	p.reportAt = now + reportPeriod
	for _, sender := range p.listSenders() {
		p.bySender[sender].requests.ascend(func(parked parkedRequest) bool {
			if now-parked.ArrivedAt >= minReportedAge {
				reported = append(reported, parked.Request)
			}
			return true
		})
	}
	return reported
}
