package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

func TestReturningProducerGetsNoSubscriptionAndNoRouteProbeUntilItHasARecentBatch(t *testing.T) {
	const finalHeight = 40
	u, _, inbox := newTestUpstream()
	s := &stream{localNode: u.localNode, upstream: u}
	r := &router{localNode: u.localNode, upstream: u, tracker: newTracker(u.localNode, u)}
	r.routes = newRouteTable(u.genesis.Members(), nil)
	now := monotime.Origin
	// Producer 2 leads, and producer 0 is the follower that this gateway prefers.
	deliverReports := func(stored wire.StoredBatches) {
		deliverReport(u, now, buildLeaderReport(u, 2, 1, 1))
		deliverReport(u, now, wire.ProducerReport{Producer: 0, Leader: 2, Stored: stored})
		deliverReport(u, now, wire.ProducerReport{Producer: 1, Leader: 2})
	}
	isRouteProbed := func() bool {
		// The inbox holds only the messages to producer 0.
		inbox.messages = nil
		r.routes.extendProbing(now, time.Second)
		r.probeRoutes(now)
		return len(inbox.messages) > 0
	}
	deliverReports(wire.StoredBatches{})
	s.selectSource(now)
	require.Equal(t, wire.Producer(0), s.source)

	for end := now + 2*catchUpSilence; now < end; now += relaxedProbePeriod {
		deliverReport(u, now, buildLeaderReport(u, 2, 1, 1))
		deliverReport(u, now, wire.ProducerReport{Producer: 1, Leader: 2})
	}
	getPosition := func(block uint64) chain.Position {
		return chain.Position{Hash: [32]byte{1}, Block: block, Sequence: block}
	}
	u.replica.ObservePositions(chain.Position{}, getPosition(finalHeight))
	for name, stored := range map[string]wire.StoredBatches{
		"no batch":   {},
		"old batch":  {Tip: getPosition(finalHeight - 1)},
		"solo batch": {Tip: getPosition(finalHeight + 1), IsForked: true},
	} {
		now += routeProbePeriod
		deliverReports(stored)
		s.selectSource(now)
		require.Equal(t, wire.Producer(1), s.source, name)
		require.Equal(t, []wire.NodeID{wire.Producer(1), wire.Producer(2), wire.Producer(0)}, s.listFetchSources(now), name)
		require.False(t, isRouteProbed(), name)
	}

	// A current producer has no unresolved batch right after a seal.
	for _, stored := range []wire.StoredBatches{{Tip: getPosition(finalHeight + 1)}, {}} {
		now += routeProbePeriod
		deliverReports(stored)
		s.selectSource(now)
		require.Equal(t, wire.Producer(0), s.source)
		require.True(t, isRouteProbed())
	}
}

func TestStreamAvoidsABrokerThatIsOverABlockBehindAHealthyOne(t *testing.T) {
	u, _, _ := newTestUpstream()
	s, now := &stream{localNode: u.localNode, upstream: u}, monotime.Origin
	u.viewLeader.isPreconfirming = true
	selectSourceAfterReports := func(tipBlocks ...uint64) wire.NodeID {
		now += time.Second
		for range brokerClosingRunLength {
			now += probePeriod
			for index, block := range tipBlocks {
				report := &wire.BrokerReport{Nonce: uint64(now), Tip: chain.Position{Block: block}}
				u.handleBrokerReport(now, getClientAddress(wire.Broker(uint8(index))), report)
			}
		}
		s.selectSource(now)
		return s.source
	}
	require.Equal(t, wire.Broker(2), selectSourceAfterReports(2, 38, 40, 40, 40))
	require.Equal(t, wire.Broker(0), selectSourceAfterReports(40, 41, 41, 41, 41))
	require.Equal(t, wire.Broker(0), selectSourceAfterReports(3, 3, 3), "only the silent brokers have a higher tip")
}
