// Package client is the Go SDK of Zanzibar. A Client spreads its calls over several gateways and
// retries them safely; a Wallet pays through it; the Follow methods read the chain with no gap or
// repeat; a Verifier checks preconfirmations offline.
package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/zamora-pay/zanzibar/internal/api/access"
	"github.com/zamora-pay/zanzibar/internal/base/ctxtime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

const (
	defaultAttemptTimeout = 4 * time.Second
	// maxIdleConnections exceeds the concurrent calls of a busy server. Each call beyond it costs a TLS handshake.
	maxIdleConnections = 1024
	minRetryDelay      = 10 * time.Millisecond
	maxRetryDelay      = 500 * time.Millisecond
	// timeoutPenalty is how long failovers skip a gateway that timed out. Without it, each quick
	// refusal by the healthy gateways would cost another timeout.
	timeoutPenalty = 30 * time.Second
)

// Options configures a Client. The zero value of each field selects its default.
type Options struct {
	// AttemptTimeout bounds one request to one gateway, and starts again with each 4 KiB that is transferred. The default is 4 s. Keep it above 3 s if
	// payments can arrive out of order: a gateway holds such a payment until its sender has been idle for 2 s, or the call times out.
	AttemptTimeout time.Duration
	// HTTPClient sends the calls and the handshakes of subscriptions, so its credentials, proxy and TLS settings apply to both.
	HTTPClient *http.Client
	// Token gives the tokens that a private chain needs for reads. A URL's query parameter "token" takes precedence.
	Token TokenSource
	// OnFailover is called, possibly concurrently, when the client leaves a gateway. It must not block.
	OnFailover func(gatewayURL string, reason error)
}

// Client is a connection to one chain through a list of gateways. It uses one gateway until that
// fails, and then the next. A call retries until it has an answer or its context ends, so give the
// context a deadline. A Client is safe for concurrent use.
type Client struct {
	options  Options
	gateways []*gateway
	// failoverCount selects the current gateway, modulo their number.
	failoverCount atomic.Uint64
	genesis       atomic.Pointer[chain.Genesis]
	gasPrice      gasPriceCache
	outcomes      *outcomeCache
}

type gateway struct {
	// url is endpoint without its password. Neither has a token.
	url        string
	endpoint   *url.URL
	rpc        *rpc.Client
	httpClient *http.Client
	// tokens is nil without a token.
	tokens *tokenCache
	// maxBatchCalls is halved each time that the gateway refuses a request as too large.
	maxBatchCalls atomic.Int64
	// timeoutTime is when a request to the gateway last timed out, or nil.
	timeoutTime atomic.Pointer[time.Time]
}

func (g *gateway) isPenalized() bool {
	timeoutTime := g.timeoutTime.Load()
	return timeoutTime != nil && time.Since(*timeoutTime) < timeoutPenalty
}

// New returns a Client for gateways of one chain, in order of preference. A URL may have the scheme
// http, https, ws or wss. New makes no connection.
func New(gatewayURLs []string, options Options) (*Client, error) {
	if len(gatewayURLs) == 0 {
		return nil, errors.New("gatewayURLs is empty")
	}
	if options.AttemptTimeout <= 0 {
		options.AttemptTimeout = defaultAttemptTimeout
	}
	if options.HTTPClient == nil {
		options.HTTPClient = &http.Client{Transport: &http.Transport{
			Proxy: http.ProxyFromEnvironment, MaxIdleConnsPerHost: maxIdleConnections, IdleConnTimeout: 20 * time.Second,
			// A timeout ends only one stream of HTTP/2, so without pings every retry would use the same dead connection.
			HTTP2: &http.HTTP2Config{SendPingTimeout: options.AttemptTimeout / 2, PingTimeout: options.AttemptTimeout},
		}}
	}
	client := &Client{options: options, outcomes: newOutcomeCache(maxCachedOutcomes)}
	var tokens *tokenCache
	if options.Token != nil {
		tokens = newTokenCache(options.Token)
	}
	for _, gatewayURL := range gatewayURLs {
		next, err := newGateway(gatewayURL, newCallClient(options.HTTPClient), tokens)
		if err != nil {
			return nil, err
		}
		client.gateways = append(client.gateways, next)
	}
	return client, nil
}

func newGateway(gatewayURL string, httpClient *http.Client, tokens *tokenCache) (*gateway, error) {
	suffixes := map[string]string{"http": "", "ws": "", "https": "s", "wss": "s"}
	parsed, err := url.Parse(gatewayURL)
	if err != nil {
		// The outer error would quote the URL with its token.
		return nil, fmt.Errorf("invalid gateway URL: %w", errors.Unwrap(err))
	}
	if query := parsed.Query(); query.Has(access.TokenParameter) {
		tokens = newTokenCache(StaticToken(query.Get(access.TokenParameter)))
		query.Del(access.TokenParameter)
		parsed.RawQuery = query.Encode()
	}
	suffix, isKnown := suffixes[parsed.Scheme]
	if !isKnown || parsed.Host == "" {
		return nil, fmt.Errorf("invalid gateway URL %q: expected http://host:port or https://host:port", parsed.Redacted())
	}
	parsed.Path = strings.TrimSuffix(parsed.Path, "/")
	parsed.Scheme = "http" + suffix
	result := &gateway{url: parsed.Redacted(), endpoint: parsed, tokens: tokens}
	result.httpClient = result.withToken(httpClient)
	result.maxBatchCalls.Store(maxRequestPayments)
	result.rpc, err = rpc.DialOptions(context.Background(), parsed.String(), rpc.WithHTTPClient(result.httpClient))
	return result, err
}

