package bench

import (
	"context"
	"slices"
	"sync/atomic"
	"unique"

	"github.com/ethereum/go-ethereum/common"
	"github.com/valyala/fastjson"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/tools/bench/pipeline"
	"github.com/zamora-pay/zanzibar/internal/tools/checker"
)

// merchant follows the payments stream of some addresses, over one connection.
type merchant struct {
	*clock
	filters []addressFilter
	record  checker.Merchant
	// hasResumed is set after the first connection with events, whose gateway knows every payment that it served.
	hasResumed bool
	// lastError ended the last connection that had a subscription.
	lastError error
}

// addressFilter is one subscription of a merchant.
type addressFilter struct {
	addresses []common.Address
	position  streamCursor
	// finalHeight is a height through which all events were received. Other goroutines may read it.
	finalHeight atomic.Uint64
}

// newMerchant splits addresses over subscriptionCount subscriptions, or fewer if there are fewer addresses.
func newMerchant(clock *clock, addresses []common.Address, subscriptionCount int, firstBlock uint64) *merchant {
	m := &merchant{clock: clock, filters: make([]addressFilter, min(subscriptionCount, len(addresses)))}
	for index, address := range addresses {
		filter := &m.filters[index%len(m.filters)]
		filter.addresses, filter.position.fromBlock = append(filter.addresses, address), firstBlock
	}
	return m
}

// followPayments reads until ctx ends. After each lost connection it resumes on the next of urls.
func (m *merchant) followPayments(ctx context.Context, urls []string, token string) {
	stream := subscriptions{method: "zanzibar_subscribe", timeout: streamTimeout, handleEvent: m.handleEvent}
	stream.token = token
	for attempt := 0; attempt == 0 || sleepBeforeReconnect(ctx); attempt++ {
		stream.url, stream.params = urls[attempt%len(urls)], nil
		for index := range m.filters {
			options := m.filters[index].position.buildOptions()
			options["addresses"] = m.filters[index].addresses
			stream.params = append(stream.params, []any{"payments", options})
		}
		if err := stream.follow(ctx); ctx.Err() == nil && len(stream.indexes) > 0 {
			m.record.ReconnectCount++
			m.lastError, stream.indexes = err, nil
		}
		m.hasResumed = len(m.record.Events) > 0
	}
}

// hasReceived reports whether every subscription has received its events through height.
func (m *merchant) hasReceived(height uint64) bool {
	for index := range m.filters {
		if m.filters[index].finalHeight.Load() < height {
			return false
		}
	}
	return true
}

func (m *merchant) handleEvent(index int, event *fastjson.Value) {
	filter := &m.filters[index]
	// A payment between two subscriptions of one merchant has an event in each. That of the receiver is recorded.
	if slot, isPayment := parseSlot(event); isPayment && (len(m.filters) == 1 || filter.containsReceiver(event)) {
		received := checker.MerchantEvent{ReceivedAt: m.getTime(), Slot: slot, Status: unique.Make(pipeline.GetText(event, "status")).Value()}
		// The checker reports an event with a wrong hash.
		_ = decodeHash(&received.Hash, event.Get("hash"))
		m.record.Events = append(m.record.Events, received)
	}
	if m.hasResumed && pipeline.GetText(event, "type") == checker.StatusVoid {
		block, _ := pipeline.GetQuantity(event.Get("blockNumber"))
		firstIndex, _ := pipeline.GetQuantity(event.Get("firstIndex"))
		m.record.Events = append(m.record.Events, checker.MerchantEvent{
			ReceivedAt: m.getTime(), Slot: chain.Slot{Block: block, Index: uint32(firstIndex)}, Status: checker.StatusVoid,
		})
	}
	filter.position.advance(event.GetStringBytes("cursor"))
	// A heartbeat has a checkpoint only when the subscription has caught up.
	if checkpoint := event.GetStringBytes("checkpoint"); len(checkpoint) > 0 {
		height, _ := pipeline.GetQuantity(event.Get("finalHeight"))
		filter.finalHeight.Store(height)
		filter.position.advance(checkpoint)
	}
}

func (f *addressFilter) containsReceiver(event *fastjson.Value) bool {
	return slices.Contains(f.addresses, common.HexToAddress(pipeline.GetText(event, "to")))
}
