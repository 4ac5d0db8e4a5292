package sequencer

import (
	"cmp"
	"slices"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// Gateways do not know a payment's sender, so a gap also favors other senders' payments with its nonces. These bounds keep that share small.
const (
	minGapRequestCount = 128
	maxGapCount        = 32
)

// ListNonceGaps returns the gaps of the senders with the most parked requests. The result is up to expiryPeriod old, and must not be changed.
func (s *Sequencer) ListNonceGaps(now monotime.Time) []wire.NonceGap {
	if now-s.gapsListedAt < expiryPeriod {
		return s.gaps
	}
	var senders []parkedSender
	for _, parked := range s.parking.bySender {
		if len(parked.requests) >= minGapRequestCount {
			senders = append(senders, parked)
		}
	}
	slices.SortFunc(senders, func(first, second parkedSender) int {
		return cmp.Or(len(second.requests)-len(first.requests), first.requests[0].Sender.Cmp(second.requests[0].Sender))
	})
	s.gaps, s.gapsListedAt = nil, now
	for _, parked := range senders[:min(len(senders), maxGapCount)] {
		highest := parked.requests[len(parked.requests)-1].Payment.Nonce
		s.gaps = append(s.gaps, wire.NonceGap{First: parked.nextNonce, End: min(highest, parked.nextNonce+maxParkedPerSender)})
	}
	return s.gaps
}
