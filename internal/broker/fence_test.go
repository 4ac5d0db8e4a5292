package broker

import (
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

const testGeneration = 1_800_000_000

func (b *testBroker) receiveReport(peer uint8, report wire.BrokerReport) {
	b.HandleMessage(b.now, wire.Address{Node: wire.Broker(peer), Lane: wire.LanePeer}, &report)
	b.now += peerReportTimeout
	b.stepAndWrite()
}

// requireFenced checks that the broker acknowledges an entry of testGeneration, but not its parent of generation 0.
func (b *testBroker) requireFenced(t *testing.T) {
	t.Helper()
	branch := chainfixture.NewNetwork(1).NewBranch()
	branch.Seal()
	b.sent = nil
	b.receiveEntry(branch.OpenQuorumEpoch())
	require.Empty(t, b.listAcked())
	open := branch.OpenEpoch(chain.GetNextGenerationEpoch(0, testGeneration))
	b.receiveEntry(open)
	require.Equal(t, []chain.Position{open.Position()}, b.listAcked())
}

func TestFenceOutlastsRestartsAndNeverDecreases(t *testing.T) {
	b, _ := newTestBroker(0)
	for _, generation := range []uint64{testGeneration, testGeneration - 1} {
		var err error
		b.record, err = RaiseFence(b.record, false, FenceRequest{Generation: generation})
		require.NoError(t, err)
		b.restart(t, false)
		b.receiveReports(chain.Position{}, 3)
		b.Step(b.now)
		b.requireFenced(t)
		require.EqualValues(t, testGeneration, b.state.FenceGeneration)
	}
}

func TestFenceOfAPeerStopsAPendingAckAndIsStoredAtOnce(t *testing.T) {
	b, blocks := newRecoveredBroker(1)
	b.receiveEntries(honestGateway, blocks[0]...)
	b.Step(b.now)
	b.receiveReport(1, wire.BrokerReport{FenceGeneration: testGeneration})
	require.Empty(t, b.listAcked())
	b.stepAndWrite()
	b.restart(t, false)
	b.HandleMessage(b.now, wire.Address{Node: wire.Broker(2), Lane: wire.LanePeer}, &wire.Probe{})
	require.EqualValues(t, testGeneration, b.sent[len(b.sent)-1].(*wire.BrokerReport).FenceGeneration)
}

// Brokers 0, 3 and 4 were fenced. Brokers 0 and 3 have lost their disks since.
func TestWipedBrokerFormsNoMajorityWithBrokersThatMissedTheFence(t *testing.T) {
	b, blocks := newTestBroker(1)
	b.restart(t, true)
	for range 2 {
		b.receiveReport(1, wire.BrokerReport{})
		b.receiveReport(2, wire.BrokerReport{})
		b.receiveReport(3, wire.BrokerReport{IsFenceUnknown: true})
		for _, entry := range blocks[0] {
			b.receiveEntry(entry)
		}
		require.Empty(t, b.listAcked())
		// The disk is no longer empty.
		b.restart(t, false)
	}
	for peer := range uint8(3) {
		b.receiveReport(1+peer, wire.BrokerReport{IsFenceUnknown: peer == 2})
	}
	b.receiveReport(4, wire.BrokerReport{FenceGeneration: testGeneration})
	b.requireFenced(t)
}

func TestBrokersThatAllLostTheirDisksRecoverOnceAllHaveAnswered(t *testing.T) {
	b, _ := newTestBroker(0)
	b.restart(t, true)
	for peer := range uint8(4) {
		require.True(t, b.isRecovering)
		b.receiveReport(1+peer, wire.BrokerReport{IsFenceUnknown: true})
	}
	require.False(t, b.isRecovering)
}

func TestOnlyAPlanTellsALostDiskItsFence(t *testing.T) {
	for _, isPlanned := range []bool{false, true} {
		record, err := RaiseFence(nil, true, FenceRequest{Generation: 1, IsPlanned: isPlanned})
		require.NoError(t, err)
		state, err := DecodeState(record)
		require.NoError(t, err)
		require.Equal(t, State{FenceGeneration: 1, IsFenceUnknown: !isPlanned, MayLackAckedEntries: true}, state)
	}
}

func TestLostDiskMayLackAckedEntriesUntilItHoldsANewTipOfAQuorumLeader(t *testing.T) {
	b, blocks := newTestBroker(1)
	b.restart(t, true)
	b.receiveReports(chain.Position{}, 4)
	b.receiveEntries(honestGateway, blocks[0][:2]...)
	b.stepAndWrite()
	held, missing, clocks := blocks[0][1].Position(), blocks[0][2].Position(), []uint64{uint64(b.now)}
	heartbeats := []*wire.Heartbeat{
		{Counter: 1, Tip: held, Live: true},
		{Counter: 2, Tip: held, Solo: true, BrokerClocks: clocks},
		{Counter: 3, Tip: missing, Live: true, BrokerClocks: clocks},
		{Counter: 4, Tip: held, Live: true, BrokerClocks: clocks},
	}
	for index, heartbeat := range heartbeats {
		b.HandleMessage(b.now, honestGateway, heartbeat)
		b.stepAndWrite()
		b.restart(t, false)
		require.Equal(t, index < len(heartbeats)-1, b.state.MayLackAckedEntries, "heartbeat %d", index)
	}
}

func TestStateOfEveryVersionOpens(t *testing.T) {
	tip := common.Hash{1}
	version1, version2 := slices.Concat([]byte{1}, tip[:]), slices.Concat([]byte{2}, tip[:], []byte{17, 0xc0})
	for _, record := range [][]byte{version1, version2} {
		state, err := DecodeState(record)
		require.NoError(t, err)
		require.Equal(t, State{Tip: tip}, state)
	}
	_, err := RaiseFence(slices.Concat([]byte{StateFormatVersion + 1}, tip[:]), false, FenceRequest{})
	require.ErrorContains(t, err, "format version")
}

func FuzzDecodeState(f *testing.F) {
	f.Add((&State{FenceGeneration: testGeneration, Finality: new(chain.FinalityCertificate)}).encode())
	f.Fuzz(func(t *testing.T, record []byte) {
		if state, err := DecodeState(record); err == nil && len(record) > 0 && record[0] == StateFormatVersion {
			require.Equal(t, record, state.encode())
		}
	})
}
