// Package lookupguard keeps lookups of payments by hash away from the producers, whose capacity for them is
// small and does not grow with the number of gateways. See journal/reader-scale.md.
//
// A payment that has left the gateway's window is still in the replica's cache for some minutes, and in a
// filter for much longer. The filter tells a hash that was never final from an old one, so polls of
// unknown hashes take no capacity from reads of old receipts. What must go to a producer takes turns by connection.
package lookupguard

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
)

const (
	// followPeriod is well below the time for which the window holds a block. It scales with the interval.
	followPeriod = 100 * time.Millisecond
	// maxBackfillBlockCount bounds the blocks that are fetched to complete the filter of a young chain.
	maxBackfillBlockCount = 64
)

// Source is the part of chainview.Backend that a Guard follows.
type Source interface {
	Genesis() *chain.Genesis
	GetView() (*chainview.View, <-chan struct{})
	GetFinalBlock(ctx context.Context, number uint64) (*chain.Block, error)
}

// Guard is safe for concurrent use. Until Follow runs it knows no payment.
type Guard struct {
	queue *Queue
	// isPrivate is set if lookups may have a chainview.IntentScope with senders.
	isPrivate bool

	mu struct {
		sync.RWMutex
		filter hashFilter
		// height is the newest block that was added. hasGap is set if an older one was not.
		height uint64
		hasGap bool
	}
}

// MinBytes is the least size of a guard, because it evicts a whole generation at a time.
const MinBytes = 2 * generationBytes

// New returns an empty guard, which allocates up to about maxBytes as payments arrive. maxBytes is at least MinBytes.
func New(maxBytes int) *Guard { return NewForAccess(maxBytes, false) }

// NewForAccess is New for a node that may be private.
func NewForAccess(maxBytes int, isPrivate bool) *Guard {
	guard := &Guard{queue: NewQueue("history lookups", lookupSlotCount, laneSlotCount), isPrivate: isPrivate}
	guard.mu.filter = newHashFilter(maxBytes / generationBytes)
	return guard
}

// Follow adds the final blocks of source until ctx ends.
func (g *Guard) Follow(ctx context.Context, source Source) {
	ticker := time.NewTicker(source.Genesis().Scale(followPeriod))
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			g.addNewBlocks(ctx, source)
		case <-ctx.Done():
			return
		}
	}
}

// addNewBlocks is the only writer, so it reads without the lock.
func (g *Guard) addNewBlocks(ctx context.Context, source Source) {
	view, _ := source.GetView()
	if unindexedHeight := view.Final.Block - uint64(len(view.Blocks)); unindexedHeight <= maxBackfillBlockCount {
		for g.mu.height < unindexedHeight {
			block, err := source.GetFinalBlock(ctx, g.mu.height+1)
			if err != nil {
				break
			}
			g.addBlock(block)
		}
	}
	for _, block := range view.Blocks {
		if block.Number() > g.mu.height {
			g.addBlock(block)
		}
	}
}

func (g *Guard) addBlock(block *chain.Block) {
	for _, entry := range block.Entries {
		intentIDs, rows := entry.Records().ListIntents()
		g.mu.Lock()
		g.mu.filter.addPrefixes(entry.Records().HashPrefixes())
		for index := range intentIDs {
			g.mu.filter.add(getIntentPrefix(&intentIDs[index], new(common.Address)))
			if g.isPrivate {
				sender, _ := entry.Records().GetParties(rows[index])
				g.mu.filter.add(getIntentPrefix(&intentIDs[index], sender))
			}
		}
		g.mu.Unlock()
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.mu.hasGap = g.mu.hasGap || block.Number() != g.mu.height+1
	g.mu.height = block.Number()
}

// Presence is what the filter knows about a hash.
type Presence uint8

// The presences.
const (
	// Absent is certain: no block up to the height holds the payment.
	Absent Presence = iota
	// Unlikely means that only a block that the filter does not cover can hold it.
	Unlikely
	// Likely means that a covered block holds it, or that the filter errs.
	Likely
)

// GetPresence tells whether a final block up to the height through holds the payment with hash.
func (g *Guard) GetPresence(hash common.Hash, through uint64) Presence {
	return g.GetPresenceInScope(hash, through, chainview.IntentScope{})
}

// GetPresenceInScope is GetPresence for a lookup that finds only the intent IDs of scope.
func (g *Guard) GetPresenceInScope(hash common.Hash, through uint64, scope chainview.IntentScope) Presence {
	senders := scope.Senders
	if !scope.IsRestricted {
		senders = []common.Address{{}}
	}
	g.mu.RLock()
	defer g.mu.RUnlock()
	mayBeIntent := func(sender common.Address) bool {
		// A token for the zero address must not get the key of all senders.
		isAllowed := sender != common.Address{} || !scope.IsRestricted
		return isAllowed && g.mu.filter.mayContainPrefix(getIntentPrefix(&hash, &sender))
	}
	switch {
	case g.mu.filter.mayContain(&hash) || slices.ContainsFunc(senders, mayBeIntent):
		return Likely
	case g.mu.hasGap || g.mu.filter.hasEvicted || g.mu.height < through:
		return Unlikely
	}
	return Absent
}

// WaitForTurn admits one lookup at a producer. The caller must call release after it. It fails with
// chainview.ErrUnavailable if the connection's lookups exceed their share for long.
func (g *Guard) WaitForTurn(ctx context.Context, connectionID uint64, presence Presence) (release func(), err error) {
	return g.queue.acquire(ctx, laneKey{connectionID: connectionID, isUnlikely: presence == Unlikely}, queueTimeout)
}
