package jsonrpc

import (
	"container/list"
	"crypto/tls"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"

	"github.com/valyala/fasthttp"

	"github.com/zamora-pay/zanzibar/internal/network/connlimit"
)

// maxEvictedWorkerCount is the room for the HTTP server's goroutines whose connections are closed, and that have not returned yet.
const maxEvictedWorkerCount = 4096

// maxIdleHeaderBytes bounds the header buffers of the connections that are not busy, and so count against no client.
const maxIdleHeaderBytes = 1 << 30

// httpTable applies max_connections and the clients' shares to the HTTP connections.
//
// A connection is busy from startRequest until its response is written, and counts against its client's share for that time.
// In every other state a new connection may replace it, here and in the listener. So no client can hold one outside its share.
//
// A request takes no lock. The order of eviction is therefore that of the clock algorithm, which approximates LRU.
type httpTable struct {
	maxCount, maxIdleCount int
	clients                *clientTable
	refusal                *Error
	busyCount              atomic.Int64
	mu                     struct {
		sync.Mutex
		// connections holds the *detachableConn values that are not stateRemoved.
		connections list.List
	}
}

// The values of httpEntry.state.
const (
	// stateRemoved is that of a connection that was evicted, has ended, or was never added.
	stateRemoved int32 = iota
	stateIdle
	// stateRecent is stateIdle for a connection that was added or used since the last search for one to evict passed it.
	stateRecent
	stateBusy
)

// httpEntry is what the httpTable knows of one connection.
type httpEntry struct {
	state atomic.Int32
	// element is guarded by httpTable.mu.
	element *list.Element
	// rates are the pinned ones of the last request's client. The connection's goroutine owns them.
	rates *clientRates
}

func newHTTPTable(limits Limits, clients *clientTable) *httpTable {
	return &httpTable{
		maxCount: limits.MaxConnections, maxIdleCount: maxIdleHeaderBytes / max(limits.MaxHeaderBytes, 1),
		clients: clients, refusal: newLimitError("max_connections", limits.MaxConnections),
	}
}

// updateState implements fasthttp.Server.ConnState.
func (t *httpTable) updateState(connection net.Conn, state fasthttp.ConnState) {
	handle := getHandle(connection)
	switch state {
	case fasthttp.StateNew:
		evicted := t.addConnection(handle)
		if secured, isTLS := evicted.(*tls.Conn); isTLS {
			// Its own Close would wait to write an alert.
			evicted = secured.NetConn()
		}
		if evicted != nil {
			_ = evicted.Close()
		}
	case fasthttp.StateIdle:
		t.endRequest(handle)
	case fasthttp.StateHijacked, fasthttp.StateClosed:
		t.endRequest(handle)
		t.removeConnection(handle)
	case fasthttp.StateActive:
		// A connection that never completes its header stays idle.
	}
}

// addConnection returns the connection that the caller must close, or nil. If all are busy, it admits one more, which gets the refusal.
func (t *httpTable) addConnection(added *detachableConn) (evicted net.Conn) {
	t.mu.Lock()
	defer t.mu.Unlock()
	count := t.mu.connections.Len()
	idleCount := count - int(t.busyCount.Load())
	if count >= t.maxCount || idleCount >= t.maxIdleCount {
		evicted = t.evictLocked()
	}
	added.entry.element = t.mu.connections.PushBack(added)
	added.entry.state.Store(stateRecent)
	return evicted
}

// evictLocked removes a connection that is not busy and returns it, or nil. Its second pass also takes a recent one.
func (t *httpTable) evictLocked() net.Conn {
	connections := &t.mu.connections
	count := connections.Len()
	for index := range 2 * count {
		handle := connections.Front().Value.(*detachableConn)
		state := &handle.entry.state
		if state.CompareAndSwap(stateIdle, stateRemoved) ||
			index >= count && state.CompareAndSwap(stateRecent, stateRemoved) {
			connections.Remove(handle.entry.element)
			return handle.Conn
		}
		state.CompareAndSwap(stateRecent, stateIdle)
		connections.MoveToBack(handle.entry.element)
	}
	return nil
}

func (t *httpTable) removeConnection(handle *detachableConn) {
	t.clients.unpinRates(handle.entry.rates)
	handle.entry.rates = nil
	t.mu.Lock()
	defer t.mu.Unlock()
	if handle.entry.state.Swap(stateRemoved) != stateRemoved {
		t.mu.connections.Remove(handle.entry.element)
	}
}

// selectClient returns the rates of client, for which the connection's next request counts. It must not be busy.
func (t *httpTable) selectClient(handle *detachableConn, client netip.Addr) *clientRates {
	handle.entry.rates = t.clients.pinRates(client, handle.entry.rates)
	return handle.entry.rates
}

// startRequest makes the connection busy, unless it returns a refusal. selectClient must precede it.
func (t *httpTable) startRequest(handle *detachableConn) *Error {
	entry := &handle.entry
	refusal := t.clients.addRequest(entry.rates)
	isAdmitted := t.busyCount.Add(1) <= int64(t.maxCount)
	// An eviction can change the state from stateRecent to stateIdle, but not back.
	if isAdmitted && refusal == nil {
		isAdmitted = entry.state.CompareAndSwap(stateRecent, stateBusy) ||
			entry.state.CompareAndSwap(stateIdle, stateBusy)
	}
	if !isAdmitted {
		refusal = t.refusal
	}
	if refusal != nil {
		t.busyCount.Add(-1)
		t.clients.removeRequest(entry.rates)
		return refusal
	}
	connlimit.SetIdle(handle, false)
	return nil
}

// isCrowded reports whether the busy connections of all clients exceed half of the share of one.
func (t *httpTable) isCrowded() bool {
	share := min(getClientShare(int64(t.maxCount)), int64(t.clients.getRequestPortShare()))
	return t.busyCount.Load() > share/2
}

// endRequest does nothing unless the connection is busy.
func (t *httpTable) endRequest(handle *detachableConn) {
	if handle.entry.state.CompareAndSwap(stateBusy, stateRecent) {
		t.busyCount.Add(-1)
		t.clients.removeRequest(handle.entry.rates)
		connlimit.SetIdle(handle, true)
	}
}
