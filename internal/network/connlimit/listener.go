// Package connlimit keeps the connections of a process's listeners within its limit of open files.
package connlimit

import (
	"container/list"
	"errors"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

const (
	// acceptRetryInterval is the wait after a failed accept, such as one for lack of file descriptors.
	acceptRetryInterval = 50 * time.Millisecond
	logInterval         = 10 * time.Second
)

// Listener bounds the open connections of a TCP listener, and retries an accept that fails.
//
// A connection is idle until its server calls SetIdle. At the limit, a new connection replaces an idle one,
// oldest first, so connections that send nothing cannot lock out those that do. Without an idle one it is closed.
// Waiting in the accept queue instead would hide the overload from a load balancer.
type Listener struct {
	net.Listener
	maxCount             int
	logger               *slog.Logger
	failureLog, limitLog rate.Sometimes

	mu struct {
		sync.Mutex
		// connections holds the *conn values that count against maxCount, in the order of eviction.
		connections list.List
	}
}

// NewListener takes over listener, which must accept *net.TCPConn values.
func NewListener(listener net.Listener, maxCount int, logger *slog.Logger) *Listener {
	return &Listener{
		Listener: listener, maxCount: maxCount, logger: logger,
		failureLog: rate.Sometimes{Interval: logInterval}, limitLog: rate.Sometimes{Interval: logInterval},
	}
}

// Accept implements net.Listener. It fails only after Close.
func (l *Listener) Accept() (net.Conn, error) {
	for {
		accepted, err := l.Listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return nil, err
		} else if err != nil {
			l.failureLog.Do(func() { l.logger.Warn("accept failed", "address", l.Addr(), "error", err) })
			time.Sleep(acceptRetryInterval)
			continue
		}
		connection := &conn{TCPConn: accepted.(*net.TCPConn), listener: l}
		evicted := l.addConnection(connection)
		if evicted != nil {
			_ = evicted.Close()
			l.limitLog.Do(func() {
				l.logger.Warn("connection limit reached: closing idle connections, or else new ones", "address", l.Addr(), "max_connection_count", l.maxCount)
			})
		}
		if evicted != connection {
			return connection, nil
		}
	}
}

// addConnection returns the connection that the caller must close to keep the limit, which may be added itself, or nil.
func (l *Listener) addConnection(added *conn) *conn {
	l.mu.Lock()
	defer l.mu.Unlock()
	connections := &l.mu.connections
	if connections.Len() < l.maxCount {
		added.element = connections.PushBack(added)
		return nil
	}
	for range connections.Len() {
		oldest := connections.Front().Value.(*conn)
		if !oldest.isBusy.Load() {
			connections.Remove(oldest.element)
			added.element = connections.PushBack(added)
			return oldest
		}
		connections.MoveToBack(oldest.element)
	}
	return added
}

type conn struct {
	*net.TCPConn
	listener *Listener
	// element is nil if the connection was refused.
	element *list.Element
	isBusy  atomic.Bool
}

func (c *conn) Close() error {
	defer c.removeFromListener()
	return c.TCPConn.Close()
}

// removeFromListener may be called again: a list ignores an element that it no longer holds.
func (c *conn) removeFromListener() {
	c.listener.mu.Lock()
	defer c.listener.mu.Unlock()
	if c.element != nil {
		c.listener.mu.connections.Remove(c.element)
	}
}

// findConn returns the accepted connection beneath layers such as TLS, or nil if no Listener accepted it.
func findConn(connection net.Conn) *conn {
	for {
		layer, isLayer := connection.(interface{ NetConn() net.Conn })
		if !isLayer {
			accepted, _ := connection.(*conn)
			return accepted
		}
		connection = layer.NetConn()
	}
}

// SetIdle says whether connection waits for a request, so that its Listener may close it. It takes no lock.
func SetIdle(connection net.Conn, isIdle bool) {
	if accepted := findConn(connection); accepted != nil {
		accepted.isBusy.Store(!isIdle)
	}
}

// Exempt stops counting an authenticated connection against the limit of its Listener.
func Exempt(connection net.Conn) {
	if accepted := findConn(connection); accepted != nil {
		accepted.removeFromListener()
	}
}
