package proof

import (
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// AttachConfigChanges adds the changes of schedule that a verifier of the proof needs. Transfers must be set before.
func (p *Preconfirmation) AttachConfigChanges(schedule chain.Schedule) {
	p.ConfigChanges = selectConfigChanges(schedule, uint64(p.BlockNumber), p.Transfers)
	p.Version = selectVersion(p.Members, p.ConfigChanges, p.Transfers)
}

// AttachConfigChanges is that of a Preconfirmation.
func (f *Finality) AttachConfigChanges(schedule chain.Schedule) {
	f.ConfigChanges = selectConfigChanges(schedule, uint64(f.BlockNumber), f.Transfers)
	f.Version = selectVersion(f.Members, f.ConfigChanges, f.Transfers)
}

// selectConfigChanges returns the shortest prefix of the changes that gives the keys of block. If the memo of transfers
// depends on it, the prefix also shows that block has protocol version 3 or later.
func selectConfigChanges(schedule chain.Schedule, block uint64, transfers *Transfers) []chain.ConfigChange {
	shown := schedule
	shown.Changes = schedule.GetKeyChanges(block)
	if transfers.mayHaveWrongMemo() && schedule.GetProtocolVersion(block) >= chain.ProtocolVersion3 {
		for shown.GetProtocolVersion(block) < chain.ProtocolVersion3 {
			shown.Changes = schedule.Changes[:len(shown.Changes)+1]
		}
	}
	return shown.Changes
}

// LearnConfigChanges verifies changes, a list from the genesis on, and keeps it unless the Verifier knows a longer one.
// The Verifier then refuses a replaced key for the blocks from its change on. It also learns the changes in each proof.
func (v *Verifier) LearnConfigChanges(changes []chain.ConfigChange) error {
	_, err := v.signatures.LearnChanges(changes)
	return err
}

// GetConfigChanges returns all that the Verifier has learned. The caller must not modify them.
func (v *Verifier) GetConfigChanges() []chain.ConfigChange { return v.signatures.GetSchedule().Changes }
