package simulator

import (
	"context"
	"runtime"
	"testing"
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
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

// replaceKey records a new key for a node, and waits until the record is final.
func (s scenario) replaceKey(setting chain.Setting, index uint8) {
	s.t.Helper()
	o := operator{cluster: s.cluster}
	change := o.draftChange(chain.FinalityQuorum)
	for change.Setting != setting || uint8(change.Index) != index {
		change = o.draftChange(chain.FinalityQuorum)
	}
	s.configuration.isApproved[change.ComputeHash()] = true
	f := s.findLeader().follower
	s.waitUntil("the change is final", 3*time.Second, func() bool {
		f.process.post(0, func(monotime.Time) { f.machine.ProposeConfigChange(change) })
		return s.history.finalState.GetSchedule().ComputeHeadHash() == change.ComputeHash()
	})
}
