package jsonrpc

import (
	"context"
	"net/netip"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/zamora-pay/zanzibar/internal/api/access"
	"github.com/zamora-pay/zanzibar/internal/base/ctxtime"
)

const outcomeDelay = 10 * time.Millisecond

// floodedServer answers each payment after outcomeDelay. Use it in a synctest bubble.
type floodedServer struct {
	*Server
	t                         *testing.T
	invalidCount, usefulCount atomic.Int64
}

func newFloodedServer(t *testing.T) *floodedServer {
	s := &floodedServer{Server: NewServer(Options{}), t: t}
	s.HandlePayments(access.RulePublic, func(calls []*Call) {
		for _, call := range calls {
			var outcome error
			if call.Method() == "invalid" {
				s.invalidCount.Add(1)
				outcome = Errorf(CodeInvalidInput, "insufficient funds")
			} else {
				s.usefulCount.Add(1)
			}
			time.AfterFunc(outcomeDelay, func() { call.Finish(nil, outcome) })
		}
	}, "useful", "invalid")
	return s
}

// postBatch returns the duration of an HTTP request with callCount calls of method.
func (s *floodedServer) postBatch(client, method string, callCount int) time.Duration {
	owner := &session{
		server: s.Server, ctx: s.callContext, pacer: readPacer{turns: s.readTurns},
		rates: s.clients.getRates(netip.MustParseAddr(client)),
	}
	body := "[" + strings.Join(slices.Repeat([]string{buildRequest("1", method, `"0xab"`)}, callCount), ",") + "]"
	start := time.Now()
	exchange, err := owner.answerMessage(strings.NewReader(body), int64(len(body)))
	if assert.NoError(s.t, err) {
		exchange.release()
	}
	return time.Since(start)
}

func TestFloodOfSmallRequestsIsLimitedAndDelaysNoUsefulPayment(t *testing.T) {
	const floodingClient, otherClient = "192.0.2.1", "192.0.2.2"
	// The limit is that of one core, whatever the machine.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	for name, flood := range map[string]struct {
		callCount    int
		readsAnswers bool
	}{
		"single calls":   {1, true},
		"small batches":  {freeWasteCount, true},
		"unread batches": {freeWasteCount, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			server := newFloodedServer(t)
			defer server.endDraining()
			ctx, stopFlood := context.WithCancel(t.Context())
			var requests sync.WaitGroup
			for range 100 {
				requests.Go(func() {
					post := func() { server.postBatch(floodingClient, "invalid", flood.callCount) }
					for ctx.Err() == nil {
						if flood.readsAnswers {
							post()
						} else {
							requests.Go(post)
							_ = ctxtime.Sleep(ctx, 200*time.Millisecond)
						}
					}
				})
			}
			time.Sleep(3 * time.Second)
			start, startCount := time.Now(), server.invalidCount.Load()
			for time.Since(start) < 2*floodDuration {
				assert.Equal(t, outcomeDelay, server.postBatch(floodingClient, "useful", 1), name)
				usefulCount := server.usefulCount.Load()
				assert.LessOrEqual(t, server.postBatch(floodingClient, "useful", 20), 2*outcomeDelay, name)
				assert.Equal(t, usefulCount+20, server.usefulCount.Load(), name)
				assert.Equal(t, outcomeDelay, server.postBatch(otherClient, "useful", 20), name)
				assert.Equal(t, outcomeDelay, server.postBatch(otherClient, "invalid", 1), name)
			}
			invalidRate := float64(server.invalidCount.Load()-startCount) / time.Since(start).Seconds()
			assert.Less(t, invalidRate, 1.5*wastePerCoreSecond, name)

			stopFlood()
			requests.Wait()
			time.Sleep(floodDuration + time.Second)
			assert.Equal(t, outcomeDelay, server.postBatch(floodingClient, "invalid", 20), name)
		})
	}
}

// The first payment of a batch may be ahead of its nonce, and then has no outcome before the second is submitted.
func TestProbeThatWaitsForItsPredecessorHoldsItOnlyBriefly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const client = "192.0.2.1"
		server := &floodedServer{Server: NewServer(Options{}), t: t}
		defer server.endDraining()
		var parked []*Call
		server.HandlePayments(access.RulePublic, func(calls []*Call) {
			if parked = append(parked, calls...); len(parked) == 2 {
				parked[1].Finish(nil, nil)
				parked[0].Finish(nil, nil)
			}
		}, "useful")
		server.clients.getRates(netip.MustParseAddr(client)).waste.floodEndsAt.Store(new(time.Now().Add(floodDuration)))
		assert.Less(t, server.postBatch(client, "useful", 2), 500*time.Millisecond)
	})
}
