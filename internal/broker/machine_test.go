package broker

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/membership"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

var (
	honestGateway    = wire.Address{Node: wire.Gateway(0), Lane: wire.LaneLog}
	replayingGateway = wire.Address{Node: wire.Gateway(1), Lane: wire.LaneLog}
)

// testBroker is broker 0 with a clock, and is its environment.
type testBroker struct {
	*Machine
	now     monotime.Time
	sent    []wire.Message
	record  []byte
	written []*chain.Entry
	// isTrimming makes written the content of the disk, instead of all that was written.
	isTrimming bool
}

func (b *testBroker) Send(_ wire.Address, message wire.Message) { b.sent = append(b.sent, message) }
func (b *testBroker) Write(entries []*chain.Entry, state []byte) {
	b.record, b.written = state, append(b.written, entries...)
}

// Trim deletes as early as the entry store may.
func (b *testBroker) Trim(belowBlock uint64) {
	if !b.isTrimming {
		return
	}
	for len(b.written) > 0 && b.written[0].Block < belowBlock {
		b.written = b.written[1:]
	}
}

func (*testBroker) GetUnixTime() uint64 { return 0 }

func (b *testBroker) SignWithTLSKey(statement []byte) wire.TLSSignature {
	return chainfixture.TLSKeys{Node: wire.Broker(b.Index)}.SignStatement(statement)
}

// newTestBroker returns an empty broker with the least retention, and blockCount blocks of one producer with three entries each.
func newTestBroker(blockCount int) (*testBroker, [][]*chain.Entry) {
	network := chainfixture.NewNetwork(1)
	b := &testBroker{now: monotime.Origin}
	b.Machine = New(Options{
		Genesis: network.Genesis, Signer: network.Brokers[0], Keys: network.NewVerifier(), Environment: b, Logger: slog.New(slog.DiscardHandler),
		RecordByteLimit: int(network.Genesis.RecordByteLimit), RetentionBytes: 1, AreKeysConfirmed: func(monotime.Time) bool { return true },
		GetInstalledChanges: func() (_ []chain.ConfigChange, _ uint64) { return },
	})
	b.Step(b.now)
	branch, blocks := network.NewBranch(), make([][]*chain.Entry, blockCount)
	// The branch starts inside block 1, which is left out.
	branch.Seal()
	for index := range blocks {
		epoch := uint64(index+1) * 2 * membership.DefaultSize
		blocks[index] = []*chain.Entry{branch.OpenEpoch(epoch), branch.OpenEpoch(epoch + membership.DefaultSize), branch.Seal()}
	}
	return b, blocks
}

// newRecoveredBroker is newTestBroker after three empty brokers have answered.
func newRecoveredBroker(blockCount int) (*testBroker, [][]*chain.Entry) {
	b, blocks := newTestBroker(blockCount)
	b.receiveReports(chain.Position{}, 3)
	b.Step(b.now)
	return b, blocks
}

func (b *testBroker) receiveReports(tip chain.Position, peerCount uint8) {
	for peer := range peerCount {
		b.HandleMessage(b.now, wire.Address{Node: wire.Broker(1 + peer), Lane: wire.LanePeer}, &wire.BrokerReport{Tip: tip})
	}
}

func (b *testBroker) listAcked() (acked []chain.Position) {
	for _, message := range b.sent {
		if ack, isAck := message.(*wire.AppendAck); isAck {
			acked = append(acked, ack.Ack.Prefix.Position)
		}
	}
	return acked
}

func (b *testBroker) receiveEntries(from wire.Address, entries ...*chain.Entry) {
	for _, entry := range entries {
		b.HandleMessage(b.now, from, &wire.Append{Entry: entry})
	}
}

// stepAndWrite runs a step, and completes the write that it starts.
func (b *testBroker) stepAndWrite() {
	if b.Step(b.now); b.queue.IsWriting() {
		b.HandleWritten(b.now)
	}
}

// restart replaces the machine by one that starts from written and record.
func (b *testBroker) restart(t *testing.T, isDiskLost bool) {
	options := b.Options
	state, err := DecodeState(b.record)
	require.NoError(t, err)
	options.Entries = b.written
	options.State = state
	options.IsDiskLost = isDiskLost
	b.Machine = New(options)
	b.sent = nil
	b.Step(b.now)
}

func TestReplayedAppendDoesNotStopPruning(t *testing.T) {
	b, blocks := newTestBroker(4 * maxSparedBlockCount)
	for _, block := range blocks {
		b.now += time.Second
		b.receiveEntries(honestGateway, block...)
		b.receiveEntries(replayingGateway, blocks[0][0])
		b.stepAndWrite()
	}
	require.Len(t, b.tree.ListBlocks(), maxSparedBlockCount)
}

func TestUnconfirmedAppendIsStoredOnlyOnceAHeartbeatCoversIt(t *testing.T) {
	b, blocks := newRecoveredBroker(2)
	block, later := blocks[0], blocks[1][0]
	for _, entry := range []*chain.Entry{block[0], later, block[1], block[2]} {
		b.HandleMessage(b.now, honestGateway, &wire.Append{Entry: entry, IsUnconfirmed: true})
	}
	b.stepAndWrite()
	require.Empty(t, b.written)

	b.HandleMessage(b.now, honestGateway, &wire.Heartbeat{Tip: block[1].Position()})
	b.stepAndWrite()
	require.Equal(t, block[:2], b.written)
	require.Equal(t, []chain.Position{block[1].Position()}, b.listAcked())

	b.receiveEntries(honestGateway, later)
	b.stepAndWrite()
	require.Equal(t, append(slices.Clone(block), later), b.written, "a confirmed append proves its ancestors")
}

