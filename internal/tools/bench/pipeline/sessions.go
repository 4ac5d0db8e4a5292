package pipeline

import (
	"net/url"
	"sync"
	"time"

	"github.com/valyala/fasthttp"
	"github.com/valyala/fastjson"
)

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
}

// Session makes calls as one client does, with one HTTP request for each.
type Session struct {
	pool     *sessionPool
	request  fasthttp.Request
	response fasthttp.Response
	buffer   []byte
	parser   fastjson.Parser
}

type sessionPool struct {
	SessionOptions
	client  *fasthttp.HostClient
	workers sync.WaitGroup

	mu struct {
		sync.Mutex
		queue []uint32
		// idle holds the sessions that no worker uses. Their buffers are reused.
		idle        []*Session
		workerCount int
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
	return &sessionPool{SessionOptions: options, client: &fasthttp.HostClient{
		Addr: fasthttp.AddMissingPort(parsed.Host, isTLS), IsTLS: isTLS, MaxConns: options.MaxSessionCount,
		MaxIdemponentCallAttempts: 1, NoDefaultUserAgentHeader: true, ConnPoolStrategy: fasthttp.LIFO,
	}}, nil
}

func (p *sessionPool) Send(ids []uint32) {
	p.mu.Lock()
	p.mu.queue = append(p.mu.queue, ids...)
	startCount := min(len(ids), p.MaxSessionCount-p.mu.workerCount)
	p.mu.workerCount += startCount
	p.mu.Unlock()
	for range startCount {
		p.workers.Go(p.runQueued)
	}
}

// runQueued returns when the queue is empty.
func (p *sessionPool) runQueued() {
	p.mu.Lock()
	defer p.mu.Unlock()
	session := p.takeSession()
	for len(p.mu.queue) > 0 {
		id := p.mu.queue[0]
		p.mu.queue = p.mu.queue[1:]
		p.mu.Unlock()
		p.Handler.RunSession(id, session)
		p.mu.Lock()
	}
	p.mu.idle = append(p.mu.idle, session)
	p.mu.workerCount--
}

// takeSession needs p.mu.
func (p *sessionPool) takeSession() *Session {
	if last := len(p.mu.idle) - 1; last >= 0 {
		session := p.mu.idle[last]
		p.mu.idle = p.mu.idle[:last]
		return session
	}
	session := &Session{pool: p}
	session.request.SetRequestURI(p.URL)
	session.request.Header.SetMethod(fasthttp.MethodPost)
	session.request.Header.SetContentType("application/json")
	return session
}

func (p *sessionPool) Close() {
	p.mu.Lock()
	queue := p.mu.queue
	p.mu.queue = nil
	p.mu.Unlock()
	for _, id := range queue {
		p.Handler.CancelSession(id)
	}
	p.workers.Wait()
	p.client.CloseIdleConnections()
}

// SetToken sets the bearer token of the following calls. A handler sets one for all of its sessions or for none.
func (s *Session) SetToken(token string) {
	s.buffer = append(append(s.buffer[:0], "Bearer "...), token...)
	s.request.Header.SetBytesV(fasthttp.HeaderAuthorization, s.buffer)
}

// Call sends the members "method" and "params" that appendCall appends. The response is valid until the next call.
// It is nil if the request failed, or if the answer is not JSON.
func (s *Session) Call(appendCall func(buffer []byte) []byte) *fastjson.Value {
	s.buffer = append(s.buffer[:0], `{"jsonrpc":"2.0","id":1,`...)
	s.buffer = append(appendCall(s.buffer), '}')
	s.request.SetBodyRaw(s.buffer)
	if s.pool.client.DoTimeout(&s.request, &s.response, s.pool.Timeout) != nil {
		return nil
	}
	return ParseJSON(&s.parser, s.response.Body())
}
