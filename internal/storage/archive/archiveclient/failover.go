package archiveclient

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveapi"
)

const (
	// hedgeDelay is the wait for response headers before the next producer is asked as well.
	hedgeDelay = 100 * time.Millisecond
	// headerTimeout gives up on a producer. A snapshot request may also wait in that producer's queue.
	headerTimeout         = 2 * time.Second
	snapshotHeaderTimeout = 5 * time.Second
	// progressTimeout gives up on a body that has stopped arriving.
	progressTimeout = time.Second
	// suspicionDuration is how long a producer that failed or was slow is asked last.
	suspicionDuration = 3 * time.Second
	maxErrorBytes     = 512
	// maxDrainBytes is how much of an unneeded answer is read so that its connection can be used again.
	maxDrainBytes = 4 << 10
)

var (
	errNoProgress = errors.New("no progress within the timeout")
	errExcluded   = errors.New("not asked, because it has sent no inventory")
)

// bulkMethods have answers that are too large to let a request run that has lost a race.
var bulkMethods = []string{
	archiveapi.SnapshotMethod, archiveapi.BlockMethod, archiveapi.RangeMethod, archiveapi.SegmentMethod,
}

// exclusionKey is set in a context whose requests to source fail at once.
type exclusionKey struct{ source *producer }

// partlyPrunedError is an ErrUnavailable for which at least one producer answered ErrPruned.
type partlyPrunedError struct {
	error
	pruned error
}

func (e partlyPrunedError) Unwrap() error { return e.error }

func (e partlyPrunedError) Is(target error) bool { return target == chainview.ErrPartlyPruned }

// As finds the match of the pruned index, which must not make e an ErrPruned.
func (e partlyPrunedError) As(target any) bool {
	match, isMatchTarget := target.(**chainview.PrunedMatchError)
	return isMatchTarget && errors.As(e.pruned, match)
}

type producer struct {
	archiveapi.Endpoint
	fence *generationFence
	// suspectedAt is the time of the last failure, or nil.
	suspectedAt atomic.Pointer[time.Time]
}

func (p *producer) suspect() { p.suspectedAt.Store(new(time.Now())) }

func (p *producer) isSuspected() bool {
	suspectedAt := p.suspectedAt.Load()
	return suspectedAt != nil && time.Since(*suspectedAt) < suspicionDuration
}

// orderProducers returns the followers in rotation, then the leader, then the suspected producers.
func (c *Client) orderProducers() []*producer {
	var followers, leaders, suspected []*producer
	leader, hasLeader := c.getLeader()
	for _, candidate := range c.producers {
		switch {
		case candidate.isSuspected():
			suspected = append(suspected, candidate)
		case hasLeader && candidate.Node == leader:
			leaders = append(leaders, candidate)
		default:
			followers = append(followers, candidate)
		}
	}
	turn := c.rotation.Add(1)
	rotate := func(group []*producer) []*producer {
		first := turn % uint64(max(1, len(group)))
		return slices.Concat(group[first:], group[:first])
	}
	return slices.Concat(rotate(followers), leaders, rotate(suspected))
}

// response is an answer whose headers have arrived. Reading it fails once it makes no progress.
type response struct {
	*http.Response
	timer  *time.Timer
	cancel context.CancelCauseFunc
}

func (r *response) Read(data []byte) (int, error) {
	r.timer.Reset(progressTimeout)
	defer r.timer.Stop()
	return r.Body.Read(data)
}

func (r *response) close() {
	_ = r.Body.Close()
	r.cancel(nil)
}

// send returns a response with status 200 or 204, which the caller must close.
func (p *producer) send(ctx context.Context, method string, arguments *archiveapi.Query) (*response, error) {
	return p.post(ctx, method, chain.MustEncodeRLP(arguments))
}

