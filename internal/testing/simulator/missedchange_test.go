package simulator

import (
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/membership"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// The brokers, one producer and one gateway are cut off together during the change. That gateway then relays what the thief of the
// retired key has signed: an open of a later epoch, a batch that no ledger can execute, and a heartbeat with a false final block.
func TestRetiredKeyMisleadsNoNodeWhenAllBrokersMissedItsChange(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, func(parameters *settings) {
		parameters.changeCount, parameters.paymentPeriod, parameters.allowsVoids = 1, 100*millisecond, true
	})
	victim, faulty, retired := s.nodes[2], s.drawNode(s.gateways), s.signingKeys[s.genesis.ProducerKeys[0]]
	s.waitForChanges()
	s.advanceToSeal(500 * millisecond)
	header := chain.NewChildHeader(s.history.blocks[s.history.getFinalHeight()].SealEntry(), chain.KindOpen)
	header.Producer, header.Solo, header.Epoch = 0, false, 3<<20
	open, payment := chain.NewOpen(header, retired), *s.clients.payments[0].Payment
	payment.Sender = common.Address{0xba, 0xd}
	batch := chain.NewBatch(chain.NewChildHeader(open, chain.KindBatch), []*chain.Payment{&payment}, new(chain.Accumulator), retired)
	isolated := s.brokers | victim.toSet() | faulty.toSet()
	heal := s.cut(isolated, (s.producers|s.gateways)&^isolated, false)
	s.advance(time.Second)
	s.replaceKey(chain.SettingProducerKey, 0)
	s.waitForFinalHeight(s.waitForChanges() + 3)

	falseFinal := chain.Position{Hash: common.Hash{1}, Epoch: header.Epoch, Sequence: 1 << 30, Block: 1 << 20}
	heartbeat := &wire.Heartbeat{Live: true, Tip: batch.Position(), Committed: batch.Position(), Final: falseFinal, KeyDigest: victim.keys.Links.GetKeyDigest()}
	for broker := range s.iterate(s.brokers) {
		heartbeat.BrokerClocks = append(heartbeat.BrokerClocks, uint64(broker.readClock()))
	}
	heartbeat.Signature = retired.Sign(chain.DomainHeartbeat, batch.Block, heartbeat.Statement())
	before := victim.getProducerStatus()
	for range 200 {
		for _, message := range []wire.Message{heartbeat, &wire.Append{Entry: open}, &wire.Append{Entry: batch}} {
			for broker := range s.iterate(s.brokers) {
				s.send(faulty, true, wire.Address{Node: broker.id, Lane: wire.LaneLog}, message)
			}
		}
		s.send(faulty, true, wire.Address{Node: victim.id, Lane: wire.LaneClient}, &wire.Probe{Tip: batch.Position(), Heartbeat: heartbeat})
		s.send(faulty, true, wire.Address{Node: victim.id, Lane: wire.LaneLog}, &wire.FetchResult{Entries: []*chain.Entry{open, batch}})
		s.advance(5 * millisecond)
	}
	for n := range s.iterate(s.brokers | victim.toSet()) {
		require.True(t, n.keys.IsConfirmed(n.readClock()), "the brokers confirm the keys of %s", n)
		require.False(t, slices.Contains(n.disk.entries, open), "%s stores the forged open", n)
	}
	after := victim.getProducerStatus()
	require.Equal(t, []chain.Position{before.Committed, before.Final}, []chain.Position{after.Committed, after.Final})
	heal()
	s.waitForPreconfirmation(5 * time.Second)
	s.end()
}

// A quarantined entry would be acknowledged only after the next heartbeat.
func TestNoBrokerQuarantinesAnEntryDuringKeyChangesAndATakeover(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, func(parameters *settings) { parameters.changeCount, parameters.paymentPeriod = 1, 100*millisecond })
	var appendCount, quarantinedCount int
	for broker := range s.iterate(s.brokers) {
		s.addLinkFault("observer", linkFault{from: s.gateways, to: broker.toSet(), matches: func(message wire.Message) bool {
			if _, isAppend := message.(*wire.Append); isAppend {
				link := wire.Address{Node: wire.Gateway(0), Lane: wire.LaneLog}
				admitted, _ := broker.keys.Admit(broker.readClock(), link, message, func(wire.Address, wire.Message) bool { return true }).(*wire.Append)
				if appendCount++; admitted == nil || admitted.IsUnconfirmed {
					quarantinedCount++
				}
			}
			return false
		}})
	}
	s.waitForChanges()
	for index := range uint8(membership.DefaultSize) {
		s.replaceKey(chain.SettingProducerKey, index)
		s.replaceKey(chain.SettingBrokerKey, index)
	}
	s.waitForFinalHeight(s.waitForChanges() + 3)
	s.findLeader().crash()
	s.advance(7 * time.Second)
	require.NotZero(t, appendCount)
	require.Zero(t, quarantinedCount)
}

// No heartbeat counts after the revocation, and no leader has confirmed any node's keys for longer than a lease.
func TestSurvivorOfTwoRevokedProducersTakesTheLogsPrefix(t *testing.T) {
	t.Parallel()
	for seed, delay := range listMilliseconds(0, 30, 60) {
		s := newScenario(t, uint64(seed), allowVoids)
		survivor := s.findFollower()
		survivor.crash()
		s.advanceToSeal(50 * millisecond)
		s.submitLargeBurst(s.drawNode(s.gateways), 80)
		s.advance(700 * millisecond)
		// Only the brokers' signatures release the entries.
		s.revokeTLSKeys(s.producers &^ survivor.toSet())
		s.applyToEach(s.producers&^survivor.toSet(), (*node).stop)
		s.advance(7 * time.Second)
		s.addLinkFault("delay", linkFault{from: survivor.toSet(), to: s.gateways, isTwoWay: true, delay: delay})
		survivor.start()
		s.advance(5 * time.Second)
		certified := s.history.certified[len(s.history.certified)-1].Position()
		require.True(t, s.history.isAncestor(certified, survivor.getProducerStatus().Head), "delay %s: the survivor's chain lacks %s", delay, certified)
	}
}

// The gateways' entries wait in the quarantine, and their download would outlast the first deadline. The cadence check is the assertion.
func TestSurvivorThatBrokersConfirmSealsOnTimeDuringALongFetch(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 16, func(parameters *settings) { parameters.paymentPeriod, parameters.allowsVoids = 50*millisecond, true })
	survivor := s.findFollower()
	survivor.crash()
	s.advance(2 * time.Second)
	s.advanceToSeal(50 * millisecond)
	s.submitLargeBurst(s.drawNode(s.gateways), 80)
	s.advance(700 * millisecond)
	s.applyToEach(s.producers&^survivor.toSet(), (*node).stop)
	final := s.history.blocks[s.history.getFinalHeight()].SealEntry()
	s.advance(7 * time.Second)
	s.addLinkFault("delay", linkFault{from: survivor.toSet(), to: s.gateways, isTwoWay: true, delay: 100 * millisecond})
	survivor.start()
	s.advance(5 * time.Second)
	require.True(t, s.history.isAncestor(final.Position(), survivor.getProducerStatus().Head), "the survivor's chain lacks the final block %d", final.Block)
}
