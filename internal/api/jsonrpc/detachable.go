package jsonrpc

import (
	"crypto/tls"
	"net"
	"sync/atomic"
)

// detachableConn is the HTTP server's handle of a connection. That server reuses the header buffer of a hijacked
// connection only if it also closes the connection. So a WebSocket detaches it first, and Close then does nothing.
// Otherwise each handshake would leave max_header_bytes of garbage.
type detachableConn struct {
	net.Conn
	isDetached atomic.Bool
	entry      httpEntry
}

// NetConn returns the connection beneath.
func (c *detachableConn) NetConn() net.Conn { return c.Conn }

func (c *detachableConn) Close() error {
	if c.isDetached.Load() {
		return nil
	}
	return c.Conn.Close()
}

func (c *detachableConn) getHandle() *detachableConn { return c }

// detachableTLSConn has the methods by which the HTTP server recognizes TLS, and sets deadlines for its handshake.
type detachableTLSConn struct{ detachableConn }

func (c *detachableTLSConn) Handshake() error { return c.Conn.(*tls.Conn).Handshake() }

func (c *detachableTLSConn) ConnectionState() tls.ConnectionState {
	return c.Conn.(*tls.Conn).ConnectionState()
}

// detachable is implemented by the results of makeDetachable.
type detachable interface{ getHandle() *detachableConn }

// getHandle requires a result of makeDetachable.
func getHandle(connection net.Conn) *detachableConn { return connection.(detachable).getHandle() }

// makeDetachable must wrap every connection that the HTTP server gets.
func makeDetachable(connection net.Conn) net.Conn {
	if _, isTLS := connection.(*tls.Conn); isTLS {
		return &detachableTLSConn{detachableConn{Conn: connection}}
	}
	return &detachableConn{Conn: connection}
}

// unwrapDetachable returns the argument of makeDetachable, or else connection itself.
func unwrapDetachable(connection net.Conn) net.Conn {
	if wrapped, isWrapped := connection.(detachable); isWrapped {
		return wrapped.getHandle().Conn
	}
	return connection
}

type detachableListener struct{ net.Listener }

func (l detachableListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return makeDetachable(connection), nil
}
