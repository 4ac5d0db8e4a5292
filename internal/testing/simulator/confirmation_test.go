package simulator

import (
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

func TestGatewaysConfirmTheKeysOfBrokersThatAreCutFromEachOther(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, nil)
	s.cut(s.brokers, s.brokers, false)
	s.advance(7 * time.Second)
	s.waitForPreconfirmation(time.Second)
}

func TestGatewaysConfirmTheKeysOfASurvivorThatStartsWithTheLogDown(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, allowVoids)
	leader, second, third := s.listByRole()
	third.crash()
	s.advance(3 * time.Second)
	s.applyToEach(s.brokers|leader.toSet()|second.toSet(), (*node).stop)
	final := s.history.blocks[s.history.getFinalHeight()].SealEntry()
	third.start()
	s.advance(3 * time.Second)
	if !s.history.isAncestor(final.Position(), third.getSealedHead().Position()) {
		t.Errorf("the survivor's chain lacks the final block %d", final.Block)
	}
	require.GreaterOrEqual(t, third.getProducerStatus().Final.Block+1, final.Block, "the gateways call the earlier blocks final")
}

// The victim is cut off during the change. It then hears only two gateways, which report its old keys and relay what the thief
// of the retired key has signed: an open of a later epoch, a batch that no ledger can execute, and a heartbeat that calls it final.
func TestTwoFaultyGatewaysWithARetiredKeyMisleadNoProducer(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, func(parameters *settings) {
		parameters.changeCount, parameters.paymentPeriod, parameters.allowsVoids = 1, 100*millisecond, true
	})
	victim, faulty, retired := s.nodes[2], s.drawSubset(s.gateways, 2), s.signingKeys[s.genesis.ProducerKeys[0]]
	s.waitForChanges()
	s.advanceToSeal(500 * millisecond)
	header := chain.NewChildHeader(s.history.blocks[s.history.getFinalHeight()].SealEntry(), chain.KindOpen)
	header.Producer, header.Solo, header.Epoch = 0, false, 3<<20
	open, payment := chain.NewOpen(header, retired), *s.clients.payments[0].Payment
	payment.Sender = common.Address{0xba, 0xd}
	batch := chain.NewBatch(chain.NewChildHeader(open, chain.KindBatch), []*chain.Payment{&payment}, new(chain.Accumulator), retired)
	falseFinal := chain.Position{Hash: common.Hash{1}, Epoch: header.Epoch, Sequence: 1 << 30, Block: 1 << 20}
	heartbeat := &wire.Heartbeat{Tip: batch.Position(), Committed: batch.Position(), Final: falseFinal}
	heartbeat.Signature = retired.Sign(chain.DomainHeartbeat, batch.Block, heartbeat.Statement())
	probe, result := &wire.Probe{Tip: batch.Position(), Heartbeat: heartbeat}, &wire.FetchResult{Entries: []*chain.Entry{open, batch}}
	heal := s.addLinkFault("cut", linkFault{from: victim.toSet(), to: s.producers | s.gateways, isTwoWay: true, lossPercent: 100,
		matches: func(message wire.Message) bool { return message != probe && message != result }})
	s.advance(time.Second)
	s.replaceKey(chain.SettingProducerKey, 0)
	s.waitForFinalHeight(s.waitForChanges() + 3)

	probe.KeyDigest = victim.keys.Links.GetKeyDigest()
	before := victim.getProducerStatus()
	for range 200 {
		for gateway := range s.iterate(faulty) {
			s.send(gateway, true, wire.Address{Node: victim.id, Lane: wire.LaneClient}, probe)
			s.send(gateway, true, wire.Address{Node: victim.id, Lane: wire.LaneClient}, result)
		}
		s.advance(5 * millisecond)
	}
	require.True(t, victim.keys.IsConfirmed(victim.readClock()), "the victim cannot tell that the key has retired")
	after := victim.getProducerStatus()
	require.Equal(t, []chain.Position{before.State.Accepted, before.Committed, before.Final}, []chain.Position{after.State.Accepted, after.Committed, after.Final})
	require.False(t, slices.Contains(victim.disk.entries, open), "the forged open is stored")
	heal()
	s.end()
}

// listNewestPreconfirmed returns the newest entry that each gateway shows as preconfirmed.
func (s scenario) listNewestPreconfirmed() (entries []*chain.Entry) {
	for gateway := range s.iterate(s.gateways) {
		if view := gateway.follower.machine.Replica().View(); view.PreconfirmedLength > 0 {
			entries = append(entries, view.Tail[view.PreconfirmedLength-1])
		}
	}
	return entries
}

// stopAllButSurvivor stops the brokers and the running producers in one instant, and starts survivor. Its chain must then reach
// every entry that a gateway shows as preconfirmed.
func (s scenario) stopAllButSurvivor(survivor *node) {
	s.applyToEach(s.brokers|s.producers&^survivor.toSet(), (*node).stop)
	preconfirmed := s.listNewestPreconfirmed()
	require.NotEmpty(s.t, preconfirmed)
	survivor.start()
	s.advance(5 * time.Second)
	for _, entry := range preconfirmed {
		require.True(s.t, s.history.isAncestor(entry.Position(), survivor.getProducerStatus().Head), "the survivor's chain lacks %s", entry.Position())
	}
}

// The newest preconfirmed entry follows the tip of the last broadcast, so only the report of its certificate names it.
func TestSurvivorThatOnlyGatewaysConfirmKeepsTheNewestPreconfirmation(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, func(parameters *settings) {
		parameters.paymentPeriod, parameters.fsyncDuration, parameters.allowsVoids = 2*millisecond, 100*time.Microsecond, true
	})
	survivor := s.findFollower()
	survivor.crash()
	s.advanceToSeal(500 * millisecond)
	var broadcast *wire.Heartbeat
	s.addLinkFault("observer", linkFault{from: s.producers, to: s.producers, matches: func(message wire.Message) bool {
		if heartbeat, isHeartbeat := message.(*wire.Heartbeat); isHeartbeat && len(heartbeat.BrokerClocks) > 0 {
			broadcast = heartbeat
		}
		return false
	}})
	for deadline := s.now + time.Second; broadcast == nil || !slices.ContainsFunc(s.listNewestPreconfirmed(), func(entry *chain.Entry) bool {
		return entry.Sequence > broadcast.Tip.Sequence
	}); s.advance(50 * time.Microsecond) {
		require.Less(t, s.now, deadline, "no preconfirmation is ahead of the last broadcast")
	}
	s.stopAllButSurvivor(survivor)
}

// The download takes many round trips, and a heartbeat names only its end.
func TestSurvivorThatOnlyGatewaysConfirmWaitsForALongFetch(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, allowVoids)
	survivor := s.findFollower()
	survivor.crash()
	s.advanceToSeal(50 * millisecond)
	s.submitLargeBurst(s.drawNode(s.gateways), 80)
	s.advance(700 * millisecond)
	s.addLinkFault("delay", linkFault{from: survivor.toSet(), to: s.gateways, isTwoWay: true, delay: 60 * millisecond})
	s.stopAllButSurvivor(survivor)
}
