package simulator

import (
	"testing"
	"time"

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

// The victim is cut off during the change. It then hears only two gateways, which report its old keys and relay an open of a later epoch.
func TestTwoFaultyGatewaysWithARetiredKeyGetNoVote(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, func(parameters *settings) {
		parameters.changeCount, parameters.paymentPeriod, parameters.allowsVoids = 1, 100*millisecond, true
	})
	victim, faulty, retired := s.nodes[2], s.drawSubset(s.gateways, 2), s.signingKeys[s.genesis.ProducerKeys[0]]
	s.waitForChanges()
	s.advanceToSeal(500 * millisecond)
	header := chain.NewChildHeader(s.history.blocks[s.history.getFinalHeight()].SealEntry(), chain.KindOpen)
	header.Producer, header.Solo, header.Epoch = 0, false, 3<<20
	open := chain.NewOpen(header, retired)
	probe, result := &wire.Probe{Tip: open.Position()}, &wire.FetchResult{Entries: []*chain.Entry{open}}
	heal := s.addLinkFault("cut", linkFault{from: victim.toSet(), to: s.producers | s.gateways, isTwoWay: true, lossPercent: 100,
		matches: func(message wire.Message) bool { return message != probe && message != result }})
	s.advance(time.Second)
	s.replaceKey(chain.SettingProducerKey, 0)
	s.waitForFinalHeight(s.waitForChanges() + 3)

	probe.KeyDigest = victim.keys.Links.GetKeyDigest()
	accepted := victim.getProducerStatus().State.Accepted
	for range 200 {
		for gateway := range s.iterate(faulty) {
			s.send(gateway, true, wire.Address{Node: victim.id, Lane: wire.LaneClient}, probe)
			s.send(gateway, true, wire.Address{Node: victim.id, Lane: wire.LaneClient}, result)
		}
		s.advance(5 * millisecond)
	}
	require.Contains(t, victim.disk.entries, open, "the victim cannot tell that the key has retired")
	require.Equal(t, accepted, victim.getProducerStatus().State.Accepted)
	heal()
	s.end()
}
