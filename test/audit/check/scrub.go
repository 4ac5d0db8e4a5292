package check

import (
	"slices"

	"github.com/zamora-pay/zanzibar/test/audit/record"
	"github.com/zamora-pay/zanzibar/test/audit/schedule"
)

// requiredScrubCount is 2 because the scrub in progress may already have passed the damage.
const requiredScrubCount = 2

// checkScrubs requires that a producer finds a corrupt block by itself, and then has all blocks again.
func (c *checker) checkScrubs() {
	for _, node := range c.Plan.Cluster.ListIndexes(record.Producer) {
		name := c.getNodeName(node)
		samples := slices.DeleteFunc(slices.Clone(c.HistoryHealth), func(sample record.HistoryHealth) bool { return sample.Node != node })
		restarts := c.selectPossibleTimes(func(fault appliedFault) bool { return fault.Kind.IsExit() && slices.Contains(fault.Nodes, name) })
		for _, fault := range c.faults {
			if fault.Kind == schedule.CorruptDisk && slices.Contains(fault.Nodes, name) {
				c.checkScrub(fault, samples, restarts)
			}
		}
	}
}

func (c *checker) checkScrub(fault appliedFault, samples []record.HistoryHealth, restarts intervals) {
	var foundAt int64
	scrubCount := 0
	for index := 1; index < len(samples); index++ {
		previous, sample := samples[index-1], samples[index]
		if sample.At < fault.possible.from {
			continue
		}
		if previous.At > fault.certain.from && sample.ScrubAgeSeconds < previous.ScrubAgeSeconds {
			scrubCount++
		}
		switch {
		case foundAt == 0 && restarts.measureOverlap(previous.At, sample.At) > 0:
			return // A start resets the metrics, and may have repaired the block.
		case foundAt == 0 && (sample.CorruptFileCount > previous.CorruptFileCount || sample.MissingBlockCount > 0):
			foundAt, scrubCount = sample.At, 0
			c.updateMaximum("slowest detection of a corrupt block", foundAt-fault.certain.from)
		case foundAt != 0 && sample.MissingBlockCount == 0:
			c.Results[Scrub].CaseCount++
			return
		case foundAt != 0 && c.producerFaults.measureOverlap(previous.At, sample.At) > 0:
			scrubCount = 0 // The repair needs a peer.
		case scrubCount >= requiredScrubCount:
			c.expectf(Scrub, false, "%s was corrupted at %s, and %d scrubs later, at %s, it was not repaired; detected: %t",
				fault.Nodes, c.formatTime(fault.certain.from), scrubCount, c.formatTime(sample.At), foundAt != 0)
			return
		}
	}
}
