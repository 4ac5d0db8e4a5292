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
	"net/url"
	"strconv"
	"strings"
	"time"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"
	"golang.org/x/time/rate"

	"github.com/zamora-pay/zanzibar/internal/base/ctxtime"
)

const (
	requestTimeout = 15 * time.Second
	minRetryDelay  = 250 * time.Millisecond
	maxRetryDelay  = time.Minute
	// maxResponseBytes bounds what is read of a response in order to reuse its connection.
	maxResponseBytes = 64 << 10
	warningInterval  = 10 * time.Second
)

// sender posts the messages of one endpoint, on connections of its own.
type sender struct {
	endpoint *Endpoint
	client   *http.Client
	logger   *slog.Logger
	warnings rate.Sometimes
}

func newSender(endpoint *Endpoint, logger *slog.Logger) *sender {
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
	}
}

// deliverMessage retries until the endpoint has answered with a status of 2xx, or ctx ends.
func (s *sender) deliverMessage(ctx context.Context, delivered message) error {
	body, err := json.Marshal(delivered)
	if err != nil {
		return err
	}
	for delay := minRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		err := s.postMessage(ctx, delivered.id, body)
		if err == nil {
			return nil
		}
		if ctx.Err() == nil {
			s.warnings.Do(func() { s.logger.Warn("retrying a message", "id", delivered.id, "reason", err) })
		}
		if err := ctxtime.Sleep(ctx, delay/2+rand.N(delay/2)); err != nil {
			return err
		}
	}
}

// postMessage signs each attempt with its own time, because a receiver refuses an old one.
func (s *sender) postMessage(ctx context.Context, id string, body []byte) error {
	now := time.Now()
	var signatures []string
	for _, signer := range s.endpoint.signers {
		signature, err := signer.Sign(id, now, body)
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
	request.Header.Set(standardwebhooks.HeaderWebhookID, id)
	request.Header.Set(standardwebhooks.HeaderWebhookTimestamp, strconv.FormatInt(now.Unix(), 10))
	request.Header.Set(standardwebhooks.HeaderWebhookSignature, strings.Join(signatures, " "))
	response, err := s.client.Do(request)
	if err != nil {
		if urlError, hasURL := errors.AsType[*url.Error](err); hasURL {
			return urlError.Err // The URL may hold a credential.
		}
		return err
	}
	defer response.Body.Close()
	_, _ = io.CopyN(io.Discard, response.Body, maxResponseBytes) // Only the status counts.
	if response.StatusCode/100 != 2 {
		return fmt.Errorf("HTTP status %d, expected 2xx", response.StatusCode)
	}
	return nil
}
