package chainview

import (
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// SetVoided sets Voided to a copy of slots, after Slot and Payment are set. A plain transfer has only one outcome, so
// its current slot was honored, whatever a node that lacked the batch has concluded.
func (r *PaymentRecord) SetVoided(slots []chain.Slot) {
	isPlain := r.Payment != nil && r.Payment.Effects == nil
	r.Voided = nil
	for _, slot := range slots {
		if !isPlain || slot != r.Slot {
			r.Voided = append(r.Voided, slot)
		}
	}
}
