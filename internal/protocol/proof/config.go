package proof

import (
	"fmt"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// ChangedKeysFormatVersion is the version of a proof of either kind that has ConfigChanges, and is otherwise the same.
const ChangedKeysFormatVersion = 2

// AttachConfigChanges adds the changes of schedule that lead from the keys of the genesis to those of the proof's block.
func (p *Preconfirmation) AttachConfigChanges(schedule chain.Schedule) {
	if p.ConfigChanges = schedule.GetKeyChanges(uint64(p.BlockNumber)); p.ConfigChanges != nil {
		p.Version = ChangedKeysFormatVersion
	}
}

// AttachConfigChanges is that of a Preconfirmation.
func (f *Finality) AttachConfigChanges(schedule chain.Schedule) {
	if f.ConfigChanges = schedule.GetKeyChanges(uint64(f.BlockNumber)); f.ConfigChanges != nil {
		f.Version = ChangedKeysFormatVersion
	}
}

// LearnConfigChanges verifies changes, a list from the genesis on, and keeps it unless the Verifier knows a longer one.
// The Verifier then refuses a replaced key for the blocks from its change on. It also learns the changes in each proof.
func (v *Verifier) LearnConfigChanges(changes []chain.ConfigChange) error {
	_, err := v.signatures.LearnChanges(changes)
	return err
}

// GetConfigChanges returns all that the Verifier has learned. The caller must not modify them.
func (v *Verifier) GetConfigChanges() []chain.ConfigChange { return v.signatures.GetSchedule().Changes }

// learnProofChanges checks the version of a proof, which is baseVersion without changes, and learns its changes.
func (v *Verifier) learnProofChanges(version, baseVersion hexutil.Uint64, changes []chain.ConfigChange) error {
	expected := baseVersion
	if changes != nil {
		expected = ChangedKeysFormatVersion
	}
	if version != expected || changes != nil && len(changes) == 0 {
		return fmt.Errorf("version is %d with %d configChanges, expected %d without and %d with some", version, len(changes), baseVersion, ChangedKeysFormatVersion)
	}
	return v.LearnConfigChanges(changes)
}
