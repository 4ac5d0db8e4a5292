package broker

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// receivePositions delivers a heartbeat of a new incarnation, which replaces any other as its author's newest.
func (b *testBroker) receivePositions(committed, final *chain.Entry) {
	b.now++
	b.HandleMessage(b.now, honestGateway, &wire.Heartbeat{Incarnation: uint64(b.now), Tip: committed.Position(), Committed: committed.Position(), Final: final.Position()})
}

// writeState causes a write through an append of the first stored entry, which needs another ack.
func (b *testBroker) writeState() {
	b.authors = [chain.ProducerCount]author{}
	b.receiveEntries(honestGateway, b.written[0])
	b.stepAndWrite()
}

// restartFromDisk leaves the broker in a recovery that no other broker has answered in time.
func (b *testBroker) restartFromDisk() {
	options := b.Options
	options.Entries, options.State = b.written, b.state
	b.Machine = New(options)
	b.Step(b.now)
	b.now += peerReportTimeout
}

// requestView returns the answer to a reader whose first block that is not final is block, or nil.
func (b *testBroker) requestView(block uint64) *wire.LogView {
	b.sent = nil
	if b.HandleMessage(b.now, honestGateway, &wire.LogRead{Block: block}); len(b.sent) == 0 {
		return nil
	}
	view, _ := b.sent[0].(*wire.LogView)
	return view
}

// newBrokerWithBlocks returns a recovered broker that has stored three blocks.
func newBrokerWithBlocks() (*testBroker, [][]*chain.Entry) {
	b, blocks := newRecoveredBroker(3)
	b.receiveEntries(honestGateway, slices.Concat(blocks...)...)
	b.stepAndWrite()
	return b, blocks
}

func TestRestartedBrokerOffersItsHeartbeatToAReaderThatMayLackItsEntries(t *testing.T) {
	b, blocks := newBrokerWithBlocks()
	committed, final := blocks[2][1], blocks[1][2]
	b.receivePositions(committed, final)
	b.writeState()
	require.Nil(t, b.requestView(committed.Block).Stored, "before the restart")

	b.restartFromDisk()
	require.Nil(t, b.requestView(committed.Block+1).Stored)
	b.receivePositions(blocks[1][0], blocks[0][2])
	view := b.requestView(committed.Block)
	require.True(t, view.Recovering)
	require.Empty(t, view.Heartbeats)
	require.Equal(t, final.Position(), view.Stored.Final, "an older heartbeat does not replace it")

	b.receiveReports(chain.Position{}, 3)
	b.Step(b.now)
	view = b.requestView(committed.Block)
	require.False(t, view.Recovering)
	require.Equal(t, final.Position(), view.Stored.Final)
	b.receivePositions(committed, final)
	require.Nil(t, b.requestView(committed.Block).Stored, "a live heartbeat has the same positions")
}

func TestHeartbeatCausesNoWriteAndIsStoredOnlyWithItsEntries(t *testing.T) {
	b, blocks := newBrokerWithBlocks()
	_, laterBlocks := newTestBroker(4)
	b.receivePositions(blocks[2][1], blocks[1][2])
	b.receivePositions(laterBlocks[3][2], laterBlocks[3][2])
	b.Step(b.now)
	require.False(t, b.queue.IsWriting())
	b.writeState()
	require.Equal(t, blocks[1][2].Position(), decodeFinality(b.state).heartbeat.Final)
}

func TestStateOfAnEarlierVersionOpensWithoutAHeartbeat(t *testing.T) {
	b, blocks := newBrokerWithBlocks()
	b.receivePositions(blocks[2][1], blocks[1][2])
	b.writeState()
	otherMessages := slices.Clone(b.state)
	otherMessages[stateTipEnd]--
	for _, state := range [][]byte{append([]byte{1}, blocks[2][2].Hash.Bytes()...), otherMessages} {
		require.True(t, CanStartWith(blocks[2], state))
		b.state = state
		b.restartFromDisk()
		require.Equal(t, blocks[2][2].Position(), b.GetStatus(b.now).Tip)
		require.Nil(t, b.requestView(1).Stored)
	}
}

func TestRecoveringBrokerAnswersReadsOnlyAfterTheTimeoutOfItsPeers(t *testing.T) {
	b, _ := newTestBroker(0)
	require.Nil(t, b.requestView(1))
	b.now += peerReportTimeout
	require.True(t, b.requestView(1).Recovering)
}
