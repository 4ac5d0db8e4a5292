package gatewayloop

import (
	"context"
	"fmt"
	"time"

	"github.com/zamora-pay/zanzibar/internal/api/jsonrpc"
	"github.com/zamora-pay/zanzibar/internal/base/ctxtime"
	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
)

const (
	startupPollPeriod = 2 * time.Millisecond
	// catchUpStallTimeout ends the wait for final blocks that no producer in reach has, as after the loss of a majority.
	catchUpStallTimeout = 10 * time.Second
)

// catchUpProgress tells a gateway that is catching up from one that stays behind.
type catchUpProgress struct {
	stallTimeout time.Duration
	finalHeight  uint64
	advancedAt   monotime.Time
}

// isLoading reports whether the gateway is restoring its state, for which view is nil, or is behind and has recently
// got a final block.
func (p *catchUpProgress) isLoading(now monotime.Time, view *chainview.View, isBehind bool) bool {
	if view == nil {
		p.advancedAt = now
		return true
	}
	if view.Final.Block != p.finalHeight {
		p.finalHeight = view.Final.Block
		p.advancedAt = now
	}
	return isBehind && now-p.advancedAt < p.stallTimeout
}

// waitUntilServing returns true once a starting gateway has a fresh view. Until then its port stays closed, which every
// balancer answers by trying another node. A gateway that has nothing to load, or no producer to load it from, gives up
// after chainview.BriefOutageDuration, and then tells its clients that it is cut off.
func (b *backend) waitUntilServing(ctx context.Context, hasProducerLink func() bool) bool {
	f := b.follower
	progress := catchUpProgress{stallTimeout: f.Genesis.Scale(catchUpStallTimeout), advancedAt: f.Clock.Now()}
	for loadingAt := f.Clock.Now(); ; {
		now, freshness := f.Clock.Now(), b.GetFreshness()
		var view *chainview.View
		if f.isRunning.Load() {
			view, _ = b.GetView()
		}
		if progress.isLoading(now, view, freshness.Behind) && hasProducerLink() {
			loadingAt = now
		}
		// A quorum leader's first answer proves no more than a solo leader's, until its barrier follows.
		proofs, _ := f.proofs.Get()
		isServing := freshness.Final || freshness.Provisional && proofs.Pending.HasSoloSeal && !freshness.Behind
		if isServing || now-loadingAt >= f.Genesis.Scale(chainview.BriefOutageDuration) {
			return true
		}
		if ctxtime.Sleep(ctx, startupPollPeriod) != nil {
			return false
		}
	}
}

// monitoredBackend keeps the readiness check failing until the port is open, and on a light gateway while no replica is
// fresh.
type monitoredBackend struct{ *backend }

func (m monitoredBackend) GetFreshness() chainview.Freshness {
	freshness := m.backend.GetFreshness()
	if m.describeOutage(freshness) != "" {
		return chainview.Freshness{}
	}
	return freshness
}

// DescribeOutage implements monitoring.OutageDescriber.
func (m monitoredBackend) DescribeOutage() string { return m.describeOutage(m.backend.GetFreshness()) }

// describeOutage returns why the node does not serve what a view with freshness would allow, or "".
func (m monitoredBackend) describeOutage(freshness chainview.Freshness) string {
	switch {
	case !freshness.Provisional:
		return ""
	case !m.isListening.Load():
		return "the public port is not open yet"
	}
	level := m.server.Load().GetReplicaLevel()
	if level == jsonrpc.LevelCutOff || freshness.Final && level < jsonrpc.LevelFresh {
		return "this light gateway reaches no replica with a current view"
	}
	return ""
}

// DescribeStaleView implements shell.ChainSource.
func (m monitoredBackend) DescribeStaleView() error {
	if reason := m.DescribeOutage(); reason != "" {
		return fmt.Errorf("%w: %s", chainview.ErrUnavailable, reason)
	}
	return m.backend.DescribeStaleView()
}
