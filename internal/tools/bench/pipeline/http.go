package pipeline

import (
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/valyala/fasthttp"
	"github.com/valyala/fastjson"
)

const (
	// maxHTTPConnections bounds the requests in flight to one server. The wait of a further one counts in its latency.
	maxHTTPConnections = 1024
	maxQueuedRequests  = 1 << 14
)

var parsers fastjson.ParserPool

type httpConnection struct {
	Options
	client   *fasthttp.Client
	requests sync.WaitGroup
	// queue feeds the goroutines of a pool. It is nil if each request has its own.
	queue    chan []uint32
	isClosed atomic.Bool
}

// NewHTTP returns a Connection that makes one request per batch, on kept-alive connections.
// Its Close waits for the requests in flight.
func NewHTTP(options Options) Connection {
	c := &httpConnection{Options: options, client: &fasthttp.Client{
		MaxConnsPerHost: max(maxHTTPConnections, options.HTTPPoolSize), MaxConnWaitTimeout: options.Timeout,
		MaxIdemponentCallAttempts: 1, NoDefaultUserAgentHeader: true,
	}}
	if options.HTTPPoolSize > 0 {
		c.queue = make(chan []uint32, maxQueuedRequests)
	}
	for range options.HTTPPoolSize {
		c.requests.Go(c.postQueued)
	}
	if strings.HasPrefix(options.URL, "https:") {
		c.openConnections(min(options.OpenTLSCount, maxHTTPConnections))
	}
	return c
}

// openConnections makes count requests at once, which open about as many connections.
func (c *httpConnection) openConnections(count int) {
	var requests sync.WaitGroup
	for range count {
		// A failure shows in the load.
		requests.Go(func() { _, _, _ = c.client.GetTimeout(nil, c.URL, c.Timeout) })
	}
	requests.Wait()
}

func (c *httpConnection) Send(ids []uint32) {
	for batch := range slices.Chunk(slices.Clone(ids), c.BatchSize) {
		if c.queue == nil {
			c.requests.Go(func() { c.post(batch) })
			continue
		}
		select {
		case c.queue <- batch:
		default:
			c.failCalls(batch, false)
		}
	}
}

func (c *httpConnection) postQueued() {
	for batch := range c.queue {
		if c.isClosed.Load() {
			c.failCalls(batch, false)
		} else {
			c.post(batch)
		}
	}
}

func (c *httpConnection) post(ids []uint32) {
	request, response := fasthttp.AcquireRequest(), fasthttp.AcquireResponse()
	defer fasthttp.ReleaseRequest(request)
	defer fasthttp.ReleaseResponse(response)
	request.SetRequestURI(c.URL)
	if c.Token != "" {
		request.Header.Set(fasthttp.HeaderAuthorization, "Bearer "+c.Token)
	}
	request.Header.SetMethod(fasthttp.MethodPost)
	request.Header.SetContentType("application/json")
	c.Handler.RecordSends(ids)
	request.SwapBody(c.appendMessage(request.SwapBody(nil)[:0], ids))
	if err := c.client.DoTimeout(request, response, c.Timeout); err != nil {
		c.failCalls(ids, !errors.Is(err, fasthttp.ErrNoFreeConns))
		return
	}
	parser := parsers.Get()
	defer parsers.Put(parser)
	claimCall := func(id uint32) bool {
		index := slices.Index(ids, id)
		if index >= 0 {
			ids[index] = ids[0]
			ids = ids[1:]
		}
		return index >= 0
	}
	c.Handler.HandleResponses(func(yield func(uint32, Response) bool) {
		yieldResponses(parser, response.Body(), claimCall, yield)
	})
	c.failCalls(ids, true)
}

func (c *httpConnection) Close() {
	if !c.isClosed.Swap(true) && c.queue != nil {
		close(c.queue)
	}
	c.requests.Wait()
	c.client.CloseIdleConnections()
}
