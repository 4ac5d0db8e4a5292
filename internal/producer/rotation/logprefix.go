package rotation

import (
	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

func (m *Machine) observeLogTip(now monotime.Time, tip chain.Position) {
	switch {
	case !m.tree.Lacks(tip) || !tip.Outranks(m.tree.Best().Position()):
		m.logGapAt = 0
	case m.logGapAt == 0:
		m.logGapAt = now
	}
}

// isCopyingLog reports whether the log is delivering entries that may be preconfirmed, which a solo epoch would void.
// It delays only that epoch: the election ignores it, and the watchdog seals an empty block that the entries then replace.
func (m *Machine) isCopyingLog(now monotime.Time) bool {
	return m.logGapAt != 0 && now-max(m.logGapAt, m.receivedAt) < m.timing.LogCopyTimeout
}
