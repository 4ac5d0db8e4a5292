package bench

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"runtime"
	"time"

	"github.com/ethereum/go-ethereum/rpc"

	"github.com/zamora-pay/zanzibar/internal/api/access"
	"github.com/zamora-pay/zanzibar/internal/api/jsonrpc"
	"github.com/zamora-pay/zanzibar/internal/tools/provision"
)

const (
	// minTokenMargin is how long a token must outlast the load, for the signing before it and the checks after it.
	minTokenMargin = 2 * time.Minute
	// issuedTokenMargin is that time for a token that the run issues itself.
	issuedTokenMargin = 24 * time.Hour
)

// fetchToken returns the token of one run, or "". A renewal would make every WebSocket reconnect within the
// measurement, so each run gets a token that outlasts it.
func (c *Cluster) fetchToken(ctx context.Context, loadEnd time.Time) (string, error) {
	if c.Token == nil && c.issuer != nil {
		return c.issuer.IssueToken(access.Scope{IsOperator: true}, loadEnd.Add(issuedTokenMargin))
	}
	if c.Token == nil {
		return "", nil
	}
	token, err := c.Token(ctx)
	if err != nil {
		return "", fmt.Errorf("get a token: %w", err)
	}
	expiresAt := access.ReadExpiry(token)
	if neededUntil := loadEnd.Add(minTokenMargin); !expiresAt.IsZero() && expiresAt.Before(neededUntil) {
		return "", fmt.Errorf("the token expires at %s, expected one that lasts the whole run, until %s",
			expiresAt.Format(time.RFC3339), neededUntil.Format(time.RFC3339))
	}
	return token, nil
}

// issueSenderTokens returns an address token for each account in senders, by account, or nil on a public chain.
func (r *run) issueSenderTokens(ctx context.Context, senders []uint32) ([]string, error) {
	if r.cluster.issuer == nil {
		return nil, nil
	}
	r.logf("issuing tokens for %d senders", len(senders))
	expiresAt := r.estimateLoadEnd().Add(issuedTokenMargin)
	tokens := make([]string, len(r.addresses))
	err := runInChunks(ctx, len(senders), signingChunkSize, runtime.GOMAXPROCS(0), func(start, end int) error {
		for _, account := range senders[start:end] {
			scope := access.Scope{Addresses: r.addresses[account : account+1]}
			token, err := r.cluster.issuer.IssueToken(scope, expiresAt)
			if err != nil {
				return err
			}
			tokens[account] = token
		}
		return nil
	})
	return tokens, err
}

// estimateLoadEnd leaves out the time for signing.
func (r *run) estimateLoadEnd() time.Time {
	return time.Now().Add(max(0, time.Until(r.options.StartAt)) + r.workload.Duration)
}

// UseTokenKey makes each run without a Token issue an operator token with the key in a cluster directory.
func (c *Cluster) UseTokenKey(directory string) (err error) {
	c.issuer, err = provision.OpenTokenIssuer(directory)
	return err
}

// bearerTransport sends token, unless that is empty.
type bearerTransport struct {
	*http.Transport
	token string
}

func (t bearerTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if t.token != "" {
		request = request.Clone(request.Context())
		request.Header.Set("Authorization", "Bearer "+t.token)
	}
	return t.Transport.RoundTrip(request)
}

func isUnauthorized(err error) bool {
	if httpError, isHTTPError := errors.AsType[rpc.HTTPError](err); isHTTPError {
		return httpError.StatusCode == http.StatusUnauthorized
	}
	rpcError, isRPCError := errors.AsType[rpc.Error](err)
	return isRPCError && rpcError.ErrorCode() == jsonrpc.CodeUnauthorized
}
