package transport

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"time"

	"github.com/zamora-pay/zanzibar/internal/network/socket"
)

// renewal moves a link to a new connection before a certificate of the old one expires. It loses and reorders no
// message, and the link never counts as down.
//
//  1. The dialer completes a handshake, and goes on only if that connection expires later than the old one.
//  2. It sends a hello with IsRenewal, which the other side answers.
//  3. Each side, once it has sent or received the answer, writes to the new connection, and ends its writing on the old one.
//  4. Each side reads the old connection to its end, and then the new one.
//
// Any failure after step 1 closes the link, which is then dialed again as usual.
type renewal struct {
	// reading is the connection that the link reads. Only its reader uses the field.
	reading *ownedConnection
	// successors hands the next connections to the reader. pendingCount counts those that it must wait for.
	successors   chan *ownedConnection
	pendingCount atomic.Int32
	// expiry is when the first certificate of either side expires. Only the dialer sets and uses it.
	expiry time.Time
}

// ownedConnection is a connection that closes with its link, or when it has been replaced in both directions.
type ownedConnection struct {
	*tls.Conn
	close          func()
	endedSideCount atomic.Int32
}

func (l *link) takeOwnership(connection *tls.Conn) *ownedConnection {
	ctx, cancel := context.WithCancel(l.ctx)
	stopWatching := l.mesh.options.Credentials.watchPeer(connection, l.close)
	context.AfterFunc(ctx, func() {
		stopWatching()
		// Closing the TLS connection instead would try to write an alert to a peer that may not be reading.
		connection.NetConn().Close()
	})
	return &ownedConnection{Conn: connection, close: cancel}
}

func (c *ownedConnection) getSocket() *socket.Conn { return c.NetConn().(*socket.Conn) }

// endSide records that the reading or the writing has moved on to a successor.
func (c *ownedConnection) endSide() {
	if c.endedSideCount.Add(1) == 2 {
		c.close()
	}
}

// switchConnection is step 3. The caller has raised pendingCount before the other side could end the old connection.
func (l *link) switchConnection(next *ownedConnection) {
	_ = next.SetDeadline(time.Time{}) // If the connection is closed, the reader reports it.
	l.writer.Lock()
	previous := l.connection
	l.connection, l.socket = next, next.getSocket()
	l.writingSocket.Store(l.socket)
	l.writer.Unlock()
	go func() {
		if err := previous.CloseWrite(); err != nil {
			l.close(err)
		}
		previous.endSide()
	}()
	select {
	case l.renewal.successors <- next:
	case <-l.ctx.Done():
	}
}

// readConnections is step 4.
func (l *link) readConnections(buffer []byte) (int, error) {
	r := &l.renewal
	for {
		byteCount, err := r.reading.Read(buffer)
		if err != io.EOF || r.pendingCount.Load() == 0 { //nolint:errorlint // A reader returns io.EOF unwrapped.
			return byteCount, err
		} else if byteCount > 0 {
			return byteCount, nil
		}
		select {
		case next := <-r.successors:
			r.pendingCount.Add(-1)
			next.getSocket().BeforeRead = r.reading.getSocket().BeforeRead
			r.reading.endSide()
			r.reading = next
		case <-l.ctx.Done():
			return 0, context.Cause(l.ctx)
		}
	}
}

// renewUntilClosed is the dialer's side.
func (d *dialer) renewUntilClosed(current *link) {
	for {
		delay, isUseful := drawRenewalDelay(current.renewal.expiry)
		if !isUseful {
			return
		}
		select {
		case <-current.ctx.Done():
			return
		case <-time.After(delay):
		}
		if err := d.renew(current); err != nil && current.ctx.Err() == nil {
			d.logFailure(fmt.Errorf("replace the connection before its certificate expires: %w", err))
		}
	}
}

func (d *dialer) renew(current *link) error {
	ctx, cancel := context.WithTimeout(current.ctx, handshakeTimeout)
	defer cancel()
	rawConnection, err := (&net.Dialer{KeepAlive: -1}).DialContext(ctx, "tcp", d.endpoint)
	if err != nil {
		return err
	}
	config := d.mesh.options.Credentials.NewClientConfig(d.remote)
	connection := tls.Client(socket.Wrap(rawConnection), config)
	if err := connection.HandshakeContext(ctx); err != nil {
		rawConnection.Close()
		return err
	}
	expiry := selectEarlier(getOwnExpiry(config), getPeerExpiry(connection))
	if !expiry.After(current.renewal.expiry) {
		return rawConnection.Close()
	}
	next, request := current.takeOwnership(connection), d.mesh.newHello()
	request.IsRenewal = true
	current.renewal.pendingCount.Add(1)
	if _, err := sendHello(connection, request); err != nil {
		current.close(err)
		return nil
	}
	current.renewal.expiry = expiry
	current.switchConnection(next)
	d.mesh.logger.Info("link renewed", "remote", d.remote.String(), "expiry", expiry)
	return nil
}

// acceptRenewal is the other side.
func (m *Mesh) acceptRenewal(connection *tls.Conn, current *link, request hello) error {
	answer := m.newHello()
	if current == nil || current.remoteHello.Incarnation != request.Incarnation || current.remoteHello.Attempt > request.Attempt {
		answer.Verdict = verdictSuperseded
		_ = writeHello(connection, answer) // The dialer closes its link after any failure.
		return net.ErrClosed
	}
	next := current.takeOwnership(connection)
	current.renewal.pendingCount.Add(1)
	if err := writeHello(connection, answer); err != nil {
		current.close(err)
		return err
	}
	current.switchConnection(next)
	return nil
}
