package walletapi

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/lru"
	"github.com/tidwall/gjson"

	"github.com/zamora-pay/zanzibar/internal/api/jsonrpc"
	"github.com/zamora-pay/zanzibar/internal/base/broadcast"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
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
		published, _ := chainview.GetPublishedSeal(a.backend)
		return call.Subscribe(ethNotificationMethod, func(subscription *jsonrpc.Subscription) {
			a.sendHeads(subscription, view, &earlyHeads{published: published}, isProvisional)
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
// abandoned, it starts again after the last block that was final. At /provisional, a producer's own seal does not wait for a view.
func (a *api) sendHeads(subscription *jsonrpc.Subscription, sentView *chainview.View, early *earlyHeads, isProvisional bool) {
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
			if !early.takeSent(entry) && subscription.Notify(a.heads.encodeHeader(entry.Seal())) != nil {
				return
			}
		}
		if published, _ := chainview.GetPublishedSeal(a.backend); isProvisional && early.add(view, published) &&
			subscription.Notify(a.heads.encodeHeader(published.Seal())) != nil {
			return
		}
		// A producer whose seals are ahead of its view is itself a fresh source.
		if isStale.Load() && len(early.sent) == 0 {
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

// earlyHeads records the seals of this producer that one subscription got before a view held them.
type earlyHeads struct {
	// published is the last argument of add.
	published *chain.Entry
	// sent holds at most maxHeadBacklog of those seals, oldest first.
	sent []*chain.Entry
}

// add reports whether the subscription must get published now, because it is new and view lacks it.
func (e *earlyHeads) add(view *chainview.View, published *chain.Entry) bool {
	isNew := published != e.published
	e.published = published
	if published == nil {
		e.sent = nil
	}
	if published == nil || !isNew || published.Block <= view.Final.Block || holdsSeal(view, published) {
		return false
	}
	e.sent = append(e.sent[max(0, len(e.sent)+1-maxHeadBacklog):], published)
	return true
}

// takeSent reports whether the subscription already has seal, the next of the view. Any other seal replaces those that it got early.
func (e *earlyHeads) takeSent(seal *chain.Entry) bool {
	if len(e.sent) == 0 || e.sent[0].Hash != seal.Hash {
		e.sent = nil
		return false
	}
	e.sent = e.sent[1:]
	return true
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
	// changed is notified when the final, the sealed or the published head changes, and when the node becomes stale.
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
	var final, sealed, published *chain.Entry
	for {
		view, viewChanged := f.backend.GetView()
		own, ownChanged := chainview.GetPublishedSeal(f.backend)
		if view.Final != final || view.Sealed() != sealed || own != published {
			final, sealed, published = view.Final, view.Sealed(), own
			f.changed.Notify()
		}
		select {
		case <-viewChanged:
		case <-ownChanged:
		case <-ctx.Done():
			return
		}
	}
}
