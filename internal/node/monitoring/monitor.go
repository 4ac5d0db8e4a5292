// Package monitoring turns the snapshots that a node's event loops publish into metrics and a report.
//
// An event loop only stores a pointer or adds to a counter. It shares no lock with a scrape.
package monitoring

import (
	"context"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/zamora-pay/zanzibar/internal/broker"
	"github.com/zamora-pay/zanzibar/internal/gateway"
	"github.com/zamora-pay/zanzibar/internal/node/starvation"
	"github.com/zamora-pay/zanzibar/internal/producer"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

const (
	// HistorySeconds is the span of the recent block gaps and latencies.
	HistorySeconds = 60
	// StallThreshold is the age of its newest snapshot at which an event loop counts as stalled.
	StallThreshold = time.Second
)

// clockOrigin lets an atomic integer hold a reading of the monotonic clock.
var clockOrigin = time.Now()

// Snapshot is the newest status of one event loop.
type Snapshot[T any] struct {
	value    atomic.Pointer[T]
	storedAt atomic.Int64
}

// Store publishes status, which must not be modified afterwards.
func (s *Snapshot[T]) Store(status *T) {
	s.storedAt.Store(int64(time.Since(clockOrigin)))
	s.value.Store(status)
}

// Load returns the newest status, or nil before the first.
func (s *Snapshot[T]) Load() *T { return s.value.Load() }

func (s *Snapshot[T]) getAge() time.Duration {
	storedAt := time.Duration(s.storedAt.Load())
	return time.Since(clockOrigin) - storedAt
}

// Chain is the part of chainview.Backend that takes no lock.
type Chain interface {
	voidReader
	GetView() (*chainview.View, <-chan struct{})
	GetFreshness() chainview.Freshness
}

// OutageDescriber is a Chain whose freshness depends on more than its view.
type OutageDescriber interface {
	// DescribeOutage returns what reduces the freshness below that of the view, or "".
	DescribeOutage() string
}

// Archive is the part of archive.Store that does not block.
type Archive interface {
	DurableHeight() uint64
	CountMissingBlocks() uint64
	CountUncopiedBlocks() uint64
}

// Links is the part of transport.Mesh that lists the working links.
type Links interface {
	ListConnectedNodes() []wire.NodeID
}

// Options are the inputs of New.
type Options struct {
	Node    wire.NodeID
	Genesis *chain.Genesis
	Version string
	Logger  *slog.Logger
	// CheckReady returns why the node should get no traffic, or nil.
	CheckReady func() error
}

// Monitor observes one node. It is a prometheus.Collector, and is safe for concurrent use.
type Monitor struct {
	Producer Snapshot[producer.Status]
	Broker   Snapshot[broker.Status]
	Gateway  Snapshot[gateway.Status]
	// Starvation runs only in a gateway.
	Starvation starvation.Detector

	options   Options
	startedAt time.Time
	chain     atomic.Pointer[Chain]
	archive   atomic.Pointer[Archive]
	links     atomic.Pointer[Links]
	blocks    *blockObserver
	voids     voidObserver
	latencies latencyRecorder
	admission admissionObserver
}

// New returns the monitor of a starting node.
func New(options Options) *Monitor {
	return &Monitor{
		options: options, startedAt: time.Now(), blocks: newBlockObserver(options.Genesis.Interval(), options.Logger),
		voids: voidObserver{logger: options.Logger},
	}
}

// SetArchive adds a producer's archive.
func (m *Monitor) SetArchive(archive Archive) { m.archive.Store(&archive) }

// SetLinks adds the node's mesh.
func (m *Monitor) SetLinks(links Links) { m.links.Store(&links) }

// Run rotates the latency history and logs stalls of the event loops, until ctx ends.
func (m *Monitor) Run(ctx context.Context) {
	ticker := time.NewTicker(time.Second)
	defer ticker.Stop()
	wasStalled := map[string]bool{}
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		m.latencies.finishSecond()
		for loop, age := range m.getLoopAges() {
			if isStalled := age > StallThreshold; isStalled && !wasStalled[loop] {
				m.options.Logger.Warn("event loop stalled", "loop", loop, "snapshot_age", age)
			} else if !isStalled && wasStalled[loop] {
				m.options.Logger.Info("event loop resumed", "loop", loop)
			}
			wasStalled[loop] = age > StallThreshold
		}
	}
}

// getLoopAges returns the age of the snapshot of each event loop that has started.
func (m *Monitor) getLoopAges() map[string]time.Duration {
	ages := map[string]time.Duration{}
	if m.Producer.Load() != nil {
		ages[wire.RoleProducer.String()] = m.Producer.getAge()
	}
	if m.Broker.Load() != nil {
		ages[wire.RoleBroker.String()] = m.Broker.getAge()
	}
	if m.Gateway.Load() != nil {
		ages[wire.RoleGateway.String()] = m.Gateway.getAge()
	}
	return ages
}

// CheckHistory returns an error while a producer has yet to copy a part of the history that a peer may hold.
// An operator replaces the next disk once this producer is ready, so that peer's copy may be the last.
func (m *Monitor) CheckHistory() error {
	archive := m.archive.Load()
	if archive == nil {
		return nil
	}
	if blockCount := (*archive).CountUncopiedBlocks(); blockCount > 0 {
		return fmt.Errorf("the producer has yet to copy the history of %d blocks from its peers", blockCount)
	}
	return nil
}