func TestReplayedAppendsDoNotDisplaceAnAck(t *testing.T) {
	b, blocks := newRecoveredBroker(3)
	// The gaps in the earlier blocks hide that the replayed entries are ancestors of the open one.
	open := blocks[2]
	b.receiveEntries(honestGateway, open[:2]...)
	b.receiveEntries(replayingGateway, blocks[0][0], blocks[1][0], open[0])
	b.stepAndWrite()
	require.Contains(t, b.listAcked(), open[1].Position())
}

func TestReplayedAppendDoesNotEndRecovery(t *testing.T) {
	b, blocks := newTestBroker(3)
	b.receiveEntries(replayingGateway, blocks[0][0])
	require.True(t, b.isRecovering, "before any other broker has reported")

	b.receiveReports(blocks[1][1].Position(), 2)
	b.now += peerReportTimeout
	b.receiveEntries(replayingGateway, blocks[0][0], blocks[1][0])
	require.True(t, b.isRecovering, "behind the reported tips")

	b.receiveEntries(honestGateway, blocks[2][0])
	require.False(t, b.isRecovering)
}

func TestBrokerWithoutPeersAcksNothing(t *testing.T) {
	b, blocks := newTestBroker(1)
	b.receiveReports(chain.Position{}, 1)
	b.now += 10 * peerReportTimeout
	b.receiveEntries(replayingGateway, blocks[0]...)
	b.stepAndWrite()
	require.True(t, b.isRecovering)
	require.Empty(t, b.listAcked())
}

func TestMajorityOfBrokersRecoversWithoutAnAppend(t *testing.T) {
	b, _ := newTestBroker(0)
	b.receiveReports(chain.Position{}, 2)
	b.Step(b.now)
	require.True(t, b.isRecovering, "a third broker may still answer")
	b.now += peerReportTimeout
	b.Step(b.now)
	require.False(t, b.isRecovering)
}

func TestHeartbeatIsDatedByTheClockReadingInIt(t *testing.T) {
	b, _ := newRecoveredBroker(0)
	getAge := func(counter uint64, reading monotime.Time) time.Duration {
		b.HandleMessage(b.now, replayingGateway, &wire.Heartbeat{Counter: counter, BrokerClocks: []uint64{uint64(reading)}})
		b.HandleMessage(b.now, honestGateway, &wire.LogRead{})
		return monotime.FromMicroseconds(b.sent[len(b.sent)-1].(*wire.LogView).Heartbeats[0].Age)
	}
	require.Zero(t, getAge(1, b.now-100*time.Millisecond), "a prompt heartbeat")
	require.Equal(t, time.Second-maxClockReadingAge, getAge(2, b.now-time.Second), "a withheld one")
	require.Greater(t, getAge(3, b.now+time.Hour), time.Minute, "one from before the broker's start")
}

func TestRecordsOfSmallWritesCountTowardTheRetention(t *testing.T) {
	const pageBytes, retainedPageCount = 4096, 60
	b, blocks := newRecoveredBroker(100)
	b.RetentionBytes, b.diskUsage.pageBytes = retainedPageCount*pageBytes*100/diskPercent, pageBytes
	for _, entry := range slices.Concat(blocks...) {
		b.now += time.Second / 3
		b.receiveEntries(honestGateway, entry)
		b.stepAndWrite()
	}
	require.Len(t, b.tree.ListBlocks(), retainedPageCount/len(blocks[0]))
}

func TestReplayedHeartbeatsAreNoProgress(t *testing.T) {
	b, _ := newTestBroker(0)
	for range 5 {
		b.HandleMessage(b.now, replayingGateway, &wire.Heartbeat{Incarnation: 1, Counter: 7})
		b.HandleMessage(b.now, replayingGateway, &wire.Heartbeat{Incarnation: 2, Counter: 9})
		b.now += time.Second
	}
	require.Equal(t, 5*time.Second, b.GetStatus(b.now).ProgressAge)

	b.HandleMessage(b.now, honestGateway, &wire.Heartbeat{Incarnation: 1, Counter: 8})
	require.Zero(t, b.GetStatus(b.now).ProgressAge)
}

func TestRefusalIsSigned(t *testing.T) {
	b, blocks := newTestBroker(1)
	b.RecordByteLimit, b.sent = 1, nil
	b.receiveEntries(honestGateway, blocks[0][0])
	verifier, err := chain.NewVerifier(b.Genesis)
	require.NoError(t, err)
	refusal := b.sent[0].(*wire.AppendRefusal)
	require.True(t, verifier.VerifyBroker(refusal.Broker, chain.DomainAppendRefusal, 0, refusal.Statement(), refusal.Signature))
}

func TestLogReadsOfOneLinkAreBoundedInEachStep(t *testing.T) {
	b, _ := newRecoveredBroker(1)
	for range 2 {
		b.sent = nil
		for nonce := range uint64(1000) {
			b.HandleMessage(b.now, replayingGateway, &wire.LogRead{Nonce: nonce})
		}
		b.HandleMessage(b.now, honestGateway, &wire.LogRead{Nonce: 1000})
		require.Equal(t, maxReadsPerStep+1, len(b.sent))
		require.EqualValues(t, 1000, b.sent[maxReadsPerStep].(*wire.LogView).Nonce)
		b.Step(b.now)
	}
}
