package faultproxy

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os"
	"time"

	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

const (
	dialRetryInterval = 20 * time.Millisecond
	// dialTimeout is how long a connection to a node that is not listening is held before it is closed.
	// Closing at once would make every dialer of a dead node start 13 TLS handshakes a second.
	dialTimeout = 500 * time.Millisecond
	// abandonCheckInterval is how often a withheld connection is checked for a dialer that has given up.
	abandonCheckInterval = time.Second
	handshakeTimeout     = 20 * time.Second
	copyBufferBytes      = 32 << 10
)

// route relays the connections of one dialer to one target.
type route struct {
	network           *Network
	dialer, target    *nodeState
	forward, backward *path
}

// replayedConnection reads from another reader than its connection.
type replayedConnection struct {
	net.Conn
	reader io.Reader
}

func (c replayedConnection) Read(buffer []byte) (int, error) { return c.reader.Read(buffer) }

// muteConnection discards what is written to it.
type muteConnection struct{ replayedConnection }

func (muteConnection) Write(data []byte) (int, error) { return len(data), nil }

func (r *route) relay(accepted net.Conn) {
	ctx, endRelay := context.WithCancel(r.network.ctx)
	context.AfterFunc(ctx, func() { accepted.Close() })
	clientHello, protocols := readClientHello(accepted)
	var dialed net.Conn
	for dialed == nil && protocols != nil && r.waitUntilPassable(ctx, accepted) {
		// A cut also withholds the news that the target is not listening.
		if dialed = r.dialTarget(ctx); !r.backward.Load().isWithholding() {
			break
		}
	}
	if dialed == nil {
		endRelay()
		return
	}
	toDialer := newShapedConnection(ctx, endRelay, replayedConnection{accepted, io.MultiReader(clientHello, accepted)}, r.backward)
	toTarget := newShapedConnection(ctx, endRelay, dialed, r.forward)
	credentials := r.target.Credentials
	if credentials.Node().Role == wire.RoleProducer && credentials.SelectsLane(protocols, wire.LaneLog) {
		r.relayLogLane(toDialer, toTarget)
		return
	}
	go copyAndClose(toDialer, toTarget)
	copyAndClose(toTarget, toDialer)
}

func copyAndClose(destination io.WriteCloser, source io.Reader) {
	_, _ = io.CopyBuffer(destination, source, make([]byte, copyBufferBytes))
	destination.Close()
}

// readClientHello returns the bytes of the TLS ClientHello and its ALPN identifiers, which are nil on failure.
func readClientHello(connection net.Conn) (consumed *bytes.Buffer, protocols []string) {
	consumed = new(bytes.Buffer)
	_ = connection.SetReadDeadline(time.Now().Add(handshakeTimeout))
	_ = tls.Server(muteConnection{replayedConnection{connection, io.TeeReader(connection, consumed)}}, &tls.Config{
		GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
			protocols = hello.SupportedProtos
			return nil, errors.ErrUnsupported
		},
	}).Handshake()
	return consumed, protocols
}

// waitUntilPassable waits until the path to the target is not cut. It returns false if the dialer,
// which sends nothing more until its ClientHello is answered, has given up.
func (r *route) waitUntilPassable(ctx context.Context, accepted net.Conn) bool {
	for hasWaited := false; ctx.Err() == nil; hasWaited = true {
		current := r.forward.Load()
		if hasWaited || r.backward.Load().isWithholding() {
			_ = accepted.SetReadDeadline(time.Now().Add(time.Millisecond))
			if _, err := accepted.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
				return false
			}
		}
		if !current.isWithholding() {
			return accepted.SetReadDeadline(time.Time{}) == nil
		}
		select {
		case <-ctx.Done():
		case <-current.replaced:
		case <-time.After(abandonCheckInterval):
		}
	}
	return false
}

// dialTarget returns nil if the target does not listen within dialTimeout.
func (r *route) dialTarget(ctx context.Context) net.Conn {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	select {
	case r.target.dialTurn <- struct{}{}:
		defer func() { <-r.target.dialTurn }()
	case <-ctx.Done():
		return nil
	}
	for {
		if connection, err := new(net.Dialer).DialContext(ctx, "tcp", r.target.Endpoint); err == nil {
			return connection
		}
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(dialRetryInterval):
		}
	}
}
