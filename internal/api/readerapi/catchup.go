package readerapi

import (
	"context"
	"errors"
	"fmt"
	"sort"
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
	// A reader that is up to date must not wait for the window of another subscription.
	if isDone, _, _ := s.feed.tryJoin(s); isDone {
		return true, nil
	}
	before := s.at
	outcome, err := s.deliverWindow(ctx)
	if err != nil || outcome.isDone {
		return outcome.isDone, err
	}
	if s.at = outcome.next; !outcome.hasMore && s.at == before {
		waitForSignal(ctx, outcome.published)
	} else if pause := time.Until(s.nextSliceAt); pause > 0 && s.at.FinalCount > 0 {
		ctx, cancel := context.WithTimeout(ctx, pause)
		defer cancel()
		waitForSignal(ctx, outcome.published)
	}
	return false, nil
}

// stepOutcome is the result of a step without its events. It refers to no block and no snapshot.
type stepOutcome struct {
	next            position
	isDone, hasMore bool
	// isBudgeted is false for the newest final block and the tail, which cost what a live reader costs.
	isBudgeted bool
	published  <-chan struct{}
}

// deliverWindow encodes the next events, and only then waits for the reader, so a slow one keeps no block in memory.
func (s *subscriber) deliverWindow(ctx context.Context) (stepOutcome, error) {
	window, err := s.feed.service.windows.open(ctx, s.subscription.Conn())
	if err != nil {
		return stepOutcome{}, err
	}
	defer window.close()
	defer s.flush()
	outcome, err := s.fillWindow(ctx, window)
	if errors.Is(err, errWindowFull) {
		outcome.next, outcome.hasMore, err = window.events[len(window.events)-1].after, true, nil
	}
	// A large window has a budget of its own.
	if conn := s.subscription.Conn(); s.feed.stream.format == formatPayments && !window.isLarge {
		if err := conn.HoldBytes(window.byteCount); err != nil {
			return stepOutcome{}, err
		}
		defer conn.ReleaseBytes(window.byteCount)
	}
	for _, next := range window.events {
		if err := s.sendEvent(ctx, next, outcome.isBudgeted); err != nil {
			return stepOutcome{}, err
		}
	}
	return outcome, err
}

func (s *subscriber) fillWindow(ctx context.Context, window *window) (outcome stepOutcome, err error) {
	var current snapshot
	if outcome.isDone, current, outcome.published = s.feed.tryJoin(s); outcome.isDone {
		return outcome, nil
	}
	if s.anchor != anchorChecked {
		if s.anchor, err = s.feed.service.checkAnchor(ctx, current, &s.at, s.anchor); err != nil {
			return outcome, err
		}
		// Nothing is delivered on top of final events that this chain may not hold.
		if s.anchor == anchorUnchecked && s.at.Anchor != (entryID{}) {
			outcome.next = s.at
			return outcome, nil
		}
	}
	outcome.isBudgeted = s.at.Block < current.Final.Block
	step := &catchUpStep{ctx: ctx, reader: s, history: s.feed.service.history, current: current, window: window}
	var visitor visitor = &sequenceCatchUp{step, sequenceVisitor{
		encoding: s.feed.encoding, cursors: s.feed.cursors, getEntries: step.getEntries, emit: window.add,
	}}
	walk := s.feed.newWalk(current, step.getEntries)
	if walk.isPayments {
		payments := &paymentCatchUp{step, paymentVisitor{cursors: s.feed.cursors, filter: s.addresses, getEntries: step.getEntries, emit: window.add}}
		if visitor = payments; s.isBusy && current.GetFinalBlock(s.at.Block) != nil {
			walk.visitFinalSlice = payments.visitFinalSlice
		}
	}
	outcome.next, outcome.hasMore, err = walk.step(s.at, visitor)
	return outcome, err
}

