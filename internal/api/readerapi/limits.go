package readerapi

import (
	"fmt"
	"reflect"
)

// Limits bounds the memory and the work that readers can cause on one gateway. The numbers of
// connections and of subscriptions are bounded by jsonrpc.Limits.
type Limits struct {
	// MaxSubscriptionAddresses bounds the filter of one payments subscription.
	MaxSubscriptionAddresses int `toml:"max_subscription_addresses"`
	// MaxAddresses bounds the sum of the filters of all payments subscriptions.
	MaxAddresses int `toml:"max_addresses"`
	// LiveQueueBytes is the backlog of a connection at which its subscriptions leave the live feed
	// and catch up at the reader's own rate.
	LiveQueueBytes int `toml:"live_queue_bytes"`
	// StallTimeoutSeconds is how long a reader may take to drain its backlog before it is disconnected.
	StallTimeoutSeconds int `toml:"stall_timeout_seconds"`
	// CatchUpBytesPerSecond is shared by all readers that are behind.
	CatchUpBytesPerSecond int `toml:"catch_up_bytes_per_second"`
	// CatchUpCacheBytes bounds the final blocks that are kept, ready to send, for readers that are behind.
	// Their large windows take at most as much again.
	CatchUpCacheBytes int `toml:"catch_up_cache_bytes"`
}

// DefaultLimits returns limits that are well above real use.
func DefaultLimits() Limits {
	return Limits{
		MaxSubscriptionAddresses: 100_000, MaxAddresses: 1_200_000,
		LiveQueueBytes: 2 << 20, StallTimeoutSeconds: 15,
		CatchUpBytesPerSecond: 2_000_000_000, CatchUpCacheBytes: 128 << 20,
	}
}

// Validate returns an error that names the first limit that is not positive.
func (l Limits) Validate() error {
	for field, value := range reflect.ValueOf(l).Fields() {
		if value.Int() <= 0 {
			return fmt.Errorf("reader limit %s is %d, expected a positive number", field.Tag.Get("toml"), value.Int())
		}
	}
	return nil
}
