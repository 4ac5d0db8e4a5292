package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/bits"
	"net"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/zamora-pay/zanzibar/internal/network/socket"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

const (
	// redialInterval is the time between attempts while no TCP connection succeeds.
	redialInterval = 75 * time.Millisecond
	// minConnectTimeout is the timeout of every second attempt. Every fourth has twice that, every
	// eighth four times, and so on, so few attempts are pending and a slow link still connects.
	minConnectTimeout       = 250 * time.Millisecond
	maxConnectTimeoutFactor = 32
	// minOverlapInterval is the time after which a TLS handshake that is still pending gets a competitor.
	// It doubles, because a paused node must work through every abandoned handshake when it resumes.
	minOverlapInterval = time.Second
	maxOverlapInterval = 4 * time.Second
	// helloTimeout leaves room for one round trip of 4 s.
	helloTimeout = 5 * time.Second
	// maxRefusalInterval is the longest wait after the other side has refused a connection.
	maxRefusalInterval = time.Second
	// duplicateTimeout is how long a process is refused in favor of an older one before it must exit.
	duplicateTimeout = 3 * time.Second
	// failureLogInterval limits the log lines about one unreachable node.
	failureLogInterval = 30 * time.Second
)

// Dial keeps a link to the node at endpoint (host:port) up in the background, until Close. Call it
// once for each address. It does nothing for the node itself, nor for a peer with a lower index,
// because of two peers the one with the lower index dials.
func (m *Mesh) Dial(to wire.Address, endpoint string) {
	self := m.options.Credentials.node
	if to.Node == self {
		return
	}
	m.metrics.declareLink(to)
	if to.Lane == wire.LanePeer && mayDial(to.Node, self, to.Lane) {
		return
	}
	go (&dialer{mesh: m, remote: to, endpoint: endpoint, failureLog: rate.Sometimes{Interval: failureLogInterval}}).run()
}

// dialer maintains one link.
type dialer struct {
	mesh       *Mesh
	remote     wire.Address
	endpoint   string
	failureLog rate.Sometimes
}

func (d *dialer) run() {
	ctx := d.mesh.ctx
	retryInterval := redialInterval
	var duplicateSince time.Time
	for d.waitUntilLinkFails(); ctx.Err() == nil; d.waitUntilLinkFails() {
		startedAt := time.Now()
		err := d.establishLink()
		if err == nil || ctx.Err() != nil || isDisconnection(err) {
			retryInterval = 0
		} else {
			d.logFailure(err)
		}
		retryInterval = min(max(retryInterval*3/2, redialInterval), maxRefusalInterval)

		switch {
		case !errors.Is(err, verdictOlderProcess):
			duplicateSince = time.Time{}
		case duplicateSince.IsZero():
			duplicateSince = time.Now()
		case time.Since(duplicateSince) >= duplicateTimeout:
			select {
			case d.mesh.fatalErrors <- fmt.Errorf("%w: %s refuses %s", ErrDuplicateProcess, d.remote.Node, d.mesh.options.Credentials.node):
			default:
			}
		}
		select {
		case <-ctx.Done():
		case <-time.After(retryInterval - time.Since(startedAt)):
		}
	}
}

func (d *dialer) logFailure(err error) {
	d.failureLog.Do(func() {
		d.mesh.logger.Warn("cannot connect", "remote", d.remote.String(), "endpoint", d.endpoint, "error", err)
	})
}

// waitUntilLinkFails returns when the link is absent or closed, when it is silent because of the
// network, or when the mesh closes.
func (d *dialer) waitUntilLinkFails() {
	current := d.mesh.getLink(d.remote)
	for current != nil {
		select {
		case <-d.mesh.ctx.Done():
			return
		case <-current.ctx.Done():
			return
		case <-current.silent:
			if !current.isAlive() && !d.isReachable() && !current.isAlive() {
				return
			}
		}
	}
}

// isReachable reports whether the other machine answers a TCP connection at once. It does for a
// paused or starved node, whose link loses nothing and works again as soon as the node runs.
func (d *dialer) isReachable() bool {
	ctx, cancel := context.WithCancel(d.mesh.ctx)
	defer cancel()
	go func() {
		// The timeout is counted in steps, so that a stall of this process uses up only one of them.
		const stepCount = 5
		for range stepCount {
			time.Sleep(redialInterval / stepCount)
		}
		cancel()
	}()
	connection, err := new(net.Dialer).DialContext(ctx, "tcp", d.endpoint)
	if err == nil {
		connection.Close()
	}
	return err == nil
}

