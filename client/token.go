package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidwall/gjson"

	"github.com/zamora-pay/zanzibar/internal/api/access"
	"github.com/zamora-pay/zanzibar/internal/base/textfile"
)

const (
	// TokenVariable is the environment variable that FindTokenSource reads.
	TokenVariable = "ZANZIBAR_TOKEN"
	// maxRefusalBytes bounds what an error quotes of the body of status 401.
	maxRefusalBytes = 300
	// renewalTimeout bounds one call of a TokenSource.
	renewalTimeout = 30 * time.Second
	// maxOptionalTokenWait is how long after the start of a renewal a request that needs no token waits for it.
	maxOptionalTokenWait = 250 * time.Millisecond
)

// TokenSource returns a token for a private chain. A Client calls it before its first request, once three quarters of
// the token's lifetime have passed, and after a refusal. Its calls do not overlap, and ctx ends after 30 s.
type TokenSource = func(ctx context.Context) (string, error)

// StaticToken returns a source that cannot renew token.
func StaticToken(token string) TokenSource {
	return func(context.Context) (string, error) { return token, nil }
}

// FindTokenSource returns a source that reads the file at path anew for each renewal. If path is empty, it returns
// the token in TokenVariable, or nil if that is empty too.
func FindTokenSource(path string) (TokenSource, error) {
	if path == "" {
		if token := strings.TrimSpace(strings.TrimPrefix(os.Getenv(TokenVariable), "\ufeff")); token != "" {
			return StaticToken(token), nil
		}
		return nil, nil
	}
	source := func(context.Context) (string, error) {
		contents, err := textfile.Read(path)
		token := strings.TrimSpace(string(contents))
		if err == nil && len(strings.Fields(token)) != 1 {
			err = fmt.Errorf("%s does not hold one token", path)
		}
		return token, err
	}
	_, err := source(context.Background())
	return source, err
}

// tokenCache holds the current token of a source.
type tokenCache struct {
	source  TokenSource
	current atomic.Pointer[cachedToken]
	mu      struct {
		sync.Mutex
		// renewal is the call of source that is in progress, or nil.
		renewal *tokenRenewal
	}
}

// tokenRenewal is one call of a source. It outlives the request that starts it, which may have less time than it takes.
type tokenRenewal struct {
	startedAt time.Time
	// done is closed once token or err is set.
	done  chan struct{}
	token *cachedToken
	err   error
}

type cachedToken struct {
	text string
	// renewAt and expiresAt are zero if the token does not show its expiry.
	renewAt, expiresAt time.Time
	// isRefused is set while the last answer to the token is a refusal.
	isRefused atomic.Bool
}

func (t *cachedToken) isUsableUntil(deadline time.Time) bool {
	return !t.isRefused.Load() && (deadline.IsZero() || time.Now().Before(deadline))
}

func newTokenCache(source TokenSource) *tokenCache { return &tokenCache{source: source} }

// getToken keeps to a token that is due for renewal, while that fails or is in progress, until the token expires.
func (c *tokenCache) getToken(ctx context.Context, isOptional bool) (*cachedToken, error) {
	known := c.current.Load()
	if known != nil && known.isUsableUntil(known.renewAt) {
		return known, nil
	}
	renewal := c.joinRenewal(ctx, known)
	if renewal == nil || known != nil && known.isUsableUntil(known.expiresAt) {
		return c.current.Load(), nil
	}
	if isOptional {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, renewal.startedAt.Add(maxOptionalTokenWait))
		defer cancel()
	}
	select {
	case <-renewal.done:
		return renewal.token, renewal.err
	case <-ctx.Done():
		return nil, fmt.Errorf("get a token: %w", context.Cause(ctx))
	}
}

// joinRenewal returns the renewal in progress, or a new one. It returns nil if known has been replaced already.
func (c *tokenCache) joinRenewal(ctx context.Context, known *cachedToken) *tokenRenewal {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.current.Load() != known {
		return nil
	}
	if c.mu.renewal == nil {
		renewal := &tokenRenewal{startedAt: time.Now(), done: make(chan struct{})}
		c.mu.renewal = renewal
		go func() {
			renewal.token, renewal.err = c.fetchToken(context.WithoutCancel(ctx), known)
			c.mu.Lock()
			defer c.mu.Unlock()
			if renewal.err == nil {
				c.current.Store(renewal.token)
			}
			c.mu.renewal = nil
			close(renewal.done)
		}()
	}
	return c.mu.renewal
}

