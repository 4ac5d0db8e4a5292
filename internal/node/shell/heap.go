package shell

import (
	"sync"

	"github.com/zamora-pay/zanzibar/internal/node/heap"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// reserveHeap runs once, although Run may start a node again.
// A second reservation would lie past the heap that is in use.
var reserveHeap = sync.OnceValue(heap.Reserve)

// getHeapBytesPerRate returns 0 for a node that does not hold the chain's payments.
func (p *Process) getHeapBytesPerRate() uint64 {
	switch {
	case p.ID.Role == wire.RoleProducer:
		return heap.ProducerBytesPerRate
	case p.ID.Role == wire.RoleBroker:
		return heap.BrokerBytesPerRate
	case p.ID.Role == wire.RoleGateway && !p.IsLightGateway():
		return heap.GatewayBytesPerRate
	default:
		return 0
	}
}

func (p *Process) startHeapTasks() error {
	peakBytes, err := heap.GetPeakBytes(p.getHeapBytesPerRate())
	if err != nil {
		return err
	}
	// The other roles have a small heap.
	if p.ID.Role.ServesWallets() || peakBytes > 0 {
		region := reserveHeap()
		peakBytes = region.LimitPeakBytes(peakBytes)
		p.RunTask(func() {
			if err := region.Populate(p.Context, peakBytes); err != nil {
				p.Logger.Warn("a growing heap will add latency", "error", err)
			}
		})
	}
	p.RunTask(func() { heap.PaceCollector(p.Context, peakBytes) })
	return nil
}
