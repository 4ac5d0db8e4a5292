package readerapi

import (
	"slices"
	"sync"

	"github.com/zamora-pay/zanzibar/internal/base/bytecache"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
)

// maxDisplacedBytes bounds the entries that are kept after they left the view.
const maxDisplacedBytes = 32 << 20

// snapshot is a view with the freshness that held just before it was read.
type snapshot struct {
	*chainview.View
	freshness chainview.Freshness
}

// withoutPreconfirmations returns the snapshot of a gateway with the same view that cannot reach the log.
func (s snapshot) withoutPreconfirmations() snapshot {
	s.freshness.Preconfirming = false
	return s
}

// getPreconfirmedLength returns the number of tail entries that may be served as preconfirmed.
func (s snapshot) getPreconfirmedLength() int {
	if !s.freshness.Preconfirming {
		return 0
	}
	return s.PreconfirmedLength
}

// getProvisionalLength returns the number of tail entries that may be served at /provisional.
func (s snapshot) getProvisionalLength() int {
	if !s.freshness.Provisional {
		return 0
	}
	return s.SealedLength
}

// observer reads the backend's views in order, and keeps the tail entries that a newer view no
// longer holds. They give the exact position of a void, and the payments that it cancels.
type observer struct {
	backend   chainview.Backend
	displaced *bytecache.Cache[entryID, *chain.Entry]

	mutex    sync.Mutex
	previous *chainview.View
}

func newObserver(backend chainview.Backend) *observer {
	return &observer{backend: backend, displaced: bytecache.New[entryID, *chain.Entry](maxDisplacedBytes)}
}

// takeSnapshot returns the newest snapshot, and a channel that is closed when a newer view exists.
func (o *observer) takeSnapshot() (snapshot, <-chan struct{}) {
	freshness := o.backend.GetFreshness()
	o.mutex.Lock()
	defer o.mutex.Unlock()
	view, changed := o.backend.GetView()
	if o.previous != nil && o.previous != view {
		tail := o.previous.Tail
		for index := len(tail) - 1; index >= 0 && !holdsEntry(view, tail[index]); index-- {
			o.addDisplaced(tail[index])
		}
		if !slices.Equal(view.Unapplied, o.previous.Unapplied) {
			for _, entry := range view.Unapplied {
				o.addDisplaced(entry)
			}
		}
	}
	o.previous = view
	return snapshot{View: view, freshness: freshness}, changed
}

func (o *observer) addDisplaced(entry *chain.Entry) {
	o.displaced.Add(getEntryID(entry.Hash), entry, entry.EstimateMemory())
}

func holdsEntry(view *chainview.View, entry *chain.Entry) bool {
	entries := view.GetEntries(entry.Block)
	return int(entry.Offset) < len(entries) && entries[entry.Offset].Hash == entry.Hash
}
