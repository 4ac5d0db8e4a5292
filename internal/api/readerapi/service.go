// Package readerapi serves the sequence and payments subscriptions of a gateway.
//
// A stream is a function of a position and the chain: see walk. Readers that are up to date share
// one position, in a feed, which encodes each event once and never blocks. Every other reader walks
// on its own goroutine, within a shared byte budget, until its position equals that of the feed.
// A reader whose backlog fills leaves the feed at the position of its last event. So no path skips
// or repeats an event, and memory does not depend on how far a reader is behind.
package readerapi

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/zamora-pay/zanzibar/internal/api/access"
	"github.com/zamora-pay/zanzibar/internal/api/jsonrpc"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
)

// observeInterval is how often a gateway without subscribers looks for abandoned entries. A
// takeover leaves them in the view for longer than this.
const observeInterval = 50 * time.Millisecond

// Options configures a Service. Metrics go to the server's registry.
type Options struct {
	// Limits must pass Validate, or be zero for DefaultLimits.
	Limits Limits
}

// Service is the reader API of one gateway.
type Service struct {
	backend  chainview.Backend
	limits   Limits
	observer *observer
	history  *history
	metrics  *metrics
	// Live feeds have their own slots, so that they do not queue behind a herd.
	flusher, catchUpFlusher *flusher
	feeds                   map[stream]*feed
	// addresses bounds the sum of the filters of all payments subscriptions.
	addresses *jsonrpc.Budget
	windows   *windows
	// largeOptionsQueue limits the parsing of large filters to one core. One takes too long for a compute slot, which wallets share.
	largeOptionsQueue sync.Mutex
}

// Register adds zanzibar_subscribe and zanzibar_unsubscribe to server. Events flow while Run runs.
func Register(server *jsonrpc.Server, backend chainview.Backend, options Options) *Service {
	if options.Limits == (Limits{}) {
		options.Limits = DefaultLimits()
	}
	service := &Service{
		backend: backend, limits: options.Limits, observer: newObserver(backend),
		metrics: newMetrics(server.Registerer()), flusher: newFlusher(), catchUpFlusher: newFlusher(), feeds: map[stream]*feed{},
		addresses: server.NewClientBudget("max_addresses", options.Limits.MaxAddresses),
		windows:   newWindows(options.Limits),
	}
	service.history = newHistory(backend, options.Limits, service.metrics)
	for _, format := range []format{formatSequenceJSON, formatSequenceProtobuf, formatPayments} {
		for _, isProvisional := range []bool{false, true} {
			key := stream{format: format, isProvisional: isProvisional}
			service.feeds[key] = newFeed(service, key)
		}
	}
	server.Handle("zanzibar_subscribe", access.RuleOperator, service.subscribe)
	server.SetParamRule("zanzibar_subscribe", 0, "sequence", access.RuleOperator)
	server.SetParamRule("zanzibar_subscribe", 0, "payments", access.RuleAddress)
	server.HandleInline("zanzibar_unsubscribe", access.RulePublic, jsonrpc.Unsubscribe)
	return service
}

// Run delivers events until ctx ends, and then closes the connections of all subscribers.
func (s *Service) Run(ctx context.Context) {
	var feeds sync.WaitGroup
	defer feeds.Wait()
	for _, feed := range s.feeds {
		feeds.Go(func() { feed.run(ctx) })
	}
	ticker := time.NewTicker(s.backend.Genesis().Scale(observeInterval))
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case now := <-ticker.C:
			s.observer.takeSnapshot()
			s.history.releaseIfIdle(now)
		}
	}
}

func (s *Service) subscribe(call *jsonrpc.Call) ([]byte, error) {
	request, err := s.parseRequest(call)
	if err != nil {
		return nil, err
	}
	if err := call.AuthorizeAll(slices.Collect(maps.Keys(request.addresses))...); err != nil {
		return nil, err
	}
	feed := s.feeds[request.stream]
	releaseAddresses, err := call.Acquire(s.addresses, len(request.addresses)+len(request.openPayments))
	if err != nil {
		return nil, err
	}
	start, anchor, err := s.findStart(call.Context(), feed, request)
	if err != nil {
		releaseAddresses()
		return nil, err
	}
	id, err := call.Subscribe("zanzibar_subscription", func(subscription *jsonrpc.Subscription) {
		reader := newSubscriber(feed, subscription, request, start, anchor)
		if request.isFromTail() {
			// The first checkpoint lets a reader resume before it has seen any event.
			current, _ := s.observer.takeSnapshot()
			if reader.isWithholding() {
				current = current.withoutPreconfirmations()
			}
			_ = subscription.Notify(feed.encoding.encodeHeartbeat(current, feed.cursors.formatCursor(start)))
		}
		feed.add(reader)
		context.AfterFunc(subscription.Context(), func() {
			feed.remove(reader)
			releaseAddresses()
		})
		reader.catchUp()
	})
	if err != nil {
		releaseAddresses()
	}
	return id, err
}

// findStart returns the first position of a subscription, or the reason why it cannot be served.
func (s *Service) findStart(ctx context.Context, feed *feed, request *request) (start position, anchor anchorState, err error) {
	switch {
	case request.cursor != nil:
		if start, err = feed.cursors.parseCursor(*request.cursor); err != nil {
			return start, anchor, jsonrpc.Errorf(jsonrpc.CodeInvalidParams, "%v", err)
		}
		// Without an anchor, a current cursor continues a stream from fromBlock that has received nothing as final.
		if start.Anchor != (entryID{}) || isAnchorlessCursor(*request.cursor) {
			anchor = anchorUnchecked
		}
	case request.fromBlock != nil:
		start.Block = *request.fromBlock
	}
	if _, err := s.backend.WaitForView(ctx, chainview.Consistency{Provisional: true}); err != nil {
		return start, anchor, jsonrpc.Errorf(jsonrpc.CodeUnavailable, "%v", err)
	}
	current, _ := s.observer.takeSnapshot()
	if request.isFromTail() {
		return feed.newWalk(current, nil).getTailPosition(), anchorChecked, nil
	}
	// Block 0 comes from the genesis, so block 1 is the oldest that can be missing.
	oldest := max(start.Block, 1)
	if oldest <= current.Final.Block && current.GetFinalBlock(oldest) == nil {
		_, err = s.backend.GetFinalSeal(ctx, oldest)
	}
	if err == nil {
		anchor, err = s.checkAnchor(ctx, current, &start, anchor)
	}
	switch {
	case errors.Is(err, chainview.ErrChainReplaced):
		err = jsonrpc.Errorf(jsonrpc.CodeNotFound, "%v", err)
	case errors.Is(err, chainview.ErrPruned):
		err = jsonrpc.Errorf(jsonrpc.CodeNotFound, "cursor expired: block %d is no longer retained", oldest)
	case err != nil:
		err = jsonrpc.Errorf(jsonrpc.CodeUnavailable, "read block %d: %v", oldest, err)
	}
	return start, anchor, err
}
