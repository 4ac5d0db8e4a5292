package sequencer

import (
	"bytes"
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/monotime"
)

const (
	maxParkedBytes = 64 << 20
	// maxParkedUnknownBytes is the share of senders with no balance and no history. A bad signature
	// recovers to such a sender, so a flood of them cannot displace funded senders.
	maxParkedUnknownBytes = 4 << 20
	maxParkedPerSender    = 16384
	// The time between scans grows with the table, which bounds their share of a core.
	parkedBytesPerExpiryPeriod = 8 << 20
)

// parking holds the requests that are ahead of their nonce or of the money that funds them.
type parking struct {
	// bySender lists each sender's requests by ascending nonce.
	bySender                map[common.Address][]*Request
	byteCount, unknownBytes int
	// unfundedCount counts the requests that lack funds.
	unfundedCount int
	// nextDeadline is at most the earliest deadline of a parked request.
	nextDeadline monotime.Time
}

// add reports false if a bound is reached.
func (p *parking) add(request *Request) bool {
	requests := p.bySender[request.Sender]
	if p.byteCount >= maxParkedBytes || len(requests) >= maxParkedPerSender ||
		request.isUnknownSender && p.unknownBytes >= maxParkedUnknownBytes {
		return false
	}
	if len(p.bySender) == 0 || request.GetDeadline() < p.nextDeadline {
		p.nextDeadline = request.GetDeadline()
	}
	index := sort.Search(len(requests), func(index int) bool { return requests[index].Payment.Nonce > request.Payment.Nonce })
	p.bySender[request.Sender] = slices.Insert(requests, index, request)
	p.account(request, 1)
	return true
}

func (p *parking) account(request *Request, sign int) {
	p.byteCount += sign * request.getMemoryBytes()
	if request.lacksFunds {
		p.unfundedCount += sign
	}
	if request.isUnknownSender {
		p.unknownBytes += sign * request.getMemoryBytes()
	}
}

// resumeWhile moves the leading requests of sender that match into the inbox.
func (p *parking) resumeWhile(sender common.Address, destination *inbox, matches func(*Request) bool) {
	requests, isParked := p.bySender[sender]
	if !isParked {
		return
	}
	for ; len(requests) > 0 && matches(requests[0]); requests = requests[1:] {
		p.account(requests[0], -1)
		destination.resume(requests[0])
	}
	p.store(sender, requests)
}

func (p *parking) store(sender common.Address, requests []*Request) {
	if len(requests) == 0 {
		delete(p.bySender, sender)
	} else {
		p.bySender[sender] = requests
	}
}

// resumeExpired moves the requests whose deadline is at or before cutoff into the inbox, in a deterministic order.
func (p *parking) resumeExpired(cutoff monotime.Time, destination *inbox) {
	if len(p.bySender) == 0 || cutoff < p.nextDeadline {
		return
	}
	var expired []*Request
	period := expiryPeriod * time.Duration(1+p.byteCount/parkedBytesPerExpiryPeriod)
	p.nextDeadline = cutoff + MaxWait
	for sender, requests := range p.bySender {
		p.store(sender, slices.DeleteFunc(requests, func(request *Request) bool {
			if request.GetDeadline() > cutoff {
				p.nextDeadline = min(p.nextDeadline, max(request.GetDeadline(), cutoff+period))
				return false
			}
			expired = append(expired, request)
			return true
		}))
	}
	// The requests of one sender are already in order, and the sort is stable.
	slices.SortStableFunc(expired, func(first, second *Request) int {
		return cmp.Or(bytes.Compare(first.Sender[:], second.Sender[:]), cmp.Compare(first.Payment.Nonce, second.Payment.Nonce))
	})
	for _, request := range expired {
		p.account(request, -1)
		destination.resume(request)
	}
}
