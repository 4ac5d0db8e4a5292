package transport

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/zamora-pay/zanzibar/internal/wire"
)

const (
	maxIdleArchiveConnections = 16
	// archiveIdleTimeout is the client's. The server waits twice as long, so the client closes first.
	archiveIdleTimeout = 30 * time.Second
)

// NewArchiveClient returns a client for the archive handler of a producer at endpoint, and the base
// URL of its requests. The client has no timeout: give each request a context.
func NewArchiveClient(credentials *Credentials, node wire.NodeID, endpoint string) (client *http.Client, baseURL string) {
	return &http.Client{Transport: &http.Transport{
		DialTLSContext: func(ctx context.Context, network, _ string) (net.Conn, error) {
			dialer := tls.Dialer{
				NetDialer: &net.Dialer{Timeout: handshakeTimeout},
				Config:    credentials.NewClientConfig(wire.Address{Node: node, Lane: laneArchive}),
			}
			return dialer.DialContext(ctx, network, endpoint)
		},
		MaxIdleConnsPerHost: maxIdleArchiveConnections,
		IdleConnTimeout:     archiveIdleTimeout,
		DisableCompression:  true,
	}}, "https://" + node.String()
}

func startArchiveServer(listener net.Listener, archive http.Handler, logger *slog.Logger) *http.Server {
	server := &http.Server{
		Handler: archive, ReadHeaderTimeout: handshakeTimeout, IdleTimeout: 2 * archiveIdleTimeout,
		ErrorLog: slog.NewLogLogger(logger.Handler(), slog.LevelWarn),
	}
	go func() { _ = server.Serve(listener) }() // A connectionListener fails only when it is closed.
	return server
}

// connectionListener hands authenticated connections to an http.Server.
type connectionListener struct {
	address     net.Addr
	connections chan net.Conn
	closed      chan struct{}
	closeOnce   sync.Once
}

func newConnectionListener(address net.Addr) *connectionListener {
	return &connectionListener{address: address, connections: make(chan net.Conn), closed: make(chan struct{})}
}

func (l *connectionListener) add(connection net.Conn) error {
	// The wrapper hides the *tls.Conn, which http.Server would close for its unknown ALPN identifier.
	select {
	case l.connections <- struct{ net.Conn }{connection}:
		return nil
	case <-l.closed:
		return net.ErrClosed
	}
}

func (l *connectionListener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.connections:
		return connection, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *connectionListener) Close() error {
	l.closeOnce.Do(func() { close(l.closed) })
	return nil
}

func (l *connectionListener) Addr() net.Addr { return l.address }
