package walletapi

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
)

const (
	// maxPageBytes is the size of a result from which a page takes no further payment. Only large memos reach it.
	maxPageBytes = 4 << 20
	// maxRoundPaymentCount bounds the payments that a listing holds before it encodes them. It is one request to a producer.
	maxRoundPaymentCount = 128
)

// listingPage is the result of zanzibar_listPayments under construction.
type listingPage struct {
	api          *api
	query        *listingQuery
	buffer       []byte
	paymentCount int
	last         *chainview.PaymentRecord
	hasMore      bool
}

// addPayments sets hasMore if one of records does not fit.
func (p *listingPage) addPayments(records []chainview.PaymentRecord) error {
	for _, record := range records {
		if p.hasMore = p.paymentCount == p.query.pageSize || len(p.buffer) >= maxPageBytes; p.hasMore {
			break
		}
		baseFee, err := p.api.getBaseFee(&record)
		if err != nil {
			return err
		}
		p.buffer, p.last = appendListedPayment(appendSeparator(p.buffer), p.query.address, &record, baseFee), &record
		p.paymentCount++
	}
	return nil
}

func (p *listingPage) readOldestFirst(ctx context.Context) error {
	for start := p.query.start; ; start = (chain.Slot{Block: p.last.Slot.Block, Index: p.last.Slot.Index + 1}) {
		limit := min(p.query.pageSize+1-p.paymentCount, maxRoundPaymentCount)
		records, err := p.api.listRange(ctx, p.query, start, p.query.end, limit)
		if err != nil {
			return err
		}
		if err := p.addPayments(records); err != nil || p.hasMore || len(records) < limit {
			return err
		}
	}
}

// readNewestFirst counts payments that are pruned or out of reach as more. They are an error on the page that would
// start with them. While a producer is down, pruned payments give ErrUnavailable.
func (p *listingPage) readNewestFirst(ctx context.Context) error {
	err := p.readRoundsBackward(ctx)
	if (errors.Is(err, chainview.ErrPruned) || errors.Is(err, chainview.ErrUnavailable)) && p.paymentCount > 0 {
		p.hasMore = true
		return nil
	}
	return err
}

// readRoundsBackward finds where each round starts and reads it forward, so both orders share the checks that no payment is missing.
func (p *listingPage) readRoundsBackward(ctx context.Context) error {
	for end := p.query.end; ; {
		limit := min(p.query.pageSize-p.paymentCount, maxRoundPaymentCount)
		found, err := p.api.backend.FindPageStart(ctx, p.query.address, end, limit)
		if err != nil {
			return err
		}
		start := getLaterSlot(p.query.start, *found)
		if *found == end {
			start = p.query.start
		}
		records, err := p.api.listRange(ctx, p.query, start, end, limit+1)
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
			older, err := p.api.listRange(ctx, p.query, p.query.start, start, 1)
			p.hasMore = len(older) > 0
			return err
		}
	}
}

func (p *listingPage) finish() []byte {
	buffer := appendData(p.buffer, `],"cursor":`, p.query.encodeCursor(p.last))
	return append(strconv.AppendBool(append(buffer, `,"hasMore":`...), p.hasMore), '}')
}
