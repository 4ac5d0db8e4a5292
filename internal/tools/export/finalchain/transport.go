package finalchain

import (
	"context"
	"net/http"
	"time"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

const (
	rawBlockMethod = "zanzibar_getRawBlock"
	// maxBlockResponseBytes is the hexadecimal form of the largest block, with a quarter more for its other entries.
	maxBlockResponseBytes = 2 * (chain.MaxBlockByteLimit + chain.MaxBlockByteLimit/4)
	maxOtherResponseBytes = 16 << 20

	maxIdleConnectionCount = 64
	idleConnectionTimeout  = 20 * time.Second
	pingTimeout            = 4 * time.Second
)

type responseLimitKey struct{}

// withResponseLimit returns a context in which a client of newHTTPClient reads no more than a result of method takes.
func withResponseLimit(ctx context.Context, method string) context.Context {
	if method == rawBlockMethod {
		return context.WithValue(ctx, responseLimitKey{}, int64(maxBlockResponseBytes))
	}
	return ctx
}

// limitedTransport keeps a node from exhausting the memory with an endless response.
type limitedTransport struct{ *http.Transport }

func (t limitedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := t.Transport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	byteLimit, hasLimit := request.Context().Value(responseLimitKey{}).(int64)
	if !hasLimit {
		byteLimit = maxOtherResponseBytes
	}
	response.Body = http.MaxBytesReader(nil, response.Body, byteLimit)
	return response, nil
}

func newHTTPClient() *http.Client {
	return &http.Client{Transport: limitedTransport{&http.Transport{
		Proxy: http.ProxyFromEnvironment, MaxIdleConnsPerHost: maxIdleConnectionCount, IdleConnTimeout: idleConnectionTimeout,
		// A timeout ends only one stream of HTTP/2, so without pings every retry would use the same dead connection.
		HTTP2: &http.HTTP2Config{SendPingTimeout: pingTimeout, PingTimeout: pingTimeout},
	}}}
}