// Close releases the idle connections. Close each Wallet first.
func (c *Client) Close() { c.options.HTTPClient.CloseIdleConnections() }

// selectGateway returns the current gateway, and a function that abandons it. Of concurrent
// failures at one gateway, only the first moves on.
func (c *Client) selectGateway() (current *gateway, failOver func(reason error)) {
	count := c.failoverCount.Load()
	current = c.gateways[count%uint64(len(c.gateways))]
	return current, func(reason error) {
		if netError, isNetError := errors.AsType[net.Error](reason); isNetError && netError.Timeout() {
			current.timeoutTime.Store(new(time.Now()))
			// What has silenced one connection, such as a NAT that lost its table, has usually silenced the idle ones too.
			c.options.HTTPClient.CloseIdleConnections()
		}
		if c.failoverCount.CompareAndSwap(count, c.findNextGateway(count)) && c.options.OnFailover != nil {
			c.options.OnFailover(current.url, reason)
		}
	}
}

// leaveGateway abandons the current gateway, whose answer was of no use.
func (c *Client) leaveGateway(reason error) {
	_, failOver := c.selectGateway()
	failOver(reason)
}

// getMaxBatchCalls returns the number of calls that the current gateway is expected to take in one request.
func (c *Client) getMaxBatchCalls() int {
	current, _ := c.selectGateway()
	return int(current.maxBatchCalls.Load())
}

// findNextGateway returns the failover count of the first other gateway without a penalty, or else of the next one.
func (c *Client) findNextGateway(count uint64) uint64 {
	gatewayCount := uint64(len(c.gateways))
	for next := count + 1; next < count+gatewayCount; next++ {
		if !c.gateways[next%gatewayCount].isPenalized() {
			return next
		}
	}
	return count + 1
}

// Call makes any JSON-RPC call that is safe to repeat, and decodes its answer into result. A
// definite refusal is an *Error.
func (c *Client) Call(ctx context.Context, result any, method string, params ...any) error {
	return c.retry(ctx, method, func(ctx context.Context, current *gateway) error {
		return convertError(current.rpc.CallContext(ctx, result, method, params...))
	})
}

// retry runs attempt on one gateway after another, until it succeeds or fails definitely.
func (c *Client) retry(ctx context.Context, method string, attempt func(context.Context, *gateway) error) error {
	var lastError error
	var refusals refusalCounter
	for failureCount := 0; ; failureCount++ {
		err := c.runAttempt(ctx, attempt)
		if err == nil || isConclusive(err) {
			return err
		}
		if err := refusals.countAttempt(c, err); err != nil {
			return fmt.Errorf("%s: %w", method, err)
		}
		if ctx.Err() == nil {
			lastError = err
		}
		if ctxtime.Sleep(ctx, computeResendDelay(failureCount, err)) != nil {
			return fmt.Errorf("%s: %w", method, describeCancellation(ctx, lastError))
		}
	}
}

// waitAfterMissingAnswer leaves a gateway that answered without what it should have had, and sleeps before the next attempt.
func (c *Client) waitAfterMissingAnswer(ctx context.Context, failureCount int, reason error) error {
	if c.leaveGateway(reason); ctxtime.Sleep(ctx, computeRetryDelay(failureCount)) != nil {
		return describeCancellation(ctx, reason)
	}
	return nil
}

// computeRetryDelay returns a random time that grows exponentially with failureCount.
func computeRetryDelay(failureCount int) time.Duration {
	limit := min(minRetryDelay<<min(failureCount, 16), maxRetryDelay)
	return limit/2 + rand.N(limit/2)
}

// GetGenesisHash returns the hash of block 0, which identifies the chain.
func (c *Client) GetGenesisHash(ctx context.Context) (common.Hash, error) {
	genesis, err := c.getGenesis(ctx)
	if err != nil {
		return common.Hash{}, err
	}
	return genesis.ComputeHash(), nil
}

// getGenesis returns the parameters that a gateway reports. They set fees and timeouts, and verify no proof.
func (c *Client) getGenesis(ctx context.Context) (*chain.Genesis, error) {
	if genesis := c.genesis.Load(); genesis != nil {
		return genesis, nil
	}
	genesis := new(chain.Genesis)
	if err := c.Call(ctx, genesis, "zanzibar_getGenesis"); err != nil {
		return nil, err
	}
	if err := genesis.Validate(); err != nil {
		return nil, err
	}
	c.genesis.Store(genesis)
	return genesis, nil
}
