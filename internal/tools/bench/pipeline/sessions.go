package pipeline

import (
	"crypto/tls"
	"net/url"
	"slices"
	"sync"
	"time"

	"github.com/valyala/fasthttp"
	"golang.org/x/sync/errgroup"
)

// maxConcurrentDials stays far below a listener's backlog.
const maxConcurrentDials = 32

// SessionHandler makes the calls of sessions. Each id that is passed to Send ends in exactly one call of its methods.
type SessionHandler interface {
	// RunSession makes any number of calls, one after the other.
	RunSession(id uint32, session *Session)
	// CancelSession reports a session that had not started when its connection was closed.
	CancelSession(id uint32)
}

// SessionOptions configure NewSessions.
type SessionOptions struct {
	URL     string
	Handler SessionHandler
	// Timeout bounds the wait for each response.
	Timeout time.Duration
	// MaxSessionCount bounds the sessions in progress, and so the HTTP connections. Further ones wait, in order.
	MaxSessionCount int
	// OpenSessionCount sessions connect before NewSessions returns, as the pool of a load balancer has before a load.
	OpenSessionCount int
}

// sessionPool runs each Session on a worker goroutine, which keeps its grown stack while it is idle.
type sessionPool struct {
	SessionOptions
	address string
	// tlsConfig is nil for plain HTTP.
	tlsConfig *tls.Config
	workers   sync.WaitGroup

	mu struct {
		sync.Mutex
		// queue is empty unless idle is. The last element of idle is used first.
		queue       []uint32
		idle        []*Session
		workerCount int
		isClosed    bool
	}
}

// NewSessions returns a Connection for clients that each have their own token, which rules out a shared WebSocket.
// They share kept-alive HTTP connections, as behind a load balancer. Its Close waits for the sessions in progress.
func NewSessions(options SessionOptions) (Connection, error) {
	parsed, err := url.Parse(options.URL)
	if err != nil {
		return nil, err
	}
	isTLS := parsed.Scheme == "https"
	pool := &sessionPool{SessionOptions: options, address: fasthttp.AddMissingPort(parsed.Host, isTLS)}
	if isTLS {
		pool.tlsConfig = &tls.Config{ServerName: parsed.Hostname(), ClientSessionCache: tls.NewLRUClientSessionCache(0)}
	}
	pool.openIdleSessions(min(options.OpenSessionCount, options.MaxSessionCount))
	return pool, nil
}

// openIdleSessions leaves a connection that fails to the session's first call.
func (p *sessionPool) openIdleSessions(count int) {
	var dials errgroup.Group
	dials.SetLimit(maxConcurrentDials)
	deadline := time.Now().Add(p.Timeout)
	for range count {
		session := newSession(p)
		p.mu.idle = append(p.mu.idle, session)
		dials.Go(func() error {
			session.calledAt = time.Now()
			return session.connect(deadline)
		})
	}
	_ = dials.Wait()
	p.mu.workerCount = count
	for _, session := range p.mu.idle {
		p.workers.Go(func() { p.runWorker(session) })
	}
}

// Send wakes the workers after it has released the lock: each worker takes it, and a wake-up is slow.
func (p *sessionPool) Send(ids []uint32) {
	sessions, newCount := p.reserveSessions(ids)
	for index, session := range sessions {
		session.assigned <- ids[index]
	}
	for _, id := range ids[len(sessions):][:newCount] {
		go func() {
			defer p.workers.Done()
			session := newSession(p)
			session.assigned <- id
			p.runWorker(session)
		}()
	}
}

// reserveSessions returns idle sessions for the first ids, and how many of the next get new ones. It queues the rest.
func (p *sessionPool) reserveSessions(ids []uint32) (sessions []*Session, newCount int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	keptCount := max(0, len(p.mu.idle)-len(ids))
	sessions = slices.Clone(p.mu.idle[keptCount:])
	p.mu.idle = p.mu.idle[:keptCount]
	newCount = min(len(ids)-len(sessions), p.MaxSessionCount-p.mu.workerCount)
	p.mu.workerCount += newCount
	p.workers.Add(newCount)
	p.mu.queue = append(p.mu.queue, ids[len(sessions)+newCount:]...)
	return sessions, newCount
}

func (p *sessionPool) runWorker(session *Session) {
	defer session.disconnect()
	for id := range session.assigned {
		p.Handler.RunSession(id, session)
		p.assignNext(session)
	}
}

// assignNext gives session the first id of the queue, or makes it idle.
func (p *sessionPool) assignNext(session *Session) {
	p.mu.Lock()
	defer p.mu.Unlock()
	switch {
	case len(p.mu.queue) > 0:
		session.assigned <- p.mu.queue[0]
		p.mu.queue = p.mu.queue[1:]
	case p.mu.isClosed:
		close(session.assigned)
	default:
		p.mu.idle = append(p.mu.idle, session)
	}
}

func (p *sessionPool) Close() {
	p.mu.Lock()
	queue := p.mu.queue
	for _, session := range p.mu.idle {
		close(session.assigned)
	}
	p.mu.queue = nil
	p.mu.idle = nil
	p.mu.isClosed = true
	p.mu.Unlock()
	for _, id := range queue {
		p.Handler.CancelSession(id)
	}
	p.workers.Wait()
}
