package readerapi

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
)

const (
	// catchUpQueueBytes is the backlog above which catch-up waits. The socket buffer keeps the link busy.
	catchUpQueueBytes = 128 << 10
	// catchUpWriteBytes is the size of the events that share one socket write.
	catchUpWriteBytes = 64 << 10
	loadRetryDelay    = 100 * time.Millisecond
	// A busy receiver gets a final event per finalEventSpacing, or faster if its block would take longer than maxFinalDuration, which
	// scales with the interval. Sent at once, they would fill the sockets' buffers ahead of the next preconfirmations.
	finalEventSpacing = 15 * time.Microsecond
	maxFinalDuration  = 650 * time.Millisecond
)

var errStalled = errors.New("the reader does not read")

// catchUp delivers events at the reader's own rate until it joins the feed or the subscription ends.
func (s *subscriber) catchUp() {
	catchingUp := s.feed.service.metrics.catchingUp
	catchingUp.Inc()
	defer catchingUp.Dec()
	ctx := s.subscription.Context()
	for {
		isDone, err := s.runCatchUpStep(ctx)
		switch {
		case isDone || ctx.Err() != nil:
			return
		case errors.Is(err, errStalled):
			s.disconnect(reasonStalled, "stalled: the reader is too slow; resume from your last cursor")
			return
		case errors.Is(err, chainview.ErrChainReplaced):
			s.disconnect(reasonReplaced, err.Error())
			return
		case errors.Is(err, chainview.ErrPruned):
			s.disconnect(reasonExpired, fmt.Sprintf("cursor expired: block %d is no longer retained", s.at.Block))
			return
		case err != nil:
			time.Sleep(loadRetryDelay)
		}
	}
}

// runCatchUpStep walks one step through the feed's snapshot, which leads to the feed's position.
func (s *subscriber) runCatchUpStep(ctx context.Context) (isDone bool, err error) {
	if err := s.waitForDrain(ctx); err != nil {
		return false, err
	}
	isDone, current, published := s.feed.tryJoin(s)
	if isDone {
		return true, nil
	}
	if s.anchor != anchorChecked {
		if s.anchor, err = s.feed.service.checkAnchor(ctx, current, &s.at, s.anchor); err != nil {
			return false, err
		}
		// Nothing is delivered on top of final events that this chain may not hold.
		if s.anchor == anchorUnchecked && s.at.Anchor != (entryID{}) {
			waitForSignal(ctx, published)
			return false, nil
		}
	}
	history := s.feed.service.history
	step := &catchUpStep{ctx: ctx, reader: s, history: history, current: current, isBudgeted: s.at.Block < current.Final.Block}
	var visitor visitor = &sequenceCatchUp{step, sequenceVisitor{
		encoding: s.feed.encoding, cursors: s.feed.cursors, getEntries: step.getEntries, emit: step.emit,
	}}
	walk := s.feed.newWalk(current, step.getEntries)
	if walk.isPayments {
		payments := &paymentCatchUp{step, paymentVisitor{cursors: s.feed.cursors, filter: s.addresses, getEntries: step.getEntries, emit: step.emit}}
		if visitor = payments; s.isBusy && current.GetFinalBlock(s.at.Block) != nil {
			walk.visitFinalSlice = payments.visitFinalSlice
		}
	}
	before := s.at
	next, hasMore, err := walk.step(before, visitor)
	s.subscription.Conn().Flush()
	if err != nil {
		return false, err
	}
	if s.at = next; !hasMore && next == before {
		waitForSignal(ctx, published)
	} else if pause := time.Until(s.nextSliceAt); pause > 0 && next.FinalCount > 0 {
		ctx, cancel := context.WithTimeout(ctx, pause)
		defer cancel()
		waitForSignal(ctx, published)
	}
	return false, nil
}

func waitForSignal(ctx context.Context, signal <-chan struct{}) {
	select {
	case <-signal:
	case <-ctx.Done():
	}
}

func (s *subscriber) waitForDrain(ctx context.Context) error {
	limits, conn := s.feed.service.limits, s.subscription.Conn()
	maxBytes := min(catchUpQueueBytes, limits.LiveQueueBytes)
	if conn.QueuedBytes() <= maxBytes {
		return nil
	}
	conn.Flush()
	ctx, cancel := context.WithTimeout(ctx, time.Duration(limits.StallTimeoutSeconds)*time.Second)
	defer cancel()
	err := conn.WaitForDrain(ctx, maxBytes)
	if errors.Is(err, context.DeadlineExceeded) {
		return errStalled
	}
	return err
}

