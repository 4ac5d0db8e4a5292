package readerapi

import (
	"context"
	"errors"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/zamora-pay/zanzibar/internal/api/jsonrpc"
)

const (
	// Every connection may have a small window. A large one saves loading a block again that has left the cache.
	smallWindowBytes = 128 << 10
	largeWindowBytes = 4 << 20
)

// errWindowFull ends a step early. The next one continues after the window's last event.
var errWindowFull = errors.New("the catch-up window is full")

// windows bounds the events that catch-up has encoded and not yet queued: one window for each connection, and few large ones.
type windows struct {
	largeBytes *semaphore.Weighted
	// turns maps a *jsonrpc.Conn to the *semaphore.Weighted that its subscriptions wait for.
	turns sync.Map
}

func newWindows(limits Limits) *windows {
	return &windows{largeBytes: semaphore.NewWeighted(int64(limits.CatchUpCacheBytes))}
}

// open waits until no other subscription of conn has a window.
func (w *windows) open(ctx context.Context, conn *jsonrpc.Conn) (*window, error) {
	turn, isKnown := w.turns.Load(conn)
	if !isKnown {
		if turn, isKnown = w.turns.LoadOrStore(conn, semaphore.NewWeighted(1)); !isKnown {
			context.AfterFunc(conn.Context(), func() { w.turns.Delete(conn) })
		}
	}
	opened := &window{owner: w, turn: turn.(*semaphore.Weighted)}
	return opened, opened.turn.Acquire(ctx, 1)
}

// window holds the next events of one subscription. It exceeds its size by at most one event.
type window struct {
	owner     *windows
	turn      *semaphore.Weighted
	events    []event
	byteCount int
	isLarge   bool
}

// add fails with errWindowFull, but never for the first event.
func (w *window) add(next event) error {
	if !w.isLarge && w.byteCount >= smallWindowBytes {
		if w.isLarge = w.owner.largeBytes.TryAcquire(largeWindowBytes); !w.isLarge {
			return errWindowFull
		}
	}
	if w.byteCount >= largeWindowBytes {
		return errWindowFull
	}
	// A summary may be part of the index of its whole block.
	next.payment = nil
	next.encodeFor = nil
	w.events, w.byteCount = append(w.events, next), w.byteCount+len(next.payload)
	return nil
}

func (w *window) close() {
	if w.isLarge {
		w.owner.largeBytes.Release(largeWindowBytes)
	}
	w.turn.Release(1)
}
