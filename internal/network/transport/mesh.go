// Package transport carries wire messages between nodes over mutual TLS 1.3.
//
// A link is one TCP connection for one pair of nodes and one lane. It is set up in three steps:
//
//  1. The TLS handshake authenticates both node names, and agrees on lane, format and chain by ALPN.
//     A dialer may run several handshakes at once.
//  2. The dialer sends a hello on the one connection that it chooses, so the accepting side never
//     installs a connection that the dialer has abandoned for another.
//  3. The accepting side checks the dialer's role, refuses a second process with the same identity,
//     and answers with its verdict.
//
// Waiting for TCP to recover from a partition does not work: its retransmission timeout doubles for
// as long as the partition lasts. So when a link is silent and the other machine answers no new
// connection, the dialer keeps starting new ones, and the first that succeeds replaces the link.
package transport

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

const (
	// tickInterval is the resolution of silence. An idle link sends a keepalive at every second tick.
	tickInterval = 100 * time.Millisecond
	// suspectTicks is the silence after which a link no longer counts as alive and may be replaced.
	suspectTicks = 5
	// minTimeoutTicks is the silence after which a link closes. It outlasts a sudden delay of 2 s.
	// The timeout doubles, up to maxTimeoutTicks, each time that it closes a link younger than stableLinkAge.
	minTimeoutTicks = 25
	maxTimeoutTicks = 100
	stableLinkAge   = 30 * time.Second
	// handshakeTimeout leaves room for several round trips of 4 s.
	handshakeTimeout = 20 * time.Second
	// flushTimeout bounds the wait of Close for queued messages.
	flushTimeout = 250 * time.Millisecond
)

// ErrDuplicateProcess reports that an older process with this node's identity is connected to the cluster.
var ErrDuplicateProcess = errors.New("another process is already running with this node's identity")

// Options configure a Mesh.
type Options struct {
	Credentials *Credentials
	// Handler receives each message on the reader goroutine of its link. It may block, which stops
	// the reading of that link only.
	Handler func(from wire.Address, message wire.Message)
	// OnIdle, if it is not nil, is called on the same goroutine after the last message that has arrived on a link.
	OnIdle func(from wire.Address)
	// Logger and Registerer may be nil.
	Logger     *slog.Logger
	Registerer prometheus.Registerer
	// IsAllowed decides whether a node may connect. If it is nil, all may.
	IsAllowed func(node wire.NodeID) bool
	// RefusesLinks makes Serve accept only the clients of the archive.
	RefusesLinks bool
}

// Mesh holds the links of one node. It implements wire.Sender and is safe for concurrent use.
type Mesh struct {
	onLinkUp          func(remote wire.Address)
	options           Options
	logger            *slog.Logger
	metrics           *metrics
	incarnation       uint64
	startedAt         time.Time
	attempts          atomic.Uint64
	fatalErrors       chan error
	archiveHandshakes *rate.Limiter

	// ctx ends when Close begins. isClosing is set just before, for the per-message paths.
	ctx       context.Context
	cancel    context.CancelFunc
	isClosing atomic.Bool

	// links is replaced under mu and never modified, so Send takes no lock.
	links atomic.Pointer[map[wire.Address]*link]
	mu    struct {
		sync.Mutex
		timeoutTicks map[wire.Address]int32
	}
}

// NewMesh returns a Mesh with no links. Call Serve or Dial to add some.
func NewMesh(options Options) *Mesh {
	m := &Mesh{
		options: options, logger: options.Logger, metrics: newMetrics(options.Registerer, options.Credentials),
		incarnation: rand.Uint64(), startedAt: time.Now(), fatalErrors: make(chan error, 1),
		archiveHandshakes: rate.NewLimiter(archiveHandshakesPerSecond, archiveHandshakeBurst),
	}
	if m.logger == nil {
		m.logger = slog.New(slog.DiscardHandler)
	}
	m.ctx, m.cancel = context.WithCancel(context.Background())
	m.links.Store(&map[wire.Address]*link{})
	m.mu.timeoutTicks = map[wire.Address]int32{}
	go m.runTicker()
	go m.runRevocationChecks()
	return m
}

// Send queues a message. It never blocks, and drops the message if the link is down or its queue is full.
func (m *Mesh) Send(to wire.Address, message wire.Message) {
	if link := m.enqueue(to, message); link != nil {
		notify(link.wake)
	}
}

// enqueue returns the link if message is the first in its queue, so that the caller must see to the write.
func (m *Mesh) enqueue(to wire.Address, message wire.Message) *link {
	link := m.getLink(to)
	if link == nil {
		m.metrics.lanes[to.Lane].droppedLinkDown.Inc()
	} else if link.enqueue(message) {
		return link
	}
	return nil
}

