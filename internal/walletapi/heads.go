package walletapi

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/lru"
	"github.com/tidwall/gjson"

	"github.com/zamora-pay/zanzibar/internal/broadcast"
	"github.com/zamora-pay/zanzibar/internal/chain"
	"github.com/zamora-pay/zanzibar/internal/chainview"
	"github.com/zamora-pay/zanzibar/internal/jsonrpc"
)

const (
	ethNotificationMethod = "eth_subscription"
	// maxHeadBacklog bounds the headers that a subscription gets after its node has fallen behind.
	maxHeadBacklog = 256
	// staleHeadsTimeout is how long a node is without a fresh source before it closes its newHeads connections. It
	// outlasts any takeover, because stock clients do not all reconnect. It scales with the interval.
	staleHeadsTimeout     = 3 * time.Second
	freshnessPollInterval = 100 * time.Millisecond
	staleHeadsReason      = "stale: this node has no fresh source for newHeads; subscribe on another node"
)

func (a *api) subscribe(call *jsonrpc.Call) ([]byte, error) {
	var kind, filter gjson.Result
	if err := call.ParseParams(1, &kind, &filter); err != nil {
		return nil, err
	}
	switch kind.Str {
	case "newHeads":
		if err := jsonrpc.ValidateOptions("options of newHeads", filter); err != nil {
			return nil, err
		}
		view, isProvisional := a.getHeldView(), call.IsProvisional()
		return call.Subscribe(ethNotificationMethod, func(subscription *jsonrpc.Subscription) {
			a.sendHeads(subscription, view, isProvisional)
		})
	case "logs":
		if err := validateLogFilter(filter); err != nil {
			return nil, err
		}
		// Payments emit no logs, so the subscription is complete without a notification.
		return call.Subscribe(ethNotificationMethod, func(*jsonrpc.Subscription) {})
	}
	return nil, jsonrpc.Errorf(jsonrpc.CodeMethodNotFound, "no %.40q subscription in eth namespace: expected newHeads or logs", kind.Str)
}

// sendHeads sends each header after those of sentView, in order. After a provisional block is
// abandoned, it starts again after the last block that was final.
func (a *api) sendHeads(subscription *jsonrpc.Subscription, sentView *chainview.View, isProvisional bool) {
	isStale := a.heads.addSubscriber()
	defer a.heads.removeSubscriber()
	ctx := subscription.Context()
	for {
		changed := a.heads.changed.GetChannel()
		view := a.getHeldView()
		sent, latest := getLatestSeal(sentView, isProvisional), getLatestSeal(view, isProvisional)
		next := sent.Block + 1
		if sent.Block > sentView.Final.Block && !holdsSeal(view, sent) {
			next = sentView.Final.Block + 1
		}
		for next = max(next, latest.Block-min(latest.Block, maxHeadBacklog)); next <= latest.Block; next++ {
			entry, err := a.loadSeal(ctx, view, next)
			if err != nil {
				subscription.Conn().Close("newHeads: " + err.Error())
				return
			}
			if subscription.Notify(a.heads.encodeHeader(entry.Seal())) != nil {
				return
			}
		}
		if isStale.Load() {
			subscription.Conn().Close(staleHeadsReason)
			return
		}
		sentView = view
		select {
		case <-changed:
		case <-ctx.Done():
			return
		}
	}
}

func holdsSeal(view *chainview.View, seal *chain.Entry) bool {
	held := getHeldSeal(view, seal.Block)
	return held != nil && held.Hash == seal.Hash
}

// headFeed wakes subscriptions once per seal, where the view changes with every batch.
// Its goroutines run while there is a subscriber.
type headFeed struct {
	backend chainview.Backend
	// headers lets all subscriptions queue the same bytes.
	headers *lru.Cache[common.Hash, []byte]
	// changed is notified when the final or the sealed head changes, and when the node becomes stale.
	changed broadcast.Signal

	mutex           sync.Mutex
	subscriberCount int
	stop            context.CancelFunc
	// isStale belongs to the running watchFreshness.
	isStale *atomic.Bool
}

func newHeadFeed(backend chainview.Backend) *headFeed {
	return &headFeed{backend: backend, headers: lru.NewCache[common.Hash, []byte](2 * maxHeadBacklog)}
}

func (f *headFeed) encodeHeader(seal *chain.Seal) []byte {
	encoded, isCached := f.headers.Get(seal.BlockHash)
	if !isCached {
		encoded = append(appendHeaderFields(make([]byte, 0, headerBytes), seal.Header, &seal.BlockHash), '}')
		f.headers.Add(seal.BlockHash, encoded)
	}
	return encoded
}

// addSubscriber returns a flag that is set while the node has had no fresh source for staleHeadsTimeout.
func (f *headFeed) addSubscriber() (isStale *atomic.Bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.subscriberCount++; f.subscriberCount == 1 {
		var ctx context.Context
		ctx, f.stop = context.WithCancel(context.Background())
		f.isStale = new(atomic.Bool)
		go f.watchSeals(ctx)
		go f.watchFreshness(ctx, f.isStale)
	}
	return f.isStale
}

func (f *headFeed) removeSubscriber() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.subscriberCount--; f.subscriberCount == 0 {
		f.stop()
	}
}

// watchFreshness counts polls instead of time, so that a pause of this process alone closes no connection.
// A solo producer is a fresh source: its clients keep waiting for the block that makes their payment final.
func (f *headFeed) watchFreshness(ctx context.Context, isStale *atomic.Bool) {
	maxStalePollCount := int(max(staleHeadsTimeout, f.backend.Genesis().Scale(staleHeadsTimeout)) / freshnessPollInterval)
	ticker := time.NewTicker(freshnessPollInterval)
	defer ticker.Stop()
	for stalePollCount := 0; ; {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
		if stalePollCount++; f.backend.GetFreshness().Provisional {
			stalePollCount = 0
		}
		if isStale.Store(stalePollCount >= maxStalePollCount); stalePollCount == maxStalePollCount {
			f.changed.Notify()
		}
	}
}

func (f *headFeed) watchSeals(ctx context.Context) {
	var final, sealed *chain.Entry
	for {
		view, viewChanged := f.backend.GetView()
		if view.Final != final || view.Sealed() != sealed {
			final, sealed = view.Final, view.Sealed()
			f.changed.Notify()
		}
		select {
		case <-viewChanged:
		case <-ctx.Done():
			return
		}
	}
}