// post is send for any body.
func (p *producer) post(ctx context.Context, method string, requestBody []byte) (*response, error) {
	if ctx.Value(exclusionKey{p}) != nil {
		return nil, errExcluded
	}
	ctx, cancel := context.WithCancelCause(ctx)
	timeout := headerTimeout
	if method == archiveapi.SnapshotMethod || method == archiveapi.IndexMethod {
		timeout = snapshotHeaderTimeout
	}
	answer := &response{cancel: cancel, timer: time.AfterFunc(timeout, func() { cancel(errNoProgress) })}
	defer answer.timer.Stop()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, p.BaseURL+archiveapi.PathPrefix+method, bytes.NewReader(requestBody))
	if err == nil {
		// The key with no value lets net/http repeat the request if an idle connection turns out to be closed.
		request.Header["Idempotency-Key"] = nil
		archiveapi.SetIntentScope(request.Header, chainview.GetIntentScope(ctx))
		answer.Response, err = p.Client.Do(request) //nolint:bodyclose // response.close closes it.
	}
	if err != nil {
		cancel(nil)
		return nil, err
	}
	if err := p.fence.checkAnswer(method, answer.Header); err != nil {
		answer.close()
		return nil, err
	}
	if answer.StatusCode == http.StatusOK || answer.StatusCode == http.StatusNoContent {
		return answer, nil
	}
	defer answer.close()
	body, _ := io.ReadAll(io.LimitReader(answer, maxErrorBytes))
	message := strings.TrimSpace(string(body))
	if answer.StatusCode == http.StatusGone {
		return nil, archiveapi.ParsePrunedError(message)
	}
	if answer.StatusCode == http.StatusNotFound {
		return nil, fmt.Errorf("status %d: %w", answer.StatusCode, chainview.ErrUnknownArchiveMethod)
	}
	return nil, fmt.Errorf("status %d: %s", answer.StatusCode, message)
}

// failures collects the errors of the producers for one query.
type failures struct {
	sources     []*producer
	messages    []string
	pruned      error
	prunedCount int
	// unsupported is the error for an answer of a protocol version that this release lacks, or nil.
	unsupported error
	// isMethodUnknown is set if a producer of an earlier release lacks the method.
	isMethodUnknown bool
}

func (f *failures) add(source *producer, err error) {
	f.sources = append(f.sources, source)
	f.messages = append(f.messages, fmt.Sprintf("%s: %s", source.Node, err))
	if errors.Is(err, chain.ErrUnsupportedProtocolVersion) {
		f.unsupported = err
	}
	f.isMethodUnknown = f.isMethodUnknown || errors.Is(err, chainview.ErrUnknownArchiveMethod)
	if errors.Is(err, chainview.ErrPruned) {
		if f.prunedCount++; !errors.Is(f.pruned, chainview.ErrPaymentPruned) {
			f.pruned = err
		}
	}
}

// summarize returns ErrPruned only if every failure was that: a producer out of reach may have the block.
func (f *failures) summarize() error {
	if f.unsupported != nil {
		return archiveapi.MarkUnavailable(f.unsupported)
	}
	if f.pruned != nil && f.prunedCount == len(f.messages) {
		return f.pruned
	}
	err := fmt.Errorf("%w: no producer gave the history: %s", chainview.ErrUnavailable, strings.Join(f.messages, "; "))
	if f.isMethodUnknown {
		err = fmt.Errorf("%w: %w", err, chainview.ErrUnknownArchiveMethod)
	}
	if f.pruned != nil {
		return partlyPrunedError{err, f.pruned}
	}
	return err
}

// call passes to consume the response of the first producer that answers. If the body or consume fails,
// it goes on with the other producers.
func (c *Client) call(ctx context.Context, method string, arguments *archiveapi.Query, consume func(*response) error) error {
	var failed failures
	for candidates := c.orderProducers(); len(candidates) > 0 && ctx.Err() == nil; {
		winner, answer, remaining := race(ctx, candidates, method, arguments, &failed)
		if answer == nil {
			break
		}
		err := consume(answer)
		answer.close()
		if err == nil {
			return nil
		}
		if ctx.Err() == nil {
			winner.suspect()
		}
		failed.add(winner, err)
		candidates = remaining
	}
	if ctx.Err() != nil {
		return archiveapi.MarkUnavailable(ctx.Err())
	}
	return failed.summarize()
}

