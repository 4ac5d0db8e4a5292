package client

import (
	"context"
	"errors"
	"io"
	"net/http"
	"time"
)

// minProgressBytes is the least that a gateway must deliver of a large message within each timeout.
const minProgressBytes = 4 << 10

// stallTimer ends a context once too few bytes have arrived for its timeout. A limit for a whole message
// would fail a large one on a slow link at every try.
type stallTimer struct {
	timer   *time.Timer
	timeout time.Duration
}

type stallTimerKey struct{}

// withStallTimeout is context.WithTimeout, except that each minProgressBytes that the timer is told of start the timeout again.
// Its cause is context.DeadlineExceeded, while its error is context.Canceled.
func withStallTimeout(ctx context.Context, timeout time.Duration) (context.Context, *stallTimer, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	stall := &stallTimer{timeout: timeout, timer: time.AfterFunc(timeout, func() { cancel(context.DeadlineExceeded) })}
	return context.WithValue(ctx, stallTimerKey{}, stall), stall, func() {
		stall.timer.Stop()
		cancel(nil)
	}
}

// progressReader reports what it reads to a stallTimer.
type progressReader struct {
	io.Reader
	stall *stallTimer
	// byteCount is the number of bytes since the timer was last reset.
	byteCount int
}

func (r *progressReader) Read(buffer []byte) (int, error) {
	// The reader of a chunked body returns only when buffer is full.
	count, err := r.Reader.Read(buffer[:min(len(buffer), minProgressBytes)])
	if r.byteCount += count; r.byteCount >= minProgressBytes {
		r.byteCount = 0
		r.stall.timer.Reset(r.stall.timeout)
	}
	return count, err
}

// progressTransport reports the bodies of a request and its response to the stallTimer of the request's context.
type progressTransport struct{ http.RoundTripper }

func (t progressTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	stall, hasTimer := request.Context().Value(stallTimerKey{}).(*stallTimer)
	if !hasTimer {
		return t.RoundTripper.RoundTrip(request)
	}
	// A wrapped body is sent apart from its header, which costs a small request a second packet.
	if request.ContentLength > minProgressBytes {
		request = request.Clone(request.Context())
		request.Body = stall.watchBody(request.Body)
	}
	response, err := t.RoundTripper.RoundTrip(request)
	if err == nil {
		response.Body = stall.watchBody(response.Body)
	}
	return response, err
}

func (s *stallTimer) watchBody(body io.ReadCloser) io.ReadCloser {
	return struct {
		io.Reader
		io.Closer
	}{&progressReader{Reader: body, stall: s}, body}
}

// newCallClient returns a copy of httpClient whose requests and responses count as progress.
func newCallClient(httpClient *http.Client) *http.Client {
	callClient := *httpClient
	if callClient.Transport == nil {
		callClient.Transport = http.DefaultTransport
	}
	callClient.Transport = progressTransport{callClient.Transport}
	return &callClient
}

// errCallerDeadline is the failover reason for a gateway that was silent until the caller's deadline. It earns no
// penalty, since that deadline may be too short for any gateway.
var errCallerDeadline = errors.New("the gateway did not answer before the deadline of the call")

// runAttempt runs attempt on the current gateway, and leaves that gateway after an error that is not conclusive.
func (c *Client) runAttempt(ctx context.Context, attempt func(context.Context, *gateway) error) error {
	current, failOver := c.selectGateway()
	hadEnded := ctx.Err() != nil
	attemptContext, _, cancel := withStallTimeout(ctx, c.options.AttemptTimeout)
	defer cancel()
	err := attempt(attemptContext, current)
	if errors.Is(err, context.Canceled) && attemptContext.Err() != nil {
		err = context.Cause(attemptContext)
	}
	if getErrorData(err).NeedsToken {
		current.tokens.markRefused()
	}
	switch {
	case err == nil || isConclusive(err) || hadEnded:
	case ctx.Err() == nil:
		failOver(err)
	case errors.Is(ctx.Err(), context.DeadlineExceeded):
		failOver(errCallerDeadline)
	}
	return err
}