// establishLink installs a new link. It replaces an old one even if that is heard again meanwhile,
// because its other direction may still be in TCP's backoff.
func (d *dialer) establishLink() error {
	// A renewal during the handshakes makes this too early, which costs one more replacement.
	ownExpiry := d.mesh.options.Credentials.getExpiry()
	connection, err := d.raceHandshakes(d.mesh.ctx)
	if err != nil {
		return err
	}
	candidate := newLink(d.mesh, d.remote, connection)
	if err := d.exchangeHellos(candidate); err != nil {
		candidate.close(err)
		return err
	}
	d.mesh.start(candidate)
	candidate.renewal.expiry = selectEarlier(ownExpiry, getPeerExpiry(connection))
	go d.renewUntilClosed(candidate)
	return nil
}

func (d *dialer) exchangeHellos(candidate *link) error {
	defer context.AfterFunc(d.mesh.ctx, func() { candidate.close(errClosed) })()
	answer, err := sendHello(candidate.connection.Conn, d.mesh.newHello())
	if err != nil {
		return err
	}
	var refusal verdict
	if err = d.mesh.install(candidate, answer); errors.As(err, &refusal) {
		return errors.New("a second process answers with the identity of the connected node")
	}
	return err
}

// raceHandshakes returns the first connection whose TLS handshake completes, or the first failure.
// One handshake gets the full timeout, for a slow link. Beside it a short one is started again and
// again, because the first may be stuck in TCP's backoff after a partition.
func (d *dialer) raceHandshakes(ctx context.Context) (*tls.Conn, error) {
	type result struct {
		connection *tls.Conn
		err        error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan result)
	var isLongPending atomic.Bool
	runHandshake := func(rawConnection net.Conn, timeout time.Duration) {
		if isLongPending.CompareAndSwap(false, true) {
			timeout = handshakeTimeout
			defer isLongPending.Store(false)
		}
		handshakeContext, cancelHandshake := context.WithTimeout(ctx, timeout)
		defer cancelHandshake()
		connection := tls.Client(socket.Wrap(rawConnection), d.mesh.options.Credentials.NewClientConfig(d.remote))
		err := connection.HandshakeContext(handshakeContext)
		if errors.Is(err, context.DeadlineExceeded) {
			d.logFailure(fmt.Errorf("TLS handshake: %w", err))
			rawConnection.Close()
			return
		}
		if err != nil {
			rawConnection.Close()
			offered := strings.Join(d.mesh.options.Credentials.listIdentifiers(d.remote.Lane), " or ")
			err = fmt.Errorf("TLS handshake for protocol %s: %w", offered, err)
		}
		select {
		case results <- result{connection, err}:
		case <-ctx.Done():
			rawConnection.Close()
		}
	}
	go func() {
		for overlapInterval := minOverlapInterval; ; overlapInterval = min(2*overlapInterval, maxOverlapInterval) {
			rawConnection := d.connect(ctx)
			if rawConnection == nil {
				return
			}
			go runHandshake(rawConnection, overlapInterval)
			select {
			case <-ctx.Done():
				return
			case <-time.After(overlapInterval):
			}
		}
	}()
	select {
	case first := <-results:
		return first.connection, first.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// connect starts a TCP connection every redialInterval and returns the first that succeeds, or nil when ctx ends.
func (d *dialer) connect(ctx context.Context) net.Conn {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	connections := make(chan net.Conn)
	ticker := time.NewTicker(redialInterval)
	defer ticker.Stop()
	for attempt := uint(0); ; attempt++ {
		go func() {
			factor := 1 << bits.TrailingZeros(attempt|maxConnectTimeoutFactor)
			tcpDialer := net.Dialer{Timeout: minConnectTimeout * time.Duration(factor), KeepAlive: -1}
			connection, err := tcpDialer.DialContext(ctx, "tcp", d.endpoint)
			if err != nil {
				// Nodes start in any order, so the first failures are not worth a warning.
				if ctx.Err() == nil && attempt >= maxConnectTimeoutFactor {
					d.logFailure(err)
				}
				return
			}
			select {
			case connections <- connection:
			case <-ctx.Done():
				connection.Close()
			}
		}()
		select {
		case connection := <-connections:
			return connection
		case <-ctx.Done():
			return nil
		case <-ticker.C:
		}
	}
}