func (s *subscriber) sendEvent(ctx context.Context, next event, isBudgeted bool) error {
	if err := s.waitForDrain(ctx); err != nil {
		return err
	}
	history := s.feed.service.history
	if isBudgeted {
		if err := history.spend(ctx, len(next.payload)); err != nil {
			return err
		}
	}
	history.metrics.catchUpBytes.Add(float64(len(next.payload)))
	s.at = next.after
	// The events of a sequence are shared through the cache.
	err := s.queuePayload(next.payload, s.feed.stream.format != formatPayments)
	if s.subscription.Conn().QueuedBytes() >= catchUpWriteBytes {
		s.flush()
	}
	return err
}

// flush writes in a slot of catch-up. Readers that are never short of data would otherwise fill the run queues, and the
// gateway would handle its producers' messages so late that it became stale.
func (s *subscriber) flush() {
	if conn := s.subscription.Conn(); conn.QueuedBytes() > 0 {
		s.feed.service.catchUpFlusher.flushInSlot(conn)
	}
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
	s.flush()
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
	window  *window
}

func (c *catchUpStep) getEntries(number uint64) ([]*chain.Entry, error) {
	if number > c.current.Final.Block || c.current.GetFinalBlock(number) != nil {
		return c.current.GetEntries(number), nil
	}
	return c.history.getEntries(c.ctx, c.current, number)
}

// sequenceCatchUp sends whole final blocks from the shared cache.
type sequenceCatchUp struct {
	*catchUpStep
	sequenceVisitor
}

func (c *sequenceCatchUp) visitFinalBlock(from position) (seal entryID, err error) {
	// The batches of a stream that began within the block have other boundaries than the cached ones.
	if from.FinalCount > 0 && from != c.reader.cachedEventEnd || !from.Head.isZero() {
		return c.sequenceVisitor.visitFinalBlock(from)
	}
	events, err := c.history.getEvents(c.ctx, c.current, c.reader.feed, from.Block)
	first := sort.Search(len(events), func(index int) bool {
		return events[index].after.Block > from.Block || events[index].after.FinalCount > from.FinalCount
	})
	for _, next := range events[first:] {
		if err := c.window.add(next); err != nil {
			return seal, err
		}
		seal, c.reader.cachedEventEnd = next.after.Anchor, next.after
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
			if err := c.emitFinalPayment(from, block.seal, block.blockTime, &block.payments[index], index); err != nil {
				return block.seal, err
			}
		}
	}
	return block.seal, nil
}

// visitFinalSlice implements walk.visitFinalSlice. The slice is empty until the next one is due.
func (c *paymentCatchUp) visitFinalSlice(from position) (end uint32, err error) {
	now, earlierEventCount := time.Now(), len(c.window.events)
	if from.FinalCount > 0 && now.Before(c.reader.nextSliceAt) {
		return from.FinalCount, nil
	}
	end = from.FinalCount + finalSliceCount
	err = c.emitFinalPayments(from, c.current.GetEntries(from.Block), end)
	maxSpacing := c.reader.feed.service.backend.Genesis().Scale(maxFinalDuration) * finalSliceCount / time.Duration(c.current.Final.Count)
	c.reader.nextSliceAt = now.Add(min(time.Duration(len(c.window.events)-earlierEventCount)*finalEventSpacing, maxSpacing))
	return end, err
}

func (c *paymentCatchUp) visitFork(from position, found *fork) (position, error) {
	if found.abandoned != nil {
		// The gateway names all voids itself.
		c.reader.openPayments = nil
		return c.paymentVisitor.visitFork(from, found)
	}
	var voided []voidedPayment
	var err error
	if !from.Head.Solo {
		voided, err = findVoidedPayments(c.catchUpStep.getEntries, from.Head.Block, c.current.Head().Block)
	}
	if err == nil {
		err = c.voidOpenPayments(from, found.slot, voided)
	}
	for index := len(voided) - 1; index >= 0 && err == nil; index-- {
		after := from
		after.Head.Count = voided[index].slot.Index
		// The notice is the verdict, also if the payment has its old slot.
		err = c.visitAbandonedPayment(from, after, voided[index].payment, 0)
	}
	if err != nil {
		return from, err
	}
	return c.paymentVisitor.visitFork(from, found)
}
