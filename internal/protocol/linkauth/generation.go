package linkauth

import (
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// Within a generation the final changes only grow, but the next generation may lack some of them. The operator who
// starts a generation therefore installs its list on the brokers. A broker that has missed that, or has lost its disk
// since, copies the list from another. No attestation replaces a list or sets its generation, because retired keys
// can attest anything.

// GetInstalledChanges returns a broker's changes, and the generation for which an operator installed a prefix of them.
func (s *KeyState) GetInstalledChanges() (_ []chain.ConfigChange, generation uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.known.GetSchedule().Changes, s.mu.installedGeneration
}

// RestoreGeneration gives a starting broker the generation of its stored changes.
func (s *KeyState) RestoreGeneration(generation uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.mu.installedGeneration = generation
}

// followGeneration replaces a broker's changes by those in the report of another, if that has a later generation.
func (s *KeyState) followGeneration(report *wire.BrokerReport) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if report.ChangesGeneration <= s.mu.installedGeneration {
		return
	}
	if installed, err := mergeChanges(chain.Schedule{Genesis: s.genesis}, report.Changes); err == nil {
		s.mu.installedGeneration = report.ChangesGeneration
		s.known.SetChain(installed.Changes, report.Tip.Block)
	}
}