// catchUpStep is the environment of one step of one subscriber.
type catchUpStep struct {
	ctx     context.Context
	reader  *subscriber
	history *history
	current snapshot
	// isBudgeted is false for the newest final block and the tail, which cost what a live reader costs.
	isBudgeted bool
	// eventCount counts the calls of emit.
	eventCount int
}

func (c *catchUpStep) getEntries(number uint64) ([]*chain.Entry, error) {
	if number > c.current.Final.Block || c.current.GetFinalBlock(number) != nil {
		return c.current.GetEntries(number), nil
	}
	return c.history.getEntries(c.ctx, c.current, number)
}

func (c *catchUpStep) emit(next event) error {
	if err := c.reader.waitForDrain(c.ctx); err != nil {
		return err
	}
	if c.isBudgeted {
		if err := c.history.spend(c.ctx, len(next.payload)); err != nil {
			return err
		}
	}
	c.history.metrics.catchUpBytes.Add(float64(len(next.payload)))
	c.reader.at, c.eventCount = next.after, c.eventCount+1
	err := c.reader.subscription.Queue(next.payload)
	if conn := c.reader.subscription.Conn(); conn.QueuedBytes() >= catchUpWriteBytes {
		conn.Flush()
	}
	return err
}

// sequenceCatchUp sends whole final blocks from the shared cache.
type sequenceCatchUp struct {
	*catchUpStep
	sequenceVisitor
}

func (c *sequenceCatchUp) visitFinalBlock(from position) (seal entryID, err error) {
	if from.FinalCount > 0 || !from.Head.isZero() {
		return c.sequenceVisitor.visitFinalBlock(from)
	}
	events, err := c.history.getEvents(c.ctx, c.current, c.reader.feed, from.Block)
	for index := 0; index < len(events) && err == nil; index++ {
		seal, err = events[index].after.Anchor, c.catchUpStep.emit(events[index])
	}
	return seal, err
}

// paymentCatchUp finds final payments through the shared index, and voids through the chain's notices.
type paymentCatchUp struct {
	*catchUpStep
	paymentVisitor
}

func (c *paymentCatchUp) visitFinalBlock(from position) (entryID, error) {
	// An index costs as much as dozens of scans. It serves a herd, but would delay a busy receiver at every block.
	if c.reader.isBusy && from.Block == c.current.Final.Block && c.current.GetFinalBlock(from.Block) != nil {
		return c.paymentVisitor.visitFinalBlock(from)
	}
	block, err := c.history.getTransferIndex(c.ctx, c.current, from.Block)
	if err != nil {
		return entryID{}, err
	}
	for _, index := range block.findPayments(c.reader.addresses) {
		if index >= from.FinalCount {
			if err := c.emitFinalPayment(from, block.seal, block.blockTime, &block.transfers[index], index); err != nil {
				return block.seal, err
			}
		}
	}
	return block.seal, nil
}

// visitFinalSlice implements walk.visitFinalSlice. The slice is empty until the next one is due.
func (c *paymentCatchUp) visitFinalSlice(from position) (end uint32, err error) {
	now, earlierEventCount := time.Now(), c.eventCount
	if from.FinalCount > 0 && now.Before(c.reader.nextSliceAt) {
		return from.FinalCount, nil
	}
	end = from.FinalCount + finalSliceCount
	err = c.emitFinalPayments(from, c.current.GetEntries(from.Block), end)
	maxSpacing := c.reader.feed.service.backend.Genesis().Scale(maxFinalDuration) * finalSliceCount / time.Duration(c.current.Final.Count)
	c.reader.nextSliceAt = now.Add(min(time.Duration(c.eventCount-earlierEventCount)*finalEventSpacing, maxSpacing))
	return end, err
}

func (c *paymentCatchUp) visitFork(from position, found *fork) (position, error) {
	if found.abandoned == nil && !from.Head.Solo {
		voided, err := findVoidedPayments(c.catchUpStep.getEntries, from.Head.Block, c.current.Head().Block)
		for index := len(voided) - 1; index >= 0 && err == nil; index-- {
			after := from
			after.Head.Count = voided[index].slot.Index
			err = c.visitAbandonedPayment(from, after, voided[index].payment, found)
		}
		if err != nil {
			return from, err
		}
	}
	return c.paymentVisitor.visitFork(from, found)
}
