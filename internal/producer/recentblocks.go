package producer

import (
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
)

const (
	// recentBlockPeriod is the least time for which a final block counts as recent, and half the greatest. It scales with the interval.
	recentBlockPeriod = 1500 * time.Millisecond
	// maxRecentBlockBytes is the size of the tree from which it keeps no block for being recent.
	maxRecentBlockBytes = 256 << 20
)

// recentBlocks counts the blocks that became final in the current period and the previous one. Hundreds do so at once when
// a shorter chain repeats the heights of an abandoned one, so a lag in blocks alone does not show that a node is slow.
type recentBlocks struct {
	currentCount, previousCount uint64
	periodEnd                   monotime.Time
}

// expire starts the next period if the current one has ended.
func (r *recentBlocks) expire(now monotime.Time, period time.Duration) {
	if now >= r.periodEnd {
		*r = recentBlocks{previousCount: r.currentCount, periodEnd: now + period}
	}
}

func (r *recentBlocks) getCount() uint64 { return r.currentCount + r.previousCount }

// isArchiveLagAbove reports whether more than blockCount final blocks are unarchived, and not all of them are recent.
func (m *Machine) isArchiveLagAbove(blockCount uint64) bool {
	return m.tree.Final().Block > m.environment.GetArchivedHeight()+max(blockCount, m.recentBlocks.getCount())
}