// GetSendQueueBytes returns the size of the messages to remote that its machine has not acknowledged yet.
func (m *Mesh) GetSendQueueBytes(remote wire.Address) int {
	link := m.getLink(remote)
	if link == nil {
		return 0
	}
	return int(link.queuedBytes.Load()+link.writingBytes.Load()) + link.writingSocket.Load().GetSendQueueBytes()
}

// IsConnected reports whether a link to remote exists and has shown recent progress.
func (m *Mesh) IsConnected(remote wire.Address) bool {
	link := m.getLink(remote)
	return link != nil && link.isAlive()
}

// Errors delivers an error after which the process must exit. It wraps ErrDuplicateProcess.
func (m *Mesh) Errors() <-chan error { return m.fatalErrors }

// Close stops Serve and all dialing, flushes the queues for at most 250 ms, and closes every link.
// It does not wait for a Handler call that is in progress.
func (m *Mesh) Close() {
	m.mu.Lock()
	m.isClosing.Store(true)
	m.mu.Unlock()
	m.cancel()
	links := *m.links.Load()
	for _, link := range links {
		notify(link.wake)
	}
	flushContext, cancel := context.WithTimeout(context.Background(), flushTimeout)
	defer cancel()
	for _, link := range links {
		select {
		case <-link.ctx.Done():
		case <-flushContext.Done():
			link.close(errClosed)
		}
	}
}

func (m *Mesh) getLink(remote wire.Address) *link { return (*m.links.Load())[remote] }

func (m *Mesh) runTicker() {
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	for {
		select {
		case <-m.ctx.Done():
			return
		case <-ticker.C:
			for _, link := range *m.links.Load() {
				link.tick()
			}
		}
	}
}

// install makes candidate the link to its remote address, or returns errClosed or the verdict against it.
func (m *Mesh) install(candidate *link, remoteHello hello) error {
	candidate.remoteHello, candidate.establishedAt = remoteHello, time.Now()
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.isClosing.Load() {
		return errClosed
	}
	if current := m.getLink(candidate.remote); current != nil {
		if result := judgeReplacement(current, remoteHello); result != verdictAccepted {
			return result
		}
		current.close(errReplaced)
	}
	candidate.timeoutTicks = max(minTimeoutTicks, m.mu.timeoutTicks[candidate.remote])
	links := maps.Clone(*m.links.Load())
	links[candidate.remote] = candidate
	m.links.Store(&links)
	m.metrics.setLinkUp(candidate.remote, true)
	context.AfterFunc(candidate.ctx, func() { m.uninstall(candidate) })
	return nil
}

// judgeReplacement decides whether the connection that sent candidate may replace current.
func judgeReplacement(current *link, candidate hello) verdict {
	switch {
	case candidate.Incarnation == current.remoteHello.Incarnation:
		if candidate.Attempt < current.remoteHello.Attempt {
			return verdictSuperseded
		}
		return verdictAccepted
	case !current.isAlive():
		return verdictAccepted
	case current.remoteHello.Uptime+time.Since(current.establishedAt) > candidate.Uptime:
		return verdictOlderProcess
	}
	return verdictNewerProcess
}

func (m *Mesh) uninstall(closed *link) {
	notify(closed.wake)
	reason := context.Cause(closed.ctx)
	m.mu.Lock()
	if time.Since(closed.establishedAt) >= stableLinkAge {
		delete(m.mu.timeoutTicks, closed.remote)
	} else if errors.Is(reason, errSilent) {
		m.mu.timeoutTicks[closed.remote] = min(2*closed.timeoutTicks, maxTimeoutTicks)
	}
	if m.getLink(closed.remote) == closed {
		links := maps.Clone(*m.links.Load())
		delete(links, closed.remote)
		m.links.Store(&links)
		m.metrics.setLinkUp(closed.remote, false)
	}
	m.mu.Unlock()
	if !m.isClosing.Load() {
		m.logger.Info("link down", "remote", closed.remote.String(), "reason", reason)
	}
}

// start runs an installed link whose hellos have been exchanged.
func (m *Mesh) start(installed *link) {
	_ = installed.renewal.reading.SetDeadline(time.Time{}) // If the connection is closed, the reader reports it.
	go installed.runWriter()
	go func() { installed.close(installed.runReader()) }()
	m.logger.Info("link up", "remote", installed.remote.String(), "message_version", installed.messageVersion)
	if m.onLinkUp != nil {
		m.onLinkUp(installed.remote)
	}
}

// SetLinkUpHandler sets the function that is called when a link is established, but not when it is renewed.
// Earlier messages to remote may have been lost. It must precede Dial and Serve.
func (m *Mesh) SetLinkUpHandler(handler func(remote wire.Address)) { m.onLinkUp = handler }

func (m *Mesh) newHello() hello {
	return hello{Incarnation: m.incarnation, Attempt: m.attempts.Add(1), Uptime: time.Since(m.startedAt)}
}
