package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"github.com/zamora-pay/zanzibar/internal/network/connlimit"
	"github.com/zamora-pay/zanzibar/internal/network/socket"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// refusalLogInterval limits the log lines about refused connections.
const refusalLogInterval = 5 * time.Second

// Serve accepts links on listener until Close, and then closes it and returns nil. If archive is not
// nil, the same port also serves it to the clients of NewArchiveClient.
func (m *Mesh) Serve(listener net.Listener, archive http.Handler) error {
	defer listener.Close()
	defer context.AfterFunc(m.ctx, func() { listener.Close() })()
	var archiveListener *connectionListener
	if archive != nil {
		archiveListener = newConnectionListener(listener.Addr())
		defer startArchiveServer(archiveListener, archive, m.logger).Close()
	}
	handshakes := connlimit.NewListener(listener, connlimit.GetBudget().HandshakeCount, m.logger)
	refusalLog := rate.Sometimes{First: 3, Interval: refusalLogInterval}
	for {
		connection, err := handshakes.Accept()
		if err != nil {
			if m.ctx.Err() != nil {
				return nil
			}
			return err
		}
		go func() {
			err := m.acceptConnection(connection, archiveListener)
			if err == nil {
				return
			}
			connection.Close()
			if !isDisconnection(err) && m.ctx.Err() == nil {
				m.metrics.refusedConnections.Inc()
				refusalLog.Do(func() { m.logger.Warn("refused a connection", "from", connection.RemoteAddr().String(), "error", err) })
			}
		}()
	}
}

// isDisconnection reports whether err only says that the other side went away, fell silent or was evicted as idle.
func isDisconnection(err error) bool {
	var networkError net.Error
	return errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, syscall.ECONNRESET) ||
		errors.Is(err, syscall.EPIPE) || errors.Is(err, net.ErrClosed) || errors.As(err, &networkError) && networkError.Timeout()
}

func (m *Mesh) acceptConnection(rawConnection net.Conn, archiveListener *connectionListener) error {
	credentials := m.options.Credentials
	config := credentials.NewServerConfig()
	config.GetConfigForClient = m.paceArchiveHandshake
	connection := tls.Server(socket.Wrap(rawConnection), config)
	if err := connection.SetDeadline(time.Now().Add(handshakeTimeout)); err != nil {
		return err
	}
	if err := connection.HandshakeContext(m.ctx); err != nil {
		return err
	}
	remote, err := credentials.identifyDialer(connection.ConnectionState())
	if err != nil {
		return err
	}
	connlimit.Exempt(rawConnection)
	if remote.Lane != laneArchive {
		if m.options.RefusesLinks {
			return net.ErrClosed
		}
		if err := m.acceptLink(connection, remote); err != nil {
			return fmt.Errorf("%s: %w", remote, err)
		}
		return nil
	}
	if archiveListener == nil || !m.isPermitted(remote) {
		return fmt.Errorf("%s may not read the archive", remote.Node)
	}
	if err := connection.SetDeadline(time.Time{}); err != nil {
		return err
	}
	return archiveListener.add(credentials.newWatchedConnection(connection, getOwnExpiry(config)))
}

func (m *Mesh) isPermitted(remote wire.Address) bool {
	return mayDial(remote.Node, m.options.Credentials.node, remote.Lane) && (m.options.IsAllowed == nil || m.options.IsAllowed(remote.Node))
}

func (m *Mesh) acceptLink(connection *tls.Conn, remote wire.Address) (err error) {
	remoteHello, err := readHello(connection)
	if err != nil {
		return err
	}
	if remoteHello.IsRenewal && m.isPermitted(remote) {
		return m.acceptRenewal(connection, m.getLink(remote), remoteHello)
	}
	candidate := newLink(m, remote, connection)
	defer func() {
		if err != nil {
			candidate.close(err)
		}
	}()
	// install makes the link visible to senders, and no message may precede the hello.
	candidate.writer.Lock()
	defer candidate.writer.Unlock()
	var refusal error = verdictForbidden
	if m.isPermitted(remote) {
		refusal = m.install(candidate, remoteHello)
	}
	answer := m.newHello()
	if refusal != nil && !errors.As(refusal, &answer.Verdict) {
		return refusal
	}
	if err := writeHello(connection, answer); err != nil {
		return err
	}
	if refusal == nil {
		m.start(candidate)
	}
	return refusal
}
