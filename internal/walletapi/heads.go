package walletapi

import (
	"context"
	"sync"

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
)

func (a *api) subscribe(call *jsonrpc.Call) ([]byte, error) {
	var kind, filter gjson.Result
	if err := call.ParseParams(1, &kind, &filter); err != nil {
		return nil, err
	}
	switch kind.Str {
	case "newHeads":
		view, isProvisional := a.getHeldView(), call.IsProvisional()
		return call.Subscribe(ethNotificationMethod, func(subscription *jsonrpc.Subscription) {
			a.sendHeads(subscription, view, isProvisional)
		})
	case "logs":
		// Payments emit no logs, so the subscription is complete without a notification.
		return call.Subscribe(ethNotificationMethod, func(*jsonrpc.Subscription) {})
	}
	return nil, jsonrpc.Errorf(jsonrpc.CodeMethodNotFound, "no %.40q subscription in eth namespace: expected newHeads or logs", kind.Str)
}

// sendHeads sends each header after those of sentView, in order. After a provisional block is
// abandoned, it starts again after the last block that was final.
func (a *api) sendHeads(subscription *jsonrpc.Subscription, sentView *chainview.View, isProvisional bool) {
	defer a.heads.addSubscriber()()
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
// Its goroutine runs while there is a subscriber.
type headFeed struct {
	backend chainview.Backend
	// headers lets all subscriptions queue the same bytes.
	headers *lru.Cache[common.Hash, []byte]
	// changed is notified when the final or the sealed head changes.
	changed broadcast.Signal

	mutex           sync.Mutex
	subscriberCount int
	stop            context.CancelFunc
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

// addSubscriber returns the function that removes the subscriber.
func (f *headFeed) addSubscriber() func() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.subscriberCount++; f.subscriberCount == 1 {
		var ctx context.Context
		ctx, f.stop = context.WithCancel(context.Background())
		go f.watchSeals(ctx)
	}
	return func() {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		if f.subscriberCount--; f.subscriberCount == 0 {
			f.stop()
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
