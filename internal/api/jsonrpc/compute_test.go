package jsonrpc

import (
	"testing"
	"testing/synctest"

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
