package sequencer

import "github.com/zamora-pay/zanzibar/internal/protocol/chain"

const (
	// maxExpiriesPerBatch bounds the time that the expiry of holds adds to one batch, about 1 ms.
	maxExpiriesPerBatch = 256
	// maxExpiryRecordBytes bounds the batch record of one expiry.
	maxExpiryRecordBytes = 768
)

// expireHolds appends the payments that refund the next due holds in the selected block, and returns their size too.
// They have no request.
//
// A solo leader expires none: it may lack a preconfirmed capture, and no other clock checks its own.
func (s *Sequencer) expireHolds(
	header *chain.EntryHeader, blockByteLimit uint64, payments []*chain.Payment,
) (_ []*chain.Payment, byteCount int) {
	state := s.chain.Ledger()
	for range maxExpiriesPerBatch {
		hasRoom := uint64(s.block.byteCount+byteCount+maxExpiryRecordBytes) <= blockByteLimit
		if header.Solo || !hasRoom || !state.HasDueHolds(header.Timestamp) {
			break
		}
		if expiry := state.ExpireHold(); expiry != nil {
			payments = append(payments, expiry)
			byteCount += chain.GetBatchRecordBytes(expiry)
		}
	}
	return payments, byteCount
}
