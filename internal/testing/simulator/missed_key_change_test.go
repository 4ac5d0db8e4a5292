package simulator

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/testing/knownbug"
)

// restartAfterMissedKeyChange stops every node after two key changes that the survivor has missed, and starts the brokers, gatewayCount
// gateways and the survivor. No attestation outlasts that. It returns an error if the survivor's chain lacks the last final block.
func restartAfterMissedKeyChange(t *testing.T, gatewayCount int, isSurvivorFirst bool) error {
	s := newScenario(t, 1, func(parameters *settings) {
		parameters.changeCount, parameters.paymentPeriod, parameters.allowsVoids = 1, time.Second, true
	})
	survivor := s.nodes[2]
	s.waitForChanges()
	survivor.crash()
	s.replaceKey(chain.SettingProducerKey, 0)
	s.replaceKey(chain.SettingProducerKey, 1)
	s.waitForFinalHeight(s.waitForChanges() + 5)
	s.advance(10 * millisecond)
	s.applyToEach((s.brokers|s.gateways|s.producers)&^survivor.toSet(), (*node).stop)
	final := s.history.blocks[s.history.getFinalHeight()].SealEntry()
	if isSurvivorFirst {
		survivor.start()
		s.advance(5 * time.Second)
	}
	for restarted := range s.iterate(s.brokers | s.drawSubset(s.gateways, gatewayCount)) {
		restarted.start()
	}
	if s.advance(2 * time.Second); !isSurvivorFirst {
		survivor.start()
	}
	s.advance(4 * time.Second)
	if !s.history.isAncestor(final.Position(), survivor.getSealedHead().Position()) {
		return fmt.Errorf("the survivor's chain lacks the final block %d", final.Block)
	}
	return nil
}

func TestSurvivorThatMissedAKeyChangeReadsRestartedBrokers(t *testing.T) {
	t.Parallel()
	require.NoError(t, restartAfterMissedKeyChange(t, 2, false))
	require.NoError(t, restartAfterMissedKeyChange(t, 2, true), "the survivor has sealed alone")
}

// The brokers have other keys than the survivor, and one gateway confirms nothing.
func TestUnconfirmedSurvivorThatMissedAKeyChangeReadsRestartedBrokers(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "loss-45", func() error { return restartAfterMissedKeyChange(t, 1, false) })
}
