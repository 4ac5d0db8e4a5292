package readerapi

import (
	"context"
	"sync"
	"time"

	"github.com/zamora-pay/zanzibar/internal/api/jsonrpc"
	"github.com/zamora-pay/zanzibar/internal/base/broadcast"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

const (
	// staleTimeout outlasts a takeover, which therefore closes no connection. A longer heartbeat gap replaces it.
	staleTimeout = 750 * time.Millisecond
	staleMessage = "stale: this gateway has no fresh source; resume from your last cursor on another gateway"

	// A flush costs one socket write per reader, so a sequence feed pauses after each for a time
	// that grows with the number of readers, and merges the batches that arrive meanwhile.
	// See journal/reader-scale.md.
	flushPausePerReader = 120 * time.Microsecond
	minFlushPause       = 500 * time.Microsecond
	maxFlushPause       = 50 * time.Millisecond

	// maxLiveBlocks is the number of final blocks that a feed delivers at once. More go through catch-up.
	maxLiveBlocks = 2
)

// feed delivers one stream to all readers that are up to date, and sends every subscriber's heartbeats.
type feed struct {
	service  *Service
	stream   stream
	encoding encoding
	cursors  cursorCodec
	// activated holds a token after the first subscriber was added.
	activated chan struct{}

	// subscriberQueue is held by the one subscriber that waits for mu, so that a flush never waits behind thousands.
	subscriberQueue sync.Mutex
	mu              struct {
		sync.Mutex
		// current is the snapshot that at has been moved through. Both are valid only with subscribers.
		current snapshot
		at      position
		// published fires on each flush, and sealed on those that change the final or the sealed block.
		published, sealed broadcast.Signal
		members           members
		// heartbeats holds all subscribers, members or not.
		heartbeats      heartbeatSchedule
		subscriberCount int
		// overflowed lists the members that missed an event. They leave before mu is released.
		overflowed []*subscriber
	}

	// The goroutine of run owns these.
	round uint64
	// unwritten lists the connections that got frames in this round. The first eventConnectionCount got
	// more than a heartbeat.
	unwritten            []*jsonrpc.Conn
	eventConnectionCount int
	// staleSince is zero while the source is fresh.
	staleSince time.Time
}

func newFeed(service *Service, key stream) *feed {
	f := &feed{service: service, stream: key, encoding: jsonEncoding{}, activated: make(chan struct{}, 1)}
	cursorKind := key.format
	if key.format == formatSequenceProtobuf {
		f.encoding, cursorKind = protobufEncoding{}, formatSequenceJSON
	}
	f.cursors = newCursorCodec(service.backend.Genesis().ComputeHash(), string(cursorKind))
	f.mu.heartbeats = heartbeatSchedule{groups: map[time.Duration]*heartbeatGroup{}}
	return f
}

func (f *feed) newWalk(current snapshot, getEntries entrySource) *walk {
	return &walk{
		snapshot: current, isProvisional: f.stream.isProvisional, isPayments: f.stream.format == formatPayments,
		getEntries: getEntries, displaced: f.service.observer.displaced,
	}
}

func (f *feed) lockForSubscriber() {
	f.subscriberQueue.Lock()
	defer f.subscriberQueue.Unlock()
	f.mu.Lock()
}

func (f *feed) add(reader *subscriber) {
	f.service.metrics.subscriptions.WithLabelValues(string(f.stream.format)).Inc()
	f.lockForSubscriber()
	defer f.mu.Unlock()
	f.mu.heartbeats.add(reader)
	if f.mu.subscriberCount++; f.mu.subscriberCount == 1 {
		f.mu.current, _ = f.service.observer.takeSnapshot()
		f.mu.at = f.newWalk(f.mu.current, nil).getTailPosition()
		f.mu.heartbeats.nextStepAt = time.Now()
		select {
		case f.activated <- struct{}{}:
		default:
		}
	}
}

// remove is called once, after the subscription has ended.
func (f *feed) remove(reader *subscriber) {
	f.service.metrics.subscriptions.WithLabelValues(string(f.stream.format)).Dec()
	f.lockForSubscriber()
	defer f.mu.Unlock()
	f.mu.heartbeats.remove(reader)
	f.mu.members.remove(reader)
	if f.mu.subscriberCount--; f.mu.subscriberCount == 0 {
		f.mu.current = snapshot{}
	}
	addressCount := 0
	for address := range reader.addresses {
		f.mu.members.unindexAddress(reader, address)
		if addressCount++; addressCount%indexChunkCount == 0 {
			f.yieldLocked()
		}
	}
}

// yieldLocked releases mu and takes it again, so that a flush does not wait for the rest of a large filter.
func (f *feed) yieldLocked() {
	f.mu.Unlock()
	f.lockForSubscriber()
}

// tryJoin makes reader a member if it is at the feed's position. Otherwise it returns the feed's
// snapshot and a channel that is closed when there is a newer one. isDone is also set if the subscription has ended.
func (f *feed) tryJoin(reader *subscriber) (isDone bool, current snapshot, published <-chan struct{}) {
	f.lockForSubscriber()
	defer f.mu.Unlock()
	for ; ; f.yieldLocked() {
		// The check is under mu, so no address is indexed once remove has started.
		if reader.subscription.Context().Err() != nil {
			return true, snapshot{}, nil
		}
		if f.mu.members.indexChunk(reader) {
			break
		}
	}
	if reader.isWithholding() {
		return false, f.mu.current.withoutPreconfirmations(), f.mu.sealed.GetChannel()
	}
	if reader.at == f.mu.at {
		reader.isBusy = false
		f.mu.members.add(reader)
		if reader.needsCheckpoint {
			reader.needsCheckpoint = false
			// It fails only after the subscription has ended.
			_ = reader.subscription.Notify(f.encoding.encodeHeartbeat(f.mu.current, f.cursors.formatCursor(f.mu.at)))
		}
		return true, snapshot{}, nil
	}
	if max(reader.at.Block, reader.at.Head.Block) > f.mu.current.Head().Block+1 {
		// A reader that is far ahead must not cost a wake-up for each batch.
		return false, f.mu.current, f.mu.sealed.GetChannel()
	}
	return false, f.mu.current, f.mu.published.GetChannel()
}

func (f *feed) run(ctx context.Context) {
	for {
		select {
		case <-f.activated:
			f.serve(ctx)
		case <-ctx.Done():
			f.mu.Lock()
			defer f.mu.Unlock()
			f.disconnectAllLocked(reasonShutdown, "the gateway is shutting down; resume from your last cursor on another gateway")
			return
		}
	}
}

// serve returns when ctx ends or the last subscriber has left.
func (f *feed) serve(ctx context.Context) {
	ticker := time.NewTicker(heartbeatStep)
	defer ticker.Stop()
	f.staleSince = time.Time{}
	for {
		changed, pause := f.flush()
		f.writeQueued()
		if changed == nil {
			return
		}
		if pause >= minFlushPause {
			time.Sleep(pause)
		}
		select {
		case <-changed:
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
	}
}

// flush delivers what the newest snapshot adds. changed is nil if the feed has no subscriber.
func (f *feed) flush() (changed <-chan struct{}, pause time.Duration) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.mu.subscriberCount == 0 {
		return nil, 0
	}
	f.round++
	before, previous := f.mu.at, f.mu.current
	f.mu.current, changed = f.service.observer.takeSnapshot()
	if err := f.advanceLocked(); err != nil {
		f.markAllOverflowedLocked(before)
		f.mu.at = f.newWalk(f.mu.current, nil).getTailPosition()
	}
	f.demoteOverflowedLocked()
	f.eventConnectionCount = len(f.unwritten)
	now := time.Now()
	f.disconnectIfStaleLocked(now)
	f.sendHeartbeatsLocked(now)
	f.demoteOverflowedLocked()
	f.mu.published.Notify()
	if f.mu.current.Final != previous.Final || f.mu.current.Sealed() != previous.Sealed() {
		f.mu.sealed.Notify()
	}
	if f.stream.format != formatPayments && f.mu.at != before {
		pause = min(time.Duration(f.mu.subscriberCount)*flushPausePerReader, maxFlushPause)
	}
	return changed, pause
}

// markAllOverflowedLocked makes all members leave. One that got nothing in this round continues from roundStart, and
// not from its last heartbeat, which may be 30 s older.
func (f *feed) markAllOverflowedLocked(roundStart position) {
	for _, member := range f.mu.members.all {
		if member.listedRound != f.round && !member.isOverflowed {
			member.at = roundStart
		}
	}
	f.mu.overflowed = append(f.mu.overflowed, f.mu.members.all...)
}

// writeQueued writes the frames of the round. Heartbeats go last and apart, so that they delay no event.
func (f *feed) writeQueued() {
	f.service.flusher.flushConnections(f.unwritten[:f.eventConnectionCount])
	f.service.flusher.flushConnections(f.unwritten[f.eventConnectionCount:])
	clear(f.unwritten)
	f.unwritten, f.eventConnectionCount = f.unwritten[:0], 0
}

// queueLocked queues a frame for writeQueued.
func (f *feed) queueLocked(reader *subscriber, payload []byte, isShared bool) {
	// It fails only after the subscription has ended, and remove follows.
	if reader.queuePayload(payload, isShared) == nil && reader.listedRound != f.round {
		reader.listedRound, reader.roundBytes, f.unwritten = f.round, 0, append(f.unwritten, reader.subscription.Conn())
	}
	reader.roundBytes += len(payload)
}

// advanceLocked fails with errNotInMemory if the members must continue through catch-up.
func (f *feed) advanceLocked() error {
	current := f.mu.current
	if len(f.mu.members.all) == 0 || f.mu.at.Block+maxLiveBlocks <= current.Final.Block {
		return errNotInMemory
	}
	getEntries := func(block uint64) ([]*chain.Entry, error) {
		if block <= current.Final.Block && current.GetFinalBlock(block) == nil {
			return nil, errNotInMemory
		}
		return current.GetEntries(block), nil
	}
	var visitor visitor = &sequenceVisitor{encoding: f.encoding, cursors: f.cursors, getEntries: getEntries, emit: f.broadcastLocked}
	if f.stream.format == formatPayments {
		visitor = &paymentVisitor{cursors: f.cursors, filter: &f.mu.members, getEntries: getEntries, emit: f.broadcastLocked}
	}
	walk := f.newWalk(current, getEntries)
	for hasMore := true; hasMore; {
		var err error
		if f.mu.at, hasMore, err = walk.step(f.mu.at, visitor); err != nil {
			return err
		}
	}
	return nil
}

func (f *feed) broadcastLocked(next event) error {
	byteCount := 0
	for reader := range f.mu.members.selectRecipients(next.payment) {
		payload := next.payload
		if next.encodeFor != nil {
			// The shared payload has the transfers of all members. One that leaves, or has ended, gets nothing.
			if f.checkOverflowLocked(reader) || reader.subscription.Context().Err() != nil {
				continue
			}
			payload = next.encodeFor(reader.addresses)
		}
		f.deliverLocked(reader, payload, f.stream.format != formatPayments, next.after)
		byteCount += len(payload)
	}
	f.service.metrics.liveBytes.Add(float64(byteCount))
	// The other members must not wait while the rest of a busy receiver's block is encoded for nobody.
	f.demoteOverflowedLocked()
	return nil
}

// checkOverflowLocked reports whether member must miss the next event, and so leave the feed.
func (f *feed) checkOverflowLocked(member *subscriber) bool {
	switch {
	case member.isOverflowed:
	case member.isWithholding():
		member.isOverflowed = true
		f.mu.overflowed = append(f.mu.overflowed, member)
	case member.hasFullQueue() || f.isBurstLocked(member) || member.isCrowded():
		member.isOverflowed, member.isBusy = true, true
		f.mu.overflowed = append(f.mu.overflowed, member)
	}
	return member.isOverflowed
}

func (f *feed) deliverLocked(member *subscriber, payload []byte, isShared bool, after position) {
	if !f.checkOverflowLocked(member) {
		f.queueLocked(member, payload, isShared)
		member.at = after
	}
}

// isBurstLocked reports whether a payments subscriber got more in this round than its queue may hold. The sockets'
// buffers would take tens of megabytes more before that queue is full, and delay its next preconfirmation.
func (f *feed) isBurstLocked(member *subscriber) bool {
	return f.stream.format == formatPayments && member.listedRound == f.round && member.roundBytes > f.service.limits.LiveQueueBytes
}

func (f *feed) demoteOverflowedLocked() {
	for _, reader := range f.mu.overflowed {
		if f.mu.members.remove(reader) {
			reader.isOverflowed = false
			f.service.metrics.demotions.Inc()
			go reader.catchUp()
		}
	}
	f.mu.overflowed = nil
}

// disconnectIfStaleLocked ends the connections whose subscribers have waited long enough for a fresh source.
// Heartbeats go on until then, so an open connection is never silent.
//
// The wait starts when the feed first finds the source stale. The time for which this process was paused does not
// count: its source is fresh again one round trip later.
func (f *feed) disconnectIfStaleLocked(now time.Time) {
	if f.mu.current.freshness.Provisional {
		f.staleSince = time.Time{}
		return
	}
	if f.staleSince.IsZero() {
		f.staleSince = now
	}
	minTimeout := max(staleTimeout, f.service.backend.Genesis().Scale(staleTimeout))
	for _, group := range f.mu.heartbeats.groups {
		if min(now.Sub(f.staleSince), now.Sub(group.disconnectedAt)) <= max(minTimeout, group.gap) {
			continue
		}
		group.disconnectedAt = now
		for reader := range group.iterateSubscribers() {
			reader.disconnect(reasonStale, staleMessage)
		}
	}
}

func (f *feed) sendHeartbeatsLocked(now time.Time) {
	due := f.mu.heartbeats.takeDueShards(now)
	if len(due) == 0 {
		return
	}
	plain := f.encoding.encodeHeartbeat(f.mu.current, "")
	withCheckpoint := f.encoding.encodeHeartbeat(f.mu.current, f.cursors.formatCursor(f.mu.at))
	for _, shard := range due {
		for reader := range shard {
			switch isWithholding := reader.isWithholding(); {
			case reader.isMember() && !isWithholding:
				f.deliverLocked(reader, withCheckpoint, true, f.mu.at)
			case reader.hasFullQueue():
			case isWithholding:
				f.queueLocked(reader, f.encoding.encodeHeartbeat(f.mu.current.withoutPreconfirmations(), ""), false)
			default:
				f.queueLocked(reader, plain, true)
			}
		}
	}
}

func (f *feed) disconnectAllLocked(reason, message string) {
	for _, group := range f.mu.heartbeats.groups {
		for reader := range group.iterateSubscribers() {
			reader.disconnect(reason, message)
		}
	}
}