// race asks candidates in order: the next one after each failure, and after each hedgeDelay. It returns the
// first response, or nil, and the other candidates that have not failed.
func race(ctx context.Context, candidates []*producer, method string, arguments *archiveapi.Query, failed *failures) (*producer, *response, []*producer) {
	type outcome struct {
		source *producer
		answer *response
		err    error
	}
	outcomes, isOver := make(chan outcome), make(chan struct{})
	pending := map[*producer]context.CancelFunc{}
	defer func() {
		close(isOver)
		for _, cancel := range pending {
			cancel()
		}
	}()
	remaining := slices.Clone(candidates)
	for next := 0; next < len(candidates) || len(pending) > 0; {
		var hedge <-chan time.Time
		if next < len(candidates) {
			source := candidates[next]
			attemptCtx, cancel := context.WithCancel(ctx)
			next, pending[source], hedge = next+1, cancel, time.After(hedgeDelay)
			// Canceling a request closes its connection. Under a flood of lookups, which makes them slow and so
			// hedged, each would cost the producer a TLS handshake. The timeouts still end a lookup that has lost.
			if !slices.Contains(bulkMethods, method) {
				attemptCtx = context.WithoutCancel(attemptCtx)
			}
			go func() {
				answer, err := source.send(attemptCtx, method, arguments)
				select {
				case outcomes <- outcome{source, answer, err}:
				case <-isOver:
					if err == nil {
						_, _ = io.CopyN(io.Discard, answer, maxDrainBytes)
						answer.close()
					}
				}
			}()
		}
		select {
		case <-ctx.Done():
			return nil, nil, nil
		case <-hedge:
			candidates[next-1].suspect()
		case result := <-outcomes:
			cancel := pending[result.source]
			delete(pending, result.source)
			remaining = slices.DeleteFunc(remaining, func(other *producer) bool { return other == result.source })
			if result.err == nil {
				result.answer.cancel = func(error) { cancel() }
				return result.source, result.answer, remaining
			}
			cancel()
			failed.add(result.source, result.err)
			isHealthy := errors.Is(result.err, chainview.ErrPruned) ||
				errors.Is(result.err, chainview.ErrUnknownArchiveMethod)
			if ctx.Err() == nil && !isHealthy {
				result.source.suspect()
			}
		}
	}
	return nil, nil, nil
}

// askAll asks every producer at once. It returns when all have answered or failed, or hedgeDelay after
// an answer that isEnough accepts. The error is nil only if all answered. A nil answer is status 204.
func askAll[Answer any](ctx context.Context, c *Client, method string, arguments *archiveapi.Query, isEnough func(*Answer) bool) ([]*Answer, error) {
	answers, failed := collectAnswers(ctx, c, method, arguments, isEnough)
	if len(answers) == 0 || len(failed.messages) > 0 {
		return answers, failed.summarize()
	}
	return answers, nil
}

// collectAnswers is askAll with the failure of each producer.
func collectAnswers[Answer any](ctx context.Context, c *Client, method string, arguments *archiveapi.Query, isEnough func(*Answer) bool) (answers []*Answer, failed failures) {
	type outcome struct {
		source *producer
		answer *Answer
		err    error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	sources := c.listAskedProducers(ctx)
	outcomes := make(chan outcome, len(sources))
	for _, source := range sources {
		go func() {
			result := outcome{source: source}
			var received *response
			if received, result.err = source.send(ctx, method, arguments); result.err == nil {
				result.answer, result.err = decodeAnswer[Answer](received)
				received.close()
			}
			outcomes <- result
		}()
	}
	for range sources {
		result := <-outcomes
		if result.err != nil {
			failed.add(result.source, result.err)
			continue
		}
		if answers = append(answers, result.answer); result.answer != nil && isEnough(result.answer) {
			defer time.AfterFunc(hedgeDelay, cancel).Stop()
		}
	}
	return answers, failed
}
