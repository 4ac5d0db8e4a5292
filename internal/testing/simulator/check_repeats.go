package simulator

import (
	"slices"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// checkRepeatMarks compares the calls that succeeded without the mark of a repeat with the copies that were sequenced.
//
// Each copy that a chain has held may have one original: the two sides of a partition cannot know of each other's.
// If only one copy was sequenced and every call has succeeded, it must have one.
func (c *cluster) checkRepeatMarks(p *payment) {
	originCount, originalCount, successCount := len(listOrigins(p)), 0, 0
	for _, made := range p.calls {
		if made.endedAt == 0 || made.err != nil {
			continue
		}
		successCount++
		if !made.record.IsRepeat {
			originalCount++
		}
	}
	if originCount > len(p.calls) {
		c.fail(CheckRepeat, "payment %s was sequenced with %d origins, but had %d calls", p, originCount, len(p.calls))
	}
	if originalCount > originCount {
		c.fail(CheckRepeat, "%d calls for payment %s are no repeat, but %d of its copies were sequenced",
			originalCount, p, originCount)
	}
	if originalCount == 0 && originCount == 1 && successCount == len(p.calls) {
		c.fail(CheckRepeat, "all %d calls for payment %s have succeeded as repeats", successCount, p)
	}
}

// listOrigins returns the distinct origins with which any chain has held p.
func listOrigins(p *payment) (origins []chain.Origin) {
	for _, batch := range p.batches {
		for _, content := range chain.IteratePayments([]*chain.Entry{batch.Entry}) {
			if content.Hash == p.Hash && !slices.Contains(origins, content.Origin) {
				origins = append(origins, content.Origin)
			}
		}
	}
	return origins
}
