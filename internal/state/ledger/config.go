package ledger

import (
	"slices"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/rule"
)

// configLog holds the recorded configuration changes. Its slices are replaced and never modified, so readers may keep them.
type configLog struct {
	changes []chain.ConfigChange
	// versions holds the lowest version that includes each change.
	versions []Version
}

func (c *configLog) removeNewest() {
	c.changes, c.versions = c.changes[:len(c.changes)-1], c.versions[:len(c.versions)-1]
}

// isConfigChangeNewest reports whether the newest undo record of noticeSubject belongs to a configuration change.
func (t *noticeTable) isConfigChangeNewest() bool {
	count := len(t.config.versions)
	return count > 0 && (t.records.end == 0 || t.config.versions[count-1] > t.records.getElement(t.records.end-1).since)
}

// GetSchedule returns the configuration changes of the newest state.
func (l *Ledger) GetSchedule() chain.Schedule {
	return chain.Schedule{Genesis: l.genesis, Changes: l.notices.config.changes}
}

// GetScheduleAt returns the configuration changes at a version. A released version works too.
func (l *Ledger) GetScheduleAt(at Version) chain.Schedule {
	schedule := chain.Schedule{Genesis: l.genesis}
	if count, _ := slices.BinarySearch(l.notices.config.versions, at+1); count > 0 {
		schedule.Changes = l.notices.config.changes[:count]
	}
	return schedule
}

// SelectBlock makes Check and Execute use the settings and the timestamp of the block of header. ApplyEntry selects the
// block of its entry.
func (l *Ledger) SelectBlock(header *chain.EntryHeader) {
	l.block = rule.NewBlock(l.GetSchedule(), header.Block, header.Timestamp)
	l.setFeeAccount(l.block.FeeAccount)
}

// applyConfigChange is ApplyEntry for an entry of block that records change.
func (l *Ledger) applyConfigChange(block uint64, change *chain.ConfigChange) (Version, error) {
	if err := l.GetSchedule().CheckRecord(change, block); err != nil {
		return 0, err
	}
	extended, err := l.GetSchedule().Extend(change)
	if err != nil {
		return 0, err
	}
	l.appendNoticeUndo()
	l.notices.config = configLog{extended.Changes, append(slices.Clip(l.notices.config.versions), Version(l.journal.end))}
	return l.Checkpoint(), nil
}

// loadConfigChanges sets the changes of a snapshot after seal.
func (l *Ledger) loadConfigChanges(seal *chain.Entry, changes []chain.ConfigChange) {
	l.notices.config = configLog{changes, make([]Version, len(changes))}
	l.SelectBlock(&seal.EntryHeader)
}
