package readerapi

import (
	"fmt"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

func (g *testGateway) subscribeWithGap(t *testing.T, gap time.Duration) *testReader {
	start := options{"addresses": getAddresses(1), "heartbeatMilliseconds": gap.Milliseconds()}
	reader := g.subscribe(t, "/", "payments", start)
	reader.expectHeartbeats(1)
	return reader
}

func TestEachSubscriberIsDueOncePerPeriod(t *testing.T) {
	t.Parallel()
	gateway := startGateway(t, network.NewBranch(), Limits{})
	for _, gap := range []time.Duration{minHeartbeatGap, 1001 * time.Millisecond, 15 * time.Second, maxHeartbeatGap} {
		for range 3 {
			gateway.subscribeWithGap(t, gap)
		}
	}
	feed, now := gateway.service.feeds[stream{format: formatPayments}], time.Now()
	require.Eventually(t, func() bool {
		feed.mu.Lock()
		defer feed.mu.Unlock()
		return feed.mu.subscriberCount == 12
	}, testTimeout, time.Millisecond)
	feed.mu.Lock()
	defer feed.mu.Unlock()
	schedule := heartbeatSchedule{groups: feed.mu.heartbeats.groups, nextStepAt: now}
	dueTimes := map[*subscriber][]time.Time{}
	for end := now.Add(3 * maxHeartbeatGap); now.Before(end); now = now.Add(heartbeatStep) {
		for _, shard := range schedule.takeDueShards(now) {
			for reader := range shard {
				dueTimes[reader] = append(dueTimes[reader], now)
			}
		}
	}
	require.Len(t, dueTimes, 12)
	for reader, times := range dueTimes {
		require.GreaterOrEqual(t, len(times), 3)
		for index := range times[1:] {
			require.Equal(t, reader.heartbeatGap-heartbeatMargin, times[index+1].Sub(times[index]))
		}
	}
	dueCount := 0
	for _, shard := range schedule.takeDueShards(now.Add(time.Hour)) {
		for range shard {
			dueCount++
		}
	}
	require.Equal(t, 12, dueCount, "a pause of an hour gives each subscriber one heartbeat")
}

func TestLongHeartbeatGapOutlastsAnOutage(t *testing.T) {
	t.Parallel()
	branch := network.NewBranch()
	gateway := startGateway(t, branch, Limits{})
	phone, till := gateway.subscribeWithGap(t, maxHeartbeatGap), gateway.subscribeWithGap(t, minHeartbeatGap)
	tablet := gateway.subscribeWithGap(t, 2*time.Second)
	freshness, staleAt := gateway.GetFreshness(), time.Now()
	gateway.SetFreshness(chainview.Freshness{})
	require.Contains(t, till.readCloseReason(), "no fresh source")
	require.Contains(t, tablet.readCloseReason(), "no fresh source")
	require.Greater(t, time.Since(staleAt), 2*time.Second)
	gateway.SetFreshness(freshness)
	addBatch(branch, 1, 1)
	gateway.publishAll(branch)
	phone.expect("payment 1/0 preconfirmed")
}

func TestPauseOfTheGatewayDisconnectsNobody(t *testing.T) {
	t.Parallel()
	branch := network.NewBranch()
	gateway := startGateway(t, branch, Limits{})
	reader := gateway.subscribeWithGap(t, minHeartbeatGap)
	reader.expectHeartbeats(1)
	feed, freshness := gateway.service.feeds[stream{format: formatPayments}], gateway.GetFreshness()
	// The feed does not run for longer than staleTimeout, and then finds that its source has expired.
	feed.mu.Lock()
	time.Sleep(staleTimeout + heartbeatMargin)
	gateway.SetFreshness(chainview.Freshness{})
	feed.mu.Unlock()
	for isPreconfirming := true; isPreconfirming; {
		isPreconfirming = reader.expectHeartbeats(1).Preconfirming
	}
	gateway.SetFreshness(freshness)
	addBatch(branch, 1, 1)
	gateway.publishAll(branch)
	reader.expect("payment 1/0 preconfirmed")
}

func TestIdleSubscriberCatchesUpFromThePositionOfTheFeed(t *testing.T) {
	t.Parallel()
	const idleBlockCount = 20
	branch := network.NewBranch()
	gateway := startGateway(t, branch, Limits{})
	phone := gateway.subscribeWithGap(t, maxHeartbeatGap)
	busy := gateway.subscribe(t, "/", "payments", options{"addresses": getAddresses(2)})
	busy.expectHeartbeats(2)
	for range idleBlockCount {
		branch.AddTransfers(chainfixture.Transfer{Receiver: 2})
		branch.Seal()
		gateway.publishAll(branch)
		require.Equal(t, "final", busy.readEvent().Status)
	}
	for range maxLiveBlocks + 1 {
		branch.Seal()
	}
	addBatch(branch, 1, 1)
	gateway.publishAll(branch)
	phone.expect(fmt.Sprintf("payment %d/0 preconfirmed", branch.Head().Block))
	require.Positive(t, testutil.ToFloat64(gateway.service.metrics.demotions))
	require.Less(t, testutil.ToFloat64(gateway.service.metrics.blockLoads), float64(idleBlockCount/2))
}

func TestResumedIdleSubscriberGetsACheckpointAtOnce(t *testing.T) {
	t.Parallel()
	branch := network.NewBranch()
	gateway := startGateway(t, branch, Limits{})
	start := options{"addresses": getAddresses(1), "heartbeatMilliseconds": maxHeartbeatGap.Milliseconds()}
	oldest := gateway.subscribe(t, "/", "payments", start).expectHeartbeats(1).Checkpoint
	addBatch(branch, 1, 1)
	for range 6 {
		branch.Seal()
	}
	gateway.publishAll(branch)
	// No scheduled heartbeat is due during this test.
	feed := gateway.service.feeds[stream{format: formatPayments}]
	require.Eventually(t, func() bool {
		feed.mu.Lock()
		defer feed.mu.Unlock()
		feed.mu.heartbeats.nextStepAt = time.Now().Add(time.Hour)
		return feed.mu.subscriberCount == 1 && feed.mu.at.Block == 7
	}, testTimeout, time.Millisecond)

	start["cursor"] = oldest
	phone := gateway.subscribe(t, "/", "payments", start)
	phone.expect("payment 1/0 final")
	start["cursor"] = phone.expectHeartbeats(1).Checkpoint
	require.NotEmpty(t, start["cursor"])

	// The cursor of the payment has expired, and the checkpoint has not.
	gateway.Prune(4)
	phone = gateway.subscribe(t, "/", "payments", start)
	addBatch(branch, 1, 1)
	gateway.publishAll(branch)
	phone.expect("payment 7/0 preconfirmed")
}
