package bench

import (
	"context"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/common"
	"github.com/valyala/fastjson"

	"github.com/zamora-pay/zanzibar/internal/bench/pipeline"
	"github.com/zamora-pay/zanzibar/internal/checker"
)

// merchant follows the payments stream of some addresses.
type merchant struct {
	*clock
	addresses []common.Address
	position  streamCursor
	record    checker.Merchant
	// finalHeight is a height through which all events were received. Other goroutines may read it.
	finalHeight atomic.Uint64
}

// followPayments reads until ctx ends. After each lost connection it resumes on the next of urls.
func (m *merchant) followPayments(ctx context.Context, urls []string) {
	stream := subscription{method: "zanzibar_subscribe", timeout: streamTimeout, handleEvent: m.handleEvent}
	for attempt := 0; attempt == 0 || sleepBeforeReconnect(ctx); attempt++ {
		options := m.position.buildOptions()
		options["addresses"] = m.addresses
		stream.url, stream.params = urls[attempt%len(urls)], []any{"payments", options}
		_ = stream.follow(ctx)
	}
}

func (m *merchant) handleEvent(event *fastjson.Value) {
	if slot, isPayment := parseSlot(event); isPayment {
		m.record.Events = append(m.record.Events, checker.MerchantEvent{
			ReceivedAt: m.getTime(), Slot: slot,
			Hash: common.HexToHash(string(event.GetStringBytes("hash"))), Status: string(event.GetStringBytes("status")),
		})
	}
	m.position.advance(event.GetStringBytes("cursor"))
	// A heartbeat has a checkpoint only when the subscription has caught up.
	if checkpoint := event.GetStringBytes("checkpoint"); len(checkpoint) > 0 {
		height, _ := pipeline.GetQuantity(event, "finalHeight")
		m.finalHeight.Store(height)
		m.position.advance(checkpoint)
	}
}