func (c *tokenCache) fetchToken(ctx context.Context, known *cachedToken) (*cachedToken, error) {
	ctx, cancel := context.WithTimeout(ctx, renewalTimeout)
	defer cancel()
	text, err := c.source(ctx)
	if err != nil {
		return nil, fmt.Errorf("get a token: %w", err)
	}
	renewed := &cachedToken{text: text, expiresAt: access.ReadExpiry(text)}
	if !renewed.expiresAt.IsZero() {
		renewed.renewAt = renewed.expiresAt.Add(-time.Until(renewed.expiresAt) / 4)
	}
	renewed.isRefused.Store(known != nil && known.text == text && known.isRefused.Load())
	return renewed, nil
}

// markRefused makes the next request ask the source. c may be nil.
func (c *tokenCache) markRefused() {
	if c == nil {
		return
	}
	if known := c.current.Load(); known != nil {
		known.isRefused.Store(true)
	}
}

type optionalTokenKey struct{}

// withOptionalToken marks the requests of calls that need no token. They go without one while the source has none
// that is accepted, so that an outage of the login service neither stops a payment nor hides its outcome.
func withOptionalToken(ctx context.Context) context.Context {
	return context.WithValue(ctx, optionalTokenKey{}, true)
}

// tokenTransport adds a token to the requests to one host, and turns status 401 into ErrUnauthorized.
type tokenTransport struct {
	http.RoundTripper
	host string
	// tokens is nil without a source.
	tokens *tokenCache
}

func (t tokenTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	token, err := t.selectToken(request)
	if err != nil {
		if request.Body != nil {
			_ = request.Body.Close()
		}
		return nil, err
	}
	if token != nil {
		request = addToken(request, token.text)
	}
	response, err := t.RoundTripper.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	isRefused := response.StatusCode == http.StatusUnauthorized
	if token != nil {
		token.isRefused.Store(isRefused)
	}
	if !isRefused {
		return response, nil
	}
	defer response.Body.Close()
	return nil, fmt.Errorf("%w: %s: %s", ErrUnauthorized, response.Status, readRefusal(response.Body))
}

func (t tokenTransport) selectToken(request *http.Request) (*cachedToken, error) {
	// A redirect may lead to another host.
	if t.tokens == nil || request.URL.Host != t.host {
		return nil, nil
	}
	isOptional := request.Context().Value(optionalTokenKey{}) != nil
	token, err := t.tokens.getToken(request.Context(), isOptional)
	if isOptional && (err != nil || token.isRefused.Load()) {
		return nil, nil
	}
	return token, err
}

// addToken uses the query if the Authorization header holds the credentials for a proxy.
func addToken(request *http.Request, token string) *http.Request {
	request = request.Clone(request.Context())
	if request.Header.Get("Authorization") == "" {
		request.Header.Set("Authorization", "Bearer "+token)
		return request
	}
	query := request.URL.Query()
	query.Set(access.TokenParameter, token)
	request.URL.RawQuery = query.Encode()
	return request
}

// readRefusal returns the message of the first JSON-RPC error in body, or else the start of body.
func readRefusal(body io.Reader) string {
	start, _ := io.ReadAll(io.LimitReader(body, 2*maxRefusalBytes)) // The status says enough without it.
	message := cmp.Or(gjson.GetBytes(start, "error.message").Str, gjson.GetBytes(start, "0.error.message").Str)
	return fmt.Sprintf("%.*s", maxRefusalBytes, cmp.Or(message, strings.TrimSpace(string(start))))
}

// withToken returns a copy of httpClient that sends the gateway's token.
func (g *gateway) withToken(httpClient *http.Client) *http.Client {
	authorized := *httpClient
	if authorized.Transport == nil {
		authorized.Transport = http.DefaultTransport
	}
	authorized.Transport = tokenTransport{RoundTripper: authorized.Transport, host: g.endpoint.Host, tokens: g.tokens}
	return &authorized
}

// refusalCounter decides when a call gives up for lack of rights.
type refusalCounter int

// countAttempt returns an ErrUnauthorized once every gateway has refused the call, and one has refused a renewed
// token. A single gateway may only lack a new key. The error wraps no *Error, which would pass for a payment's refusal.
func (r *refusalCounter) countAttempt(c *Client, err error) error {
	if !isUnauthorized(err) {
		return nil
	}
	*r++
	switch {
	case int(*r) <= len(c.gateways):
		return nil
	case errors.Is(err, ErrUnauthorized):
		return err
	}
	return fmt.Errorf("%w: %s", ErrUnauthorized, strings.TrimPrefix(err.Error(), "unauthorized: "))
}

func isUnauthorized(err error) bool {
	return errors.Is(err, ErrUnauthorized) || getCode(err) == codeUnauthorized || getErrorData(err).NeedsToken
}
