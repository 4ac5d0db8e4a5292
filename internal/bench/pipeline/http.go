package pipeline

import (
	"errors"
	"slices"
	"sync"

	"github.com/valyala/fasthttp"
	"github.com/valyala/fastjson"
)

// maxHTTPConnections bounds the requests in flight to one server.
const maxHTTPConnections = 1024

var parserPool fastjson.ParserPool

type httpConnection struct {
	Options
	client   *fasthttp.Client
	requests sync.WaitGroup
}

// NewHTTP returns a Connection that makes one request per batch, on kept-alive connections.
// Its Close waits for the requests in flight.
func NewHTTP(options Options) Connection {
	return &httpConnection{Options: options, client: &fasthttp.Client{
		MaxConnsPerHost: maxHTTPConnections, MaxIdemponentCallAttempts: 1, NoDefaultUserAgentHeader: true,
	}}
}

func (c *httpConnection) Send(ids []uint32) {
	for batch := range slices.Chunk(slices.Clone(ids), c.BatchSize) {
		c.requests.Go(func() { c.post(batch) })
	}
}

func (c *httpConnection) post(ids []uint32) {
	request, response := fasthttp.AcquireRequest(), fasthttp.AcquireResponse()
	defer fasthttp.ReleaseRequest(request)
	defer fasthttp.ReleaseResponse(response)
	request.SetRequestURI(c.URL)
	request.Header.SetMethod(fasthttp.MethodPost)
	request.Header.SetContentType("application/json")
	request.SwapBody(c.appendMessage(request.SwapBody(nil)[:0], ids))
	if err := c.client.DoTimeout(request, response, c.Timeout); err != nil {
		c.failCalls(ids, !errors.Is(err, fasthttp.ErrNoFreeConns))
		return
	}
	parser := parserPool.Get()
	defer parserPool.Put(parser)
	c.dispatchResponses(parser, response.Body(), func(id uint32) bool {
		index := slices.Index(ids, id)
		if index >= 0 {
			ids[index] = ids[0]
			ids = ids[1:]
		}
		return index >= 0
	})
	c.failCalls(ids, true)
}

func (c *httpConnection) Close() {
	c.requests.Wait()
	c.client.CloseIdleConnections()
}
