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
	// maxHeadBacklog bounds the headers that a subscription gets after its node has fallen behind. With more, it is closed.
	maxHeadBacklog = 256
	// staleHeadsTimeout is how long a node is without a fresh source before it closes its newHeads connections. It
	// outlasts any takeover, because stock clients do not all reconnect. It scales with the interval.
	staleHeadsTimeout     = 3 * time.Second
	freshnessPollInterval = 100 * time.Millisecond
	staleHeadsReason      = "stale: this node has no fresh source for newHeads or logs; subscribe on another node"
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
		return call.Subscribe(ethNotificationMethod, a.newHeadStream(call.IsProvisional()).run)
	case "logs":
		parsed, err := parseLogFilter(call, filter)
		if err != nil {
			return nil, err
		}
		stream, err := a.newLogStream(parsed)
		if err != nil {
			return nil, err
		}
		return call.Subscribe(ethNotificationMethod, stream.run)
	}
	return nil, jsonrpc.Errorf(jsonrpc.CodeMethodNotFound, "no %.40q subscription in eth namespace: expected newHeads or logs", kind.Str)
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
