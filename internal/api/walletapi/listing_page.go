package walletapi

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
)

const (
	// maxPageBytes is the size of a result from which a page takes no further payment. Only large memos reach it.
	maxPageBytes = 4 << 20
	// maxRoundPaymentCount bounds the payments that a listing holds before it encodes them. It is one request to a producer.
	maxRoundPaymentCount = 128
	// firstRoundPaymentCount is small, because each payment may cost the download of a block from the object storage.
	firstRoundPaymentCount = 2
	// maxRoundGrowth bounds the factor between the sizes of two rounds, because the earlier one may have hit a cache.
	maxRoundGrowth = 8
	// pageTimeout is the time after a call's arrival at which a page that has a payment ends. The SDK waits for 4 s.
	pageTimeout = 2 * time.Second
)

// listingPage is the result of zanzibar_listPayments under construction.
type listingPage struct {
	api          *api
	query        *listingQuery
	buffer       []byte
	paymentCount int
	last         *chainview.PaymentRecord
	hasMore      bool
	// lastRead is last, or a later record of the index that the listing omits.
	lastRead *chainview.PaymentRecord
	// request has no deadline, so that every page makes progress. It serves until lastRead is set.
	request *chainview.Request
	// timedRequest ends at deadline.
	timedRequest *chainview.Request
	deadline     time.Time
	roundSize    int
	roundStart   time.Time
}

// readPayments fills the page. Once it has read a payment, those that are late or out of reach count as more, as do
// pruned ones in descending order. They are an error on the page that would start with them.
func (p *listingPage) readPayments(request *chainview.Request) error {
	p.deadline = request.ArrivalTime.Add(pageTimeout)
	ctx, cancel := context.WithDeadline(request.Context, p.deadline)
	defer cancel()
	p.request, p.timedRequest = request, new(*request)
	p.timedRequest.Context = ctx
	readRounds := p.readRoundsForward
	if p.query.isDescending {
		readRounds = p.readRoundsBackward
	}
	err := readRounds()
	isPartial := errors.Is(err, context.DeadlineExceeded) || errors.Is(err, chainview.ErrUnavailable) ||
		p.query.isDescending && errors.Is(err, chainview.ErrPruned)
	if isPartial && p.lastRead != nil {
		// The cursor passes the omitted records, so that no number of them blocks the listing.
		p.last, p.hasMore = p.lastRead, true
		return nil
	}
	return err
}

func (p *listingPage) getRequest() *chainview.Request {
	if p.lastRead == nil {
		return p.request
	}
	return p.timedRequest
}

// startRound returns the number of payments to read next, up to maxCount. At the speed of the previous round they
// take half of the remaining time, because a round that the deadline interrupts adds nothing to the page.
func (p *listingPage) startRound(maxCount int) int {
	now, size := time.Now(), firstRoundPaymentCount
	if p.roundSize > 0 {
		timePerPayment := max(1, now.Sub(p.roundStart)/time.Duration(p.roundSize))
		size = max(1, min(int(p.deadline.Sub(now)/2/timePerPayment), maxRoundGrowth*p.roundSize))
	}
	if p.paymentCount > 0 {
		bytesPerPayment := len(p.buffer) / p.paymentCount
		size = min(size, 1+max(0, maxPageBytes-len(p.buffer))/bytesPerPayment)
	}
	p.roundSize, p.roundStart = min(size, maxCount, maxRoundPaymentCount), now
	return p.roundSize
}

// addPayments sets hasMore if one of records does not fit.
func (p *listingPage) addPayments(records []chainview.PaymentRecord) error {
	for _, record := range records {
		if !record.Payment.IsListedUnder(p.query.address) {
			p.lastRead = &record
			continue
		}
		if p.hasMore = p.paymentCount == p.query.pageSize || len(p.buffer) >= maxPageBytes; p.hasMore {
			break
		}
		baseFee, err := p.api.getBaseFee(&record)
		if err != nil {
			return err
		}
		p.buffer, p.last = appendListedPayment(appendSeparator(p.buffer), p.query.address, &record, baseFee), &record
		p.lastRead = p.last
		p.paymentCount++
	}
	return nil
}

func (p *listingPage) readRoundsForward() error {
	for start := p.query.start; ; start = (chain.Slot{Block: p.lastRead.Slot.Block, Index: p.lastRead.Slot.Index + 1}) {
		if err := p.getRequest().Err(); err != nil {
			return err
		}
		limit := p.startRound(p.query.pageSize + 1 - p.paymentCount)
		records, err := p.api.listRange(p.getRequest(), p.query, start, p.query.end, limit)
		if err != nil {
			return err
		}
		if err := p.addPayments(records); err != nil || p.hasMore || len(records) < limit {
			return err
		}
	}
}

// readRoundsBackward finds where each round starts and reads it forward, so both orders share the checks that no payment is missing.
func (p *listingPage) readRoundsBackward() error {
	for end := p.query.end; ; {
		if err := p.getRequest().Err(); err != nil {
			return err
		}
		limit := p.startRound(max(1, p.query.pageSize-p.paymentCount))
		found, err := p.api.backend.FindPageStart(p.getRequest(), p.query.address, end, limit)
		if err != nil {
			return err
		}
		start := getLaterSlot(p.query.start, *found)
		if *found == end {
			start = p.query.start
		}
		records, err := p.api.listRange(p.getRequest(), p.query, start, end, limit+1)
		if err != nil {
			return err
		}
		if len(records) > limit {
			return fmt.Errorf("%w: the index changed during the read", chainview.ErrUnavailable)
		}
		slices.Reverse(records)
		if err := p.addPayments(records); err != nil || p.hasMore {
			return err
		}
		if end = start; len(records) < limit || p.paymentCount == p.query.pageSize {
			older, err := p.api.listRange(p.getRequest(), p.query, p.query.start, start, 1)
			if err != nil || len(older) == 0 {
				return err
			}
			// If the listing omits the oldest record, further rounds search for one that it includes.
			if older[0].Payment.IsListedUnder(p.query.address) {
				p.hasMore = true
				return nil
			}
		}
	}
}

func (p *listingPage) finish() []byte {
	buffer := appendData(p.buffer, `],"cursor":`, p.query.encodeCursor(p.last))
	return append(strconv.AppendBool(append(buffer, `,"hasMore":`...), p.hasMore), '}')
}
