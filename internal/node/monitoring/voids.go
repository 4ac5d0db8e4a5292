package monitoring

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
)

const (
	// maxVoidRangeCount bounds the ranges of void marks that a node keeps.
	maxVoidRangeCount = 256
	// maxVoidBlockCount bounds the final blocks of one read. A node has the marks of that many in memory.
	maxVoidBlockCount = 10_000
	// voidPeriod is the least time between two reads of the marks, and voidTimeout bounds one.
	voidPeriod  = 50 * time.Millisecond
	voidTimeout = time.Second
)

// Void is a range of consecutive blocks with void marks. The mark of Block has the index FirstIndex, and each
// later mark up to LastBlock has the index 0. A producer that seals alone for any time adds one range.
type Void struct {
	Block      uint64 `json:"block"`
	FirstIndex uint32 `json:"firstIndex"`
	LastBlock  uint64 `json:"lastBlock"`
	IsFinal    bool   `json:"isFinal"`
}

func (v Void) contains(mark chain.VoidMark) bool {
	return mark.Block == v.Block && mark.Index == v.FirstIndex || mark.Block > v.Block && mark.Block <= v.LastBlock && mark.Index == 0
}

func (v Void) isContinuedBy(mark chain.VoidMark) bool {
	return mark.Block == v.LastBlock+1 && mark.Index == 0
}

// appendVoid adds void to voids, or extends their last range in place. void must not start before that range.
func appendVoid(voids []Void, void Void) []Void {
	if len(voids) > 0 {
		last := &voids[len(voids)-1]
		isAdjacent := last.isContinuedBy(chain.VoidMark{Block: void.Block, Index: void.FirstIndex})
		if last.IsFinal == void.IsFinal && (isAdjacent || last.contains(chain.VoidMark{Block: void.Block, Index: void.FirstIndex})) {
			last.LastBlock = max(last.LastBlock, void.LastBlock)
			return voids
		}
	}
	return append(voids, void)
}

// MergeVoids returns the union of the ranges of several nodes, newest first. It drops the provisional marks up to
// finalHeight, because those blocks are final: with their marks, or replaced.
func MergeVoids(voids []Void, finalHeight uint64) []Void {
	var current, merged []Void
	for _, void := range voids {
		if !void.IsFinal && void.Block <= finalHeight {
			void.Block, void.FirstIndex = finalHeight+1, 0
		}
		if void.Block <= void.LastBlock {
			current = append(current, void)
		}
	}
	slices.SortFunc(current, func(first, second Void) int {
		return cmp.Or(cmp.Compare(first.Block, second.Block), cmp.Compare(first.FirstIndex, second.FirstIndex))
	})
	for _, void := range current {
		merged = appendVoid(merged, void)
	}
	slices.Reverse(merged)
	return merged
}

// voidReader is the part of chainview.Backend that reads void marks.
type voidReader interface {
	GetVoids(ctx context.Context, view *chainview.View, fromBlock, toBlock uint64) ([]chainview.Void, error)
}

// voidObserver records the void marks that appear in a node's view. One goroutine calls observe.
type voidObserver struct {
	logger *slog.Logger
	// finalHeight and sealHash describe the last view whose marks were read. sealHash is zero before the first.
	finalHeight uint64
	sealHash    [32]byte
	mu          struct {
		sync.Mutex
		// voids is replaced and never modified.
		voids     []Void
		markCount uint64
	}
}

// observe replaces the marks above the last observed final height with those of view. It reads them from source,
// because a long solo run becomes final at once, and the view's window may then lack its first blocks.
func (o *voidObserver) observe(ctx context.Context, source voidReader, view *chainview.View) {
	if view.Final.Block == o.finalHeight && view.Sealed().Hash == o.sealHash {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, voidTimeout)
	defer cancel()
	windowStart := view.Final.Block - uint64(len(view.Blocks))
	readHeight := max(o.finalHeight, view.Final.Block-min(view.Final.Block, maxVoidBlockCount))
	if o.sealHash == [32]byte{} {
		readHeight = windowStart
	}
	marks, err := source.GetVoids(ctx, view, readHeight+1, view.Sealed().Block)
	if err != nil {
		o.logger.Warn("cannot read the void marks before the window", "first_block", readHeight+1, "last_block", windowStart, "error", err)
		if marks, err = source.GetVoids(ctx, view, max(readHeight, windowStart)+1, view.Sealed().Block); err != nil {
			return
		}
	}
	o.finalHeight, o.sealHash = max(o.finalHeight, view.Final.Block), view.Sealed().Hash
	o.addMarks(marks)
}

func (o *voidObserver) addMarks(marks []chainview.Void) {
	o.mu.Lock()
	defer o.mu.Unlock()
	previous := o.mu.voids
	voids := slices.DeleteFunc(slices.Clone(previous), func(void Void) bool { return !void.IsFinal })
	for _, next := range marks {
		mark := next.Mark
		if !slices.ContainsFunc(previous, func(void Void) bool { return void.contains(mark) }) {
			o.mu.markCount++
			if len(voids) == 0 || !voids[len(voids)-1].isContinuedBy(mark) {
				o.logger.Warn("void mark sealed", "block", mark.Block, "first_index", mark.Index)
			}
		}
		voids = appendVoid(voids, Void{Block: mark.Block, FirstIndex: mark.Index, LastBlock: mark.Block, IsFinal: next.Final})
	}
	// Marks that are not final stay, because dropping one would count it again.
	for len(voids) > maxVoidRangeCount && voids[0].IsFinal {
		voids = voids[1:]
	}
	o.mu.voids = voids
}

func (o *voidObserver) getVoids() (voids []Void, markCount uint64) {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.mu.voids, o.mu.markCount
}
