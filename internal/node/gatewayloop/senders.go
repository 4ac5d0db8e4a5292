package gatewayloop

import (
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/ecrecover"
)

// recoveryChunkLength is the number of senders that one goroutine recovers, about 2 ms of work in vector lanes.
const recoveryChunkLength = 8 * ecrecover.BatchCount

// RequestSenders implements gateway.Environment. It leaves half of the cores to the loop and the connections.
func (f *Loop) RequestSenders(checks []chain.PaymentCheck) {
	go func() {
		var workers errgroup.Group
		workers.SetLimit(max(1, runtime.GOMAXPROCS(0)/2))
		for chunk := range slices.Chunk(checks, recoveryChunkLength) {
			workers.Go(func() error {
				chain.CheckPayments(f.Genesis, chunk)
				return nil
			})
		}
		_ = workers.Wait()
		f.Loop.Schedule(func(now monotime.Time) { f.Machine.HandleSenders(now, checks) })
	}()
}
