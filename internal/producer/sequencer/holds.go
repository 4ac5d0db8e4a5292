package sequencer

import (
	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

const (
	// maxExpiriesPerBatch bounds the time that the expiry of holds adds to one batch, about 1 ms.
	maxExpiriesPerBatch = 256
	// maxExpiryRecordBytes bounds the batch record of one expiry.
	maxExpiryRecordBytes = 768
	// Expiries go first in 1/expiryShareDivisor of a block's byte limit, and of a batch's. With the least limits, the
	// rest still has room for the largest payment.
	expiryShareDivisor = 8
)

// expiryShare divides the open block between expiries and requests, so that neither can starve the other.
type expiryShare struct {
	// startedAt is the time of this leader's first attempt to execute a batch of the block, or 0.
	startedAt monotime.Time
	byteCount int
}

// computeExpiryRoom returns the bytes that expiries may add to the open block. Beyond their share they take only the
// room that requests have left unused so far, as if the block filled evenly during its interval.
func (s *Sequencer) computeExpiryRoom(now monotime.Time, blockByteLimit int) int {
	share := &s.block.expiries
	if share.startedAt == 0 {
		share.startedAt = now
	}
	shareBytes, interval := blockByteLimit/expiryShareDivisor, s.genesis.Interval()
	pacedBytes := int(int64(blockByteLimit-shareBytes) * int64(min(now-share.startedAt, interval)) / int64(interval))
	return min(max(shareBytes-share.byteCount, pacedBytes-s.block.byteCount), blockByteLimit-s.block.byteCount)
}

// expireHolds appends the payments that refund the next due holds in the selected block, and returns their size too.
// They have no request.
//
// A solo leader expires none: it may lack a preconfirmed capture, and no other clock checks its own.
func (s *Sequencer) expireHolds(
	now monotime.Time, header *chain.EntryHeader, blockByteLimit uint64, payments []*chain.Payment,
) (_ []*chain.Payment, byteCount int) {
	state := s.chain.Ledger()
	room := min(s.computeExpiryRoom(now, int(blockByteLimit)), int(s.genesis.RecordByteLimit/expiryShareDivisor))
	for range maxExpiriesPerBatch {
		if header.Solo || byteCount+maxExpiryRecordBytes > room || !state.HasDueHolds(header.Timestamp) {
			break
		}
		if expiry := state.ExpireHold(); expiry != nil {
			payments = append(payments, expiry)
			byteCount += chain.GetBatchRecordBytes(expiry)
		}
	}
	s.block.expiries.byteCount += byteCount
	return payments, byteCount
}
