package transport

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

const (
	// maxIdleArchiveConnections exceeds a client's concurrent requests, so that none ends by closing its connection.
	maxIdleArchiveConnections = 128
	// archiveIdleTimeout is the client's. The server waits twice as long, so the client closes first.
	archiveIdleTimeout = 30 * time.Second
	// A handshake takes about 1 ms of CPU. When many gateways start to look up history at once, thousands would delay a seal.
	archiveHandshakesPerSecond = 250
	archiveHandshakeBurst      = 32
	maxArchiveHandshakeWait    = 2 * time.Second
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
			connection, err := dialer.DialContext(ctx, network, endpoint)
			if err != nil {
				return nil, err
			}
			return credentials.newWatchedConnection(connection.(*tls.Conn), getOwnExpiry(dialer.Config)), nil
		},
		MaxIdleConnsPerHost: maxIdleArchiveConnections,
		IdleConnTimeout:     archiveIdleTimeout,
		DisableCompression:  true,
	}}, "https://" + node.String()
}

// paceArchiveHandshake is a tls.Config.GetConfigForClient that delays or refuses an archive client, and never a link.
func (m *Mesh) paceArchiveHandshake(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	if !m.options.Credentials.SelectsLane(hello.SupportedProtos, laneArchive) {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(hello.Context(), maxArchiveHandshakeWait)
	defer cancel()
	return nil, m.archiveHandshakes.Wait(ctx)
}

func startArchiveServer(listener net.Listener, archive http.Handler, logger *slog.Logger) *http.Server {
	type connectionKey struct{}
	server := &http.Server{
		ConnContext: func(ctx context.Context, connection net.Conn) context.Context {
			return context.WithValue(ctx, connectionKey{}, connection)
		},
		Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if time.Now().After(request.Context().Value(connectionKey{}).(*watchedConnection).renewAt) {
				writer.Header().Set("Connection", "close")
			}
			archive.ServeHTTP(writer, request)
		}),
		ReadHeaderTimeout: handshakeTimeout, IdleTimeout: 2 * archiveIdleTimeout,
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

// add takes a wrapper, which also hides the *tls.Conn that http.Server would close for its unknown ALPN identifier.
func (l *connectionListener) add(wrapped *watchedConnection) error {
	select {
	case l.connections <- wrapped:
		return nil
	case <-l.closed:
		wrapped.Close()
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
