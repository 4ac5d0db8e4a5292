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
	return m.logGapAt != 0 && now-max(m.logGapAt, m.receivedAt) < m.timing.LogCopyTimeout || m.checkProgressAt != 0 && now-m.checkProgressAt < m.timing.LogCopyTimeout
}

// HandleCheckProgress counts an entry of block that waits for its authentication as a delivery by the log. A replay of a final block does not count.
func (m *Machine) HandleCheckProgress(now monotime.Time, block uint64) {
	if block > m.tree.Final().Block {
		m.checkProgressAt, m.quorumEntryAt = now, now
	}
}
