package readerapi

import (
	"maps"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/api/jsonrpc"
	"github.com/zamora-pay/zanzibar/proto/readerpb"
)

// subscriber is one subscription.
type subscriber struct {
	feed         *feed
	subscription *jsonrpc.Subscription
	// addresses is nil in a sequence subscription.
	addresses addressSet
	// heartbeatGap is the key of its heartbeatGroup.
	heartbeatGap time.Duration

	// at is a position from which the stream continues with no gap or repeat. The feed owns it while
	// the subscriber is a member, and the goroutine of catchUp otherwise.
	at position
	// isBusy is set from the time that its own events filled its queue until it joins the feed again. It has the owner of at.
	isBusy bool
	// anchor and nextSliceAt, the earliest time of the next slice of final events, belong to the goroutine of catchUp.
	anchor      anchorState
	nextSliceAt time.Time
	// cachedEventEnd is the position after the last event from the cache of final blocks. It has the same owner.
	cachedEventEnd position
	// openPayments holds those of the request whose void may still be due. It has the same owner.
	openPayments []openPayment

	// The feed's mutex guards these.
	memberIndex  int
	isOverflowed bool
	// needsCheckpoint is set until a resumed subscriber with a long heartbeat gap first joins the feed.
	// Its connection may end before its first scheduled heartbeat, and its cursor would then never advance.
	needsCheckpoint bool
	// unindexed lists the addresses for which members.byAddress lacks the subscriber.
	unindexed []common.Address
	// listedRound is the feed's round in which the connection was last listed for a write, and roundBytes counts that round's payloads.
	listedRound uint64
	roundBytes  int
}

func newSubscriber(
	feed *feed, subscription *jsonrpc.Subscription, request *request, start position, anchor anchorState,
) *subscriber {
	reader := &subscriber{
		feed: feed, subscription: subscription, addresses: request.addresses, at: start, anchor: anchor,
		heartbeatGap: roundHeartbeatGap(request.heartbeatGap), memberIndex: notMember, openPayments: request.openPayments,
		needsCheckpoint: request.heartbeatGap > minHeartbeatGap && !request.isFromTail(),
	}
	reader.unindexed = slices.Collect(maps.Keys(request.addresses))
	if feed.stream.format == formatSequenceProtobuf {
		// Concatenated protobuf messages merge, so the subscription field completes a shared payload.
		subscription.UseBinaryMessages(mustMarshal(&readerpb.Event{Subscription: subscription.ID()}))
	}
	return reader
}

func (s *subscriber) isMember() bool { return s.memberIndex != notMember }

func (s *subscriber) hasFullQueue() bool {
	return s.subscription.Conn().QueuedBytes() > s.feed.service.limits.LiveQueueBytes
}

func (s *subscriber) disconnect(reason, message string) {
	if conn := s.subscription.Conn(); conn.Context().Err() == nil {
		s.feed.service.metrics.disconnects.WithLabelValues(reason).Inc()
		conn.Close(message)
	}
}

// isWithholding reports whether the subscriber is a light gateway without the log. It then gets the events of a
// snapshot that is not preconfirming, so it cannot be a member of the feed.
func (s *subscriber) isWithholding() bool { return s.subscription.Conn().WithholdsPreconfirmations() }

// queuePayload takes isShared for a payload whose memory does not grow with the number of its readers.
func (s *subscriber) queuePayload(payload []byte, isShared bool) error {
	if isShared {
		return s.subscription.QueueShared(payload)
	}
	return s.subscription.Queue(payload)
}

// isCrowded reports whether the subscriber's own events must wait in a catch-up, because the node has too many unsent.
func (s *subscriber) isCrowded() bool {
	return s.feed.stream.format == formatPayments && s.subscription.Conn().IsCrowded()
}
