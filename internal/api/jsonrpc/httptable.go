package jsonrpc

import (
	"container/list"
	"crypto/tls"
	"net"
	"net/netip"
	"sync"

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
type httpTable struct {
	maxCount, maxIdleCount int
	clients                *clientTable
	refusal                *Error
	mu                     struct {
		sync.Mutex
		entries map[net.Conn]*httpEntry
		// idle holds the net.Conn values that are not busy, in the order of eviction.
		idle list.List
	}
}

type httpEntry struct {
	// element is nil while the connection is busy with a request of client.
	element *list.Element
	client  netip.Addr
}

func newHTTPTable(limits Limits, clients *clientTable) *httpTable {
	table := &httpTable{
		maxCount: limits.MaxConnections, maxIdleCount: maxIdleHeaderBytes / max(limits.MaxHeaderBytes, 1),
		clients: clients, refusal: newLimitError("max_connections", limits.MaxConnections),
	}
	table.mu.entries = map[net.Conn]*httpEntry{}
	return table
}

// updateState implements fasthttp.Server.ConnState.
func (t *httpTable) updateState(connection net.Conn, state fasthttp.ConnState) {
	switch state {
	case fasthttp.StateNew:
		evicted := unwrapDetachable(t.addConnection(connection))
		if secured, isTLS := evicted.(*tls.Conn); isTLS {
			// Its own Close would wait to write an alert.
			evicted = secured.NetConn()
		}
		if evicted != nil {
			_ = evicted.Close()
		}
	case fasthttp.StateIdle, fasthttp.StateHijacked, fasthttp.StateClosed:
		t.endRequest(connection, state == fasthttp.StateIdle)
	case fasthttp.StateActive:
		// A connection that never completes its header stays idle.
	}
}

// addConnection returns the connection that the caller must close, or nil. If all are busy, it admits one more, which gets the refusal.
func (t *httpTable) addConnection(added net.Conn) (evicted net.Conn) {
	t.mu.Lock()
	defer t.mu.Unlock()
	isFull := len(t.mu.entries) >= t.maxCount || t.mu.idle.Len() >= t.maxIdleCount
	if oldest := t.mu.idle.Front(); oldest != nil && isFull {
		evicted = t.mu.idle.Remove(oldest).(net.Conn)
		delete(t.mu.entries, evicted)
	}
	t.mu.entries[added] = &httpEntry{element: t.mu.idle.PushBack(added)}
	return evicted
}

func (t *httpTable) startRequest(connection net.Conn, client netip.Addr) *Error {
	t.mu.Lock()
	defer t.mu.Unlock()
	entry := t.mu.entries[connection]
	if entry == nil || len(t.mu.entries)-t.mu.idle.Len() >= t.maxCount {
		return t.refusal
	}
	if refusal := t.clients.addRequest(client); refusal != nil {
		t.clients.removeRequest(client)
		return refusal
	}
	t.mu.idle.Remove(entry.element)
	entry.element, entry.client = nil, client
	connlimit.SetIdle(connection, false)
	return nil
}

// endRequest moves connection to the end of the idle list if isKept, and forgets it otherwise.
func (t *httpTable) endRequest(connection net.Conn, isKept bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	entry := t.mu.entries[connection]
	if entry == nil {
		return
	}
	if entry.element == nil {
		t.clients.removeRequest(entry.client)
		connlimit.SetIdle(connection, true)
	} else {
		t.mu.idle.Remove(entry.element)
	}
	if isKept {
		entry.element = t.mu.idle.PushBack(connection)
	} else {
		delete(t.mu.entries, connection)
	}
}
