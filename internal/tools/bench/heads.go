package bench

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/tidwall/gjson"

	"github.com/zamora-pay/zanzibar/internal/base/ctxtime"
	"github.com/zamora-pay/zanzibar/internal/tools/bench/pipeline"
	"github.com/zamora-pay/zanzibar/internal/tools/checker"
)

// headWatcher records the first announcement of each block, by any node on either path.
type headWatcher struct {
	*clock
	cluster *Cluster

	mu struct {
		sync.Mutex
		heads []checker.Head
		// announcers is parallel to heads.
		announcers    []uint8
		indexesByHash map[common.Hash]int
		// finalHeights holds the newest final block that each node has announced.
		finalHeights              []uint64
		sealedHeight, finalHeight uint64
	}
}

func newHeadWatcher(r *run) *headWatcher {
	w := &headWatcher{clock: &r.clock, cluster: r.cluster}
	w.mu.indexesByHash = map[common.Hash]int{}
	w.mu.finalHeights = make([]uint64, len(r.cluster.Nodes))
	return w
}

// watchNode follows newHeads on one path of one node until ctx ends.
func (w *headWatcher) watchNode(ctx context.Context, node uint8, path string) {
	heads := subscriptions{url: w.cluster.Nodes[node].WebSocketURL + path, method: "eth_subscribe", params: [][]any{{"newHeads"}}}
	heads.handleEvent = func(_ int, header gjson.Result) {
		if number, hasNumber := pipeline.GetQuantity(header.Get("number")); hasNumber {
			w.recordHead(node, number, common.HexToHash(header.Get("hash").Str), path == "")
		}
	}
	for isRunning := true; isRunning; isRunning = ctxtime.Sleep(ctx, pipeline.ReconnectDelay) == nil {
		_ = heads.follow(ctx)
	}
}

func (w *headWatcher) recordHead(node uint8, number uint64, hash common.Hash, isFinal bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	index, isKnown := w.mu.indexesByHash[hash]
	if !isKnown {
		index = len(w.mu.heads)
		w.mu.indexesByHash[hash] = index
		w.mu.heads = append(w.mu.heads, checker.Head{Number: number, Hash: hash, SeenAt: w.getTime()})
		w.mu.announcers = append(w.mu.announcers, node)
	}
	w.mu.sealedHeight = max(w.mu.sealedHeight, number)
	if isFinal {
		w.mu.heads[index].IsFinal = true
		w.mu.finalHeights[node], w.mu.finalHeight = number, max(w.mu.finalHeight, number)
	}
}

func (w *headWatcher) getHeights() (sealedHeight, finalHeight uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.mu.sealedHeight, w.mu.finalHeight
}

// getHead returns the head with that index in order of sighting, and the node that announced it,
// if it was seen at least minimumAge ago.
func (w *headWatcher) getHead(index int, minimumAge time.Duration) (head checker.Head, announcer uint8, exists bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if index >= len(w.mu.heads) || w.getTime()-w.mu.heads[index].SeenAt < minimumAge {
		return head, 0, false
	}
	return w.mu.heads[index], w.mu.announcers[index], true
}

// pickCurrentNode returns a random node that has announced the newest final block. It prefers
// gateways, to keep the auditing load off the producers.
func (w *headWatcher) pickCurrentNode() uint8 {
	w.mu.Lock()
	defer w.mu.Unlock()
	var picked uint8
	for _, index := range rand.Perm(len(w.mu.finalHeights)) {
		if node := &w.cluster.Nodes[index]; node.RPCURL != "" && w.mu.finalHeights[index] == w.mu.finalHeight {
			if picked = uint8(index); node.Role == checker.RoleGateway {
				break
			}
		}
	}
	return picked
}
