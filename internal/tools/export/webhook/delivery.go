package webhook

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"
	"golang.org/x/time/rate"

	"github.com/zamora-pay/zanzibar/internal/base/ctxtime"
)

const (
	requestTimeout = 15 * time.Second
	minRetryDelay  = 250 * time.Millisecond
	maxRetryDelay  = time.Minute
	// maxRetryUnits is maxRetryDelay in units of minRetryDelay.
	maxRetryUnits = 240
	// maxRetryAfter bounds the pause that a response can ask for.
	maxRetryAfter = time.Hour
	// A message is deferred after this many failures that it may have caused, which take about 12 s. A status of 4xx is
	// seldom temporary, so it counts for clientErrorWeight.
	maxMessageFailures = 7
	clientErrorWeight  = 3
	// maxResponseBytes bounds what is read of a response in order to reuse its connection.
	maxResponseBytes = 64 << 10
	warningInterval  = 10 * time.Second
)

// errGone reports the status 410, with which a receiver asks for no more messages.
var errGone = errors.New("HTTP status 410: the receiver wants no more messages; restart the exporter to resume")

// statusError is a status other than 2xx.
type statusError int

func (e statusError) Error() string { return fmt.Sprintf("HTTP status %d, expected 2xx", int(e)) }

// errUnreachable reports a failure before the endpoint got any of the message.
var errUnreachable = errors.New("no connection")

// weighFailure returns 0 for a failure that no message can cause, and else its share of maxMessageFailures.
func weighFailure(failure error) int {
	status, hasStatus := errors.AsType[statusError](failure)
	switch {
	case !hasStatus && errors.Is(failure, errUnreachable):
		return 0
	case !hasStatus:
		return 1
	case status/100 == 3, status == http.StatusUnauthorized, status == http.StatusNotFound,
		status == http.StatusTooManyRequests, status == http.StatusServiceUnavailable:
		return 0
	case status/100 == 4:
		return clientErrorWeight
	}
	return 1
}

// findFatalError returns nil if the endpoint may be tried again after failure.
func findFatalError(ctx context.Context, failure error) error {
	if errors.Is(failure, errGone) {
		return failure
	}
	return context.Cause(ctx)
}

// sender posts the messages of one endpoint, on connections of its own.
type sender struct {
	endpoint *Endpoint
	client   *http.Client
	logger   *slog.Logger
	warnings rate.Sometimes
	// retryUnit is minRetryDelay, except in tests.
	retryUnit time.Duration
	// resumeTime is the end of the pause that a Retry-After has asked for, or nil.
	resumeTime atomic.Pointer[time.Time]
}

func newSender(endpoint *Endpoint, logger *slog.Logger, retryUnit time.Duration) *sender {
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.MaxIdleConns = endpoint.concurrency
	transport.MaxIdleConnsPerHost = endpoint.concurrency
	// A timeout ends only one stream of HTTP/2, so without pings every retry would use the same dead connection.
	transport.HTTP2 = &http.HTTP2Config{SendPingTimeout: requestTimeout}
	client := &http.Client{
		Transport: transport, Timeout: requestTimeout,
		// A redirect would pass a payment to another host, or turn the request into a GET that counts as a delivery.
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
	return &sender{
		endpoint: endpoint, client: client, logger: logger, warnings: rate.Sometimes{Interval: warningInterval},
		retryUnit: retryUnit,
	}
}

// deliverMessage retries until the endpoint has answered with a status of 2xx. It returns in refusal the last failure
// once the weights of all reach maxFailures, and an error if ctx ends or the endpoint is gone.
func (s *sender) deliverMessage(ctx context.Context, delivered message, maxFailures int) (refusal, _ error) {
	for delay := s.retryUnit; ; delay = min(2*delay, s.retryUnit*maxRetryUnits) {
		failure := s.attemptMessage(ctx, delivered)
		if failure == nil {
			return nil, nil
		}
		if err := findFatalError(ctx, failure); err != nil {
			return nil, err
		}
		maxFailures -= weighFailure(failure)
		if maxFailures <= 0 {
			return failure, nil
		}
		if err := ctxtime.Sleep(ctx, delay/2+rand.N(delay/2)); err != nil {
			return nil, err
		}
	}
}

// attemptMessage posts a message, and if that is too large for the receiver, posts it without its long memos.
func (s *sender) attemptMessage(ctx context.Context, delivered message) error {
	err := s.postMessage(ctx, delivered)
	if errors.Is(err, statusError(http.StatusRequestEntityTooLarge)) {
		reduced, isReduced := omitLongMemos(delivered)
		if isReduced {
			err = s.postMessage(ctx, reduced)
		}
	}
	if err != nil && ctx.Err() == nil {
		s.warnings.Do(func() { s.logger.Warn("retrying a message", "id", delivered.id, "reason", err) })
	}
	return err
}

// recordRetryAfter takes the header of a failed response, which holds seconds or a date.
func (s *sender) recordRetryAfter(header string) {
	now := time.Now()
	resumeTime, err := http.ParseTime(header)
	if err != nil {
		seconds, err := strconv.ParseUint(header, 10, 32)
		if err != nil {
			return
		}
		resumeTime = now.Add(time.Duration(seconds) * time.Second)
	}
	s.resumeTime.Store(new(now.Add(min(resumeTime.Sub(now), maxRetryAfter))))
}

// postMessage signs each attempt with its own time, because a receiver refuses an old one.
func (s *sender) postMessage(ctx context.Context, delivered message) error {
	body, err := json.Marshal(delivered)
	if err != nil {
		return err
	}
	resumeTime := s.resumeTime.Load()
	if resumeTime != nil && time.Until(*resumeTime) > 0 {
		if err := ctxtime.Sleep(ctx, time.Until(*resumeTime)); err != nil {
			return err
		}
	}
	var isConnected atomic.Bool
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		GotConn: func(httptrace.GotConnInfo) { isConnected.Store(true) },
	})
	now := time.Now()
	var signatures []string
	for _, signer := range s.endpoint.signers {
		signature, err := signer.Sign(delivered.id, now, body)
		if err != nil {
			return err
		}
		signatures = append(signatures, signature)
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, s.endpoint.url, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set(standardwebhooks.HeaderWebhookID, delivered.id)
	request.Header.Set(standardwebhooks.HeaderWebhookTimestamp, strconv.FormatInt(now.Unix(), 10))
	request.Header.Set(standardwebhooks.HeaderWebhookSignature, strings.Join(signatures, " "))
	response, err := s.client.Do(request)
	if err != nil {
		if urlError, hasURL := errors.AsType[*url.Error](err); hasURL {
			err = urlError.Err // The URL may hold a credential.
		}
		if !isConnected.Load() {
			return fmt.Errorf("%w: %w", errUnreachable, err)
		}
		return err
	}
	defer response.Body.Close()
	_, _ = io.CopyN(io.Discard, response.Body, maxResponseBytes) // Only the status counts.
	switch {
	case response.StatusCode/100 == 2:
		return nil
	case response.StatusCode == http.StatusGone:
		return errGone
	case response.StatusCode != http.StatusRequestEntityTooLarge:
		// With 413, the header is about that message alone.
		s.recordRetryAfter(response.Header.Get("Retry-After"))
	}
	return statusError(response.StatusCode)
}
