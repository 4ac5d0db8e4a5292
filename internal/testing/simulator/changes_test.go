package simulator

import (
	"context"
	"runtime"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/membership"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

func TestConfigurationChangesUnderRandomFaults(t *testing.T) {
	if isRaceEnabled {
		t.Skip("a run has one goroutine, so the race detector only slows it")
	}
	t.Parallel()
	const seedCount = 16
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	t.Log(RunSeeds(ctx, FirstChangeSeed, seedCount, min(runtime.GOMAXPROCS(0), 4), func(result Result) {
		t.Errorf("seed %d: %v", result.Seed, result.Violation)
		cancel()
	}))
}

// A broker without entries cannot tell from its tip that its first key has retired, and a starting producer appends only after a valid view.
func TestEmptyBrokersPreconfirmAfterTheirKeysChanged(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, func(parameters *settings) { parameters.changeCount, parameters.paymentPeriod = 1, 100*millisecond })
	s.waitForChanges()
	for index := range uint8(brokerCount) {
		s.replaceKey(chain.SettingBrokerKey, index)
	}
	s.waitForFinalHeight(s.waitForChanges() + 3)
	start := s.applyToEach(s.brokers|s.producers, (*node).stop)
	for n := range s.iterate(s.brokers) {
		n.wipe()
	}
	s.advance(time.Second)
	start()
	s.waitForPreconfirmation(5 * time.Second)
}

// The producer starts with the keys of the genesis, and hears the faulty gateway before any other node.
func TestRetiredKeyMisleadsNoProducerThatMissedItsChange(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, func(parameters *settings) { parameters.changeCount, parameters.paymentPeriod = 1, 100*millisecond })
	victim, faulty, retired := s.nodes[2], s.drawNode(s.gateways), s.signingKeys[s.genesis.ProducerKeys[0]]
	start := victim.stop()
	s.waitForChanges()
	s.replaceKey(chain.SettingProducerKey, 0)
	s.waitForFinalHeight(s.waitForChanges() + 3)

	// No ledger can execute the batch, and the heartbeat calls it committed.
	header := chain.NewChildHeader(s.history.blocks[victim.disk.archivedHeight].SealEntry(), chain.KindOpen)
	header.Producer, header.Solo, header.Epoch = 0, false, 3<<32
	open, payment := chain.NewOpen(header, retired), *s.clients.payments[0].Payment
	payment.Sender = common.Address{0xba, 0xd}
	batch := chain.NewBatch(chain.NewChildHeader(open, chain.KindBatch), []*chain.Payment{&payment}, new(chain.Accumulator), retired)
	heartbeat := &wire.Heartbeat{Tip: batch.Position(), Committed: batch.Position()}
	heartbeat.Signature = retired.Sign(chain.DomainHeartbeat, batch.Block, heartbeat.Statement())

	heal := s.addLinkFault("cut", linkFault{from: victim.toSet(), to: s.producers | s.gateways&^faulty.toSet(), isTwoWay: true, lossPercent: 100})
	healAnnouncements := s.addLinkFault("no announcements", linkFault{from: faulty.toSet(), to: victim.toSet(), lossPercent: 100, matches: func(message wire.Message) bool {
		_, isAnnouncement := message.(*wire.KeyChanges)
		return isAnnouncement
	}})
	start()
	for range 400 {
		s.send(faulty, true, wire.Address{Node: victim.id, Lane: wire.LaneClient}, &wire.FetchResult{Entries: []*chain.Entry{open, batch}})
		s.send(faulty, true, wire.Address{Node: victim.id, Lane: wire.LaneClient}, &wire.Probe{Tip: batch.Position(), Heartbeat: heartbeat})
		s.advance(5 * millisecond)
	}
	require.NotEqual(t, batch.Position(), victim.getProducerStatus().Committed)
	heal()
	healAnnouncements()
	s.end()
}

// replaceKey records a new key for a node, and waits until the record is final.
func (s scenario) replaceKey(setting chain.Setting, index uint8) {
	s.t.Helper()
	o := operator{cluster: s.cluster}
	change := o.draftChange(s.getQuorumSize())
	for change.Setting != setting || uint8(change.Index) != index {
		change = o.draftChange(s.getQuorumSize())
	}
	s.recordChange(s.findLeader(), change)
}

// replaceKeyAt is replaceKey for a change at height.
func (s scenario) replaceKeyAt(setting chain.Setting, index uint8, height uint64) {
	s.t.Helper()
	schedule := s.history.finalState.GetSchedule()
	seed, key := s.drawKey()
	s.signingKeys[key] = chain.NewSigner(s.genesis, seed)
	change := schedule.NewChange(height, setting, index, key[:])
	for producer := range uint8(s.getQuorumSize()) {
		change.Approve(producer, s.signingKeys[schedule.GetKey(chain.SettingProducerKey, producer, chain.NewestBlock)])
	}
	s.recordChange(s.drawNode(s.gateways), change)
}

func (s scenario) recordChange(submitter *node, change *chain.ConfigChange) {
	s.t.Helper()
	s.configuration.isApproved[change.ComputeHash()] = true
	f := submitter.follower
	s.waitUntil("the change is final", 3*time.Second, func() bool {
		f.process.post(0, func(monotime.Time) { f.machine.ProposeConfigChange(change) })
		return s.history.finalState.GetSchedule().ComputeHeadHash() == change.ComputeHash()
	})
}

// The changes are recorded while the chain is shorter than an abandoned one, so their notice passes in a fraction of its usual time.
func TestKeysChangeDuringABurstOfHeights(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, func(parameters *settings) {
		parameters.changeCount, parameters.allowsVoids, parameters.paymentPeriod, parameters.gatewayCount = 1, true, 200*millisecond, 2
	})
	s.waitForChanges()
	_, heal := s.buildLongerAbandonedChain(30 * time.Second)
	s.waitForPreconfirmation(5 * time.Second)
	height := s.history.getFinalHeight() + 2*chain.MinNoticeBlockCount
	for index := range uint8(membership.DefaultSize) {
		s.replaceKeyAt(chain.SettingProducerKey, index, height)
	}
	s.replaceKeyAt(chain.SettingBrokerKey, 0, height)
	heal()
	s.waitUntil("the changes apply", 8*time.Second, func() bool { return s.history.getFinalHeight() > height })
	s.waitForPreconfirmation(2 * time.Second)
	s.end()
}
