package simulator

import (
	"bytes"
	"context"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/base/protostruct"
	"github.com/zamora-pay/zanzibar/internal/producer/rotation"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

func TestActivationUnderRandomFaults(t *testing.T) {
	if isRaceEnabled {
		t.Skip("a run has one goroutine, so the race detector only slows it")
	}
	t.Parallel()
	const seedCount = 8
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	t.Log(RunSeeds(ctx, FirstActivationSeed, seedCount, min(runtime.GOMAXPROCS(0), 4), func(result Result) {
		t.Errorf("seed %d: %v", result.Seed, result.Violation)
		cancel()
	}))
}

// newSignedScenario returns a scenario with real signatures, whose chain starts at version and has recorded one change.
func newSignedScenario(t *testing.T, seed uint64, version chain.ProtocolVersion) scenario {
	s := newScenario(t, seed, func(parameters *settings) {
		parameters.changeCount, parameters.protocolVersion = 1, version
		parameters.paymentPeriod, parameters.allowsVoids = 20*millisecond, true
	})
	s.waitForChanges()
	return s
}

// draftIntegerChange returns an approved change with the least notice that leaves time to record it.
func (s scenario) draftIntegerChange(setting chain.Setting, value uint64) *chain.ConfigChange {
	o := operator{cluster: s.cluster}
	height := s.history.sealedHeight + chain.MinNoticeBlockCount + 3
	change := s.history.finalState.GetSchedule().NewChange(height, setting, 0, chain.EncodeInteger(value))
	o.approve(change, s.genesis.Members().QuorumSize())
	return change
}

// scheduleActivation returns a scenario that is 500 ms into the block at distance from the first of version 2.
func scheduleActivation(t *testing.T, seed uint64, distance int) (_ scenario, height uint64) {
	s := newSignedScenario(t, seed, chain.ProtocolVersion1)
	change := s.draftIntegerChange(chain.SettingProtocolVersion, uint64(chain.ProtocolVersion2))
	s.recordChange(s.findLeader(), change)
	for s.history.getFinalHeight() < uint64(int(change.Height)+distance-1) {
		s.advance(10 * millisecond)
	}
	s.advance(500 * millisecond)
	return s, uint64(change.Height)
}

func (s scenario) requireActivatedAt(height uint64) {
	s.t.Helper()
	require.Equal(s.t, chain.ProtocolVersion1, s.history.blocks[height-1].SealEntry().GetProtocolVersion())
	require.Equal(s.t, chain.ProtocolVersion2, s.history.blocks[height].SealEntry().GetProtocolVersion())
}

func TestTakeoverAroundTheActivation(t *testing.T) {
	t.Parallel()
	for _, distance := range []int{-1, 0} {
		s, height := scheduleActivation(t, 1, distance)
		s.allowsVoids = false
		leader := s.findLeader()
		first := s.history.entries[leader.getProducerStatus().Head.Hash]
		start := leader.stop()
		s.advance(2 * time.Second)
		s.waitForPreconfirmation(time.Second)
		start()
		s.end()
		s.requireActivatedAt(height)
		if distance == 0 {
			seal := s.history.blocks[height].SealEntry()
			require.NotEqual(t, first.Producer, seal.Producer)
			require.Equal(t, first.Timestamp, seal.Seal().Header.Time, "the successor keeps the timestamp")
		}
	}
}

func TestSoloChainVoidsAroundTheActivation(t *testing.T) {
	t.Parallel()
	for _, distance := range []int{-1, 0} {
		s, height := scheduleActivation(t, 2, distance)
		startAll := s.strandSurvivorWithoutLog()
		s.advance(3 * time.Second)
		startAll()
		s.end()
		s.requireActivatedAt(height)
		require.True(t, s.history.blocks[height].SealEntry().Solo)
		require.NotEmpty(t, s.history.voids)
	}
}

// strandSurvivorWithoutLog leaves one producer, which lacks preconfirmed batches, and no broker.
func (s scenario) strandSurvivorWithoutLog() (startAll func()) {
	survivor, _, startProducers := s.strandSurvivor(s.gateways)
	heal := s.cut(survivor.toSet(), s.gateways, false)
	startBrokers := s.applyToEach(s.brokers, (*node).stop)
	s.waitUntil("the survivor goes solo", time.Second,
		func() bool { return survivor.getProducerStatus().Role == rotation.RoleSolo })
	heal()
	return func() {
		startProducers()
		startBrokers()
	}
}

// The isolated producer passes the height in the old format, and must abandon those blocks.
func TestProducerThatMissedTheRecordSealsPastTheActivation(t *testing.T) {
	t.Parallel()
	s := newSignedScenario(t, 3, chain.ProtocolVersion1)
	isolated := s.findFollower()
	heal := s.isolate(isolated)
	s.clients.avoided = isolated.toSet()
	s.advance(time.Second)
	change := s.draftIntegerChange(chain.SettingProtocolVersion, uint64(chain.ProtocolVersion2))
	s.recordChange(s.drawNode(s.gateways), change)
	s.advance((chain.MinNoticeBlockCount + 4) * time.Second)
	require.GreaterOrEqual(t, isolated.getSealedHead().Block, uint64(change.Height))
	require.Equal(t, chain.ProtocolVersion1, isolated.getSealedHead().GetProtocolVersion())
	heal()
	s.end()
	s.requireActivatedAt(uint64(change.Height))
}

func TestLeaderRecordsNoActivationThatAProducerLacks(t *testing.T) {
	t.Parallel()
	s := newSignedScenario(t, 1, chain.ProtocolVersion1)
	outdated := s.nodes[0]
	s.network.rewriteMessage = func(sender *node, message wire.Message) wire.Message {
		if status, isStatus := message.(*wire.PeerStatus); isStatus && sender == outdated {
			status.MaxProtocolVersion = chain.ProtocolVersion1
		}
		return message
	}
	s.advance(time.Second)
	// It is stopped, so that it never leads. Its last report counts.
	start := outdated.stop()
	change := s.draftIntegerChange(chain.SettingProtocolVersion, uint64(chain.ProtocolVersion2))
	submitter := s.drawNode(s.gateways).follower
	for range 8 {
		submitter.process.post(0, func(monotime.Time) { submitter.machine.ProposeConfigChange(change) })
		s.advance(changeSubmitPeriod)
	}
	s.network.rewriteMessage = nil
	start()
	s.advance(2 * time.Second)
	require.Len(t, s.history.finalState.GetSchedule().Changes, 1)
	s.recordChange(s.drawNode(s.gateways), s.draftIntegerChange(chain.SettingProtocolVersion,
		uint64(chain.ProtocolVersion2)))
	s.end()
}

func TestBlocksObeyChangedLimits(t *testing.T) {
	t.Parallel()
	for setting, limit := range map[chain.Setting]uint64{
		chain.SettingBlockByteLimit: 1 << 20, chain.SettingBlockGasLimit: chain.MinBlockGasLimit,
	} {
		s := newSignedScenario(t, 1, chain.ProtocolVersion2)
		// The first change may have raised the base fee, and one underpriced payment would strand the rest of a burst.
		s.offersOnlyCurrentPrices = true
		change := s.draftIntegerChange(setting, limit)
		s.recordChange(s.findLeader(), change)
		height := uint64(change.Height)
		for _, number := range []uint64{height - 1, height} {
			for s.history.getFinalHeight() < number-1 {
				s.advance(10 * millisecond)
			}
			burst := s.newTransfers(s.newFundedWallet(), 30, largeMemoBytes)
			s.submit(s.drawNode(s.gateways), chainview.GoalConfirmed, 5*time.Second, burst...)
		}
		s.advance(time.Second)
		s.end()
		measure := func(number uint64) (amount uint64) {
			for _, content := range s.history.blocks[number].Payments() {
				if setting == chain.SettingBlockGasLimit {
					amount += content.GasUsed
				} else {
					amount += uint64(chain.GetBatchRecordBytes(content))
				}
			}
			return amount
		}
		require.Greater(t, measure(height-1), limit, setting)
		require.LessOrEqual(t, measure(height), limit, setting)
		require.Positive(t, measure(height), setting)
	}
}

// A relay that encoded the decoded fields again would drop the new one, and break both signatures.
func TestHeartbeatOfALaterReleaseSurvivesGatewaysAndBrokers(t *testing.T) {
	t.Parallel()
	s := newSignedScenario(t, 1, chain.MaxProtocolVersion)
	laterField := protowire.AppendString(protowire.AppendTag(nil, 200, protowire.BytesType), "from a later release")
	hasLaterField := func(aged wire.AgedHeartbeat) bool {
		return bytes.Contains(aged.Heartbeat.Statement(), laterField)
	}
	relayedCount := 0
	s.network.rewriteMessage = func(sender *node, message wire.Message) wire.Message {
		heartbeat, isHeartbeat := message.(*wire.Heartbeat)
		if isHeartbeat && heartbeat.Signature != (chain.Signature{}) && sender.id == wire.Producer(heartbeat.Producer) {
			message = s.extendHeartbeat(heartbeat, laterField)
		}
		decoded, err := wire.Decode(wire.AppendEncoding(nil, message))
		require.NoError(t, err)
		view, isView := decoded.(*wire.LogView)
		if isView && sender.id.Role == wire.RoleGateway && slices.ContainsFunc(view.Heartbeats, hasLaterField) {
			from := wire.Address{Node: sender.id, Lane: wire.LaneLog}
			require.True(t, s.configuration.authenticator.Authenticate(from, view))
			relayed := view.Heartbeats[slices.IndexFunc(view.Heartbeats, hasLaterField)].Heartbeat
			require.True(t, s.configuration.verifier.VerifyProducer(
				relayed.Producer, chain.DomainHeartbeat, relayed.Tip.Block, relayed.Statement(), relayed.Signature))
			relayedCount++
		}
		if submit, isSubmit := message.(*wire.Submit); isSubmit {
			// It has local fields that the simulator passes with it.
			return submit
		}
		return decoded
	}
	s.advance(5 * time.Second)
	s.waitForPreconfirmation(time.Second)
	require.Positive(t, relayedCount)
	s.end()
}

// extendHeartbeat returns heartbeat as a release that has one more field would sign it.
func (s scenario) extendHeartbeat(heartbeat *wire.Heartbeat, field []byte) *wire.Heartbeat {
	statement := append(protostruct.AppendStatement(nil, heartbeat), field...)
	typeByte := wire.AppendEncoding(nil, heartbeat)[:1]
	decoded, err := wire.Decode(protowire.AppendBytes(protowire.AppendTag(typeByte, 1, protowire.BytesType), statement))
	require.NoError(s.t, err)
	extended, block := decoded.(*wire.Heartbeat), heartbeat.Tip.Block
	tlsKeys := chainfixture.TLSKeys{Node: wire.Producer(heartbeat.Producer)}
	extended.TLSSignature = tlsKeys.SignStatement(extended.GetTLSStatement())
	key := s.history.finalState.GetSchedule().GetKey(chain.SettingProducerKey, heartbeat.Producer, block)
	extended.Signature = s.signingKeys[key].Sign(chain.DomainHeartbeat, block, extended.Statement())
	return extended
}
