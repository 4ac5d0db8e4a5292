package proof

import (
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// AttachConfigChanges adds the changes of schedule that lead from the keys of the genesis to those of the proof's block.
func (p *Preconfirmation) AttachConfigChanges(schedule chain.Schedule) {
	p.ConfigChanges = schedule.GetKeyChanges(uint64(p.BlockNumber))
	p.Version = selectVersion(p.Members, p.ConfigChanges)
}

// AttachConfigChanges is that of a Preconfirmation.
func (f *Finality) AttachConfigChanges(schedule chain.Schedule) {
	f.ConfigChanges = schedule.GetKeyChanges(uint64(f.BlockNumber))
	f.Version = selectVersion(f.Members, f.ConfigChanges)
}

// LearnConfigChanges verifies changes, a list from the genesis on, and keeps it unless the Verifier knows a longer one.
// The Verifier then refuses a replaced key for the blocks from its change on. It also learns the changes in each proof.
func (v *Verifier) LearnConfigChanges(changes []chain.ConfigChange) error {
	_, err := v.signatures.LearnChanges(changes)
	return err
}

// GetConfigChanges returns all that the Verifier has learned. The caller must not modify them.
func (v *Verifier) GetConfigChanges() []chain.ConfigChange { return v.signatures.GetSchedule().Changes }
