package jsonrpc

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestComputeSlotsAreSharedFairlyByConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const floodCount = 100
		server := &Server{computeSlots: make(chan struct{}, 1)}
		computing := make(chan *Call, floodCount+1)
		startCalls := func(count int) *session {
			owner := &session{server: server, ctx: t.Context()}
			for range count {
				go func() {
					call := &Call{exchange: &exchange{session: owner}}
					_ = call.AcquireComputeSlot()
					computing <- call
				}()
			}
			synctest.Wait()
			return owner
		}
		startCalls(floodCount)
		other := startCalls(1)
		for index := range floodCount + 1 {
			require.Len(t, computing, 1)
			call := <-computing
			require.Equal(t, index == 2, call.exchange.session == other, "call %d", index)
			call.ReleaseComputeSlot()
			synctest.Wait()
		}
	})
}

// channelLock is a sync.Locker whose waiters can be counted.
type channelLock struct {
	token       chan struct{}
	waiterCount atomic.Int64
}

func (l *channelLock) Lock() {
	l.waiterCount.Add(1)
	l.token <- struct{}{}
	l.waiterCount.Add(-1)
}

func (l *channelLock) Unlock() { <-l.token }

func TestConnectionHasOneCallInTheQueueOfALock(t *testing.T) {
	shared := &channelLock{token: make(chan struct{}, 1)}
	shared.Lock()
	var calls sync.WaitGroup
	for _, owner := range []*session{{}, {}} {
		for range 10 {
			calls.Go(func() {
				(&Call{exchange: &exchange{session: owner}}).LockFairly(shared)
				shared.Unlock()
			})
		}
	}
	require.Eventually(t, func() bool { return shared.waiterCount.Load() >= 2 }, time.Minute, time.Millisecond)
	require.Never(t, func() bool { return shared.waiterCount.Load() > 2 }, 100*time.Millisecond, time.Millisecond)
	shared.Unlock()
	calls.Wait()
}
