package bench

import (
	"math/rand/v2"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"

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

func (w *headWatcher) recordHead(node uint8, head checker.Head) {
	w.mu.Lock()
	defer w.mu.Unlock()
	index, isKnown := w.mu.indexesByHash[head.Hash]
	if !isKnown {
		index = len(w.mu.heads)
		w.mu.indexesByHash[head.Hash] = index
		w.mu.heads = append(w.mu.heads, head)
		w.mu.announcers = append(w.mu.announcers, node)
	}
	w.mu.sealedHeight = max(w.mu.sealedHeight, head.Number)
	if head.IsFinal {
		w.mu.heads[index].IsFinal = true
		w.mu.finalHeights[node] = head.Number
		w.mu.finalHeight = max(w.mu.finalHeight, head.Number)
	}
}

// recordFetchedBlock records a final block that this process has just fetched from node.
func (w *headWatcher) recordFetchedBlock(node uint8, block checker.Block) {
	w.recordHead(node, checker.Head{Number: block.Number, Hash: block.Hash, SeenAt: w.getTime(), IsFinal: true})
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
