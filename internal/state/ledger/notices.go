package ledger

import (
	"cmp"
	"maps"
	"slices"
	"sort"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

type noticeRecord struct {
	chain.Notice
	// since is the lowest version that includes the notice.
	since Version
	// previous is 1 + the position of the previous notice of the same hash, or 0 for none.
	previous uint64
}

// noticeTable holds all notices in the order of their application.
type noticeTable struct {
	records chunkList[noticeRecord]
	// newest maps a payment hash to 1 + the position of its newest notice.
	newest map[common.Hash]uint64
	// rejectedHashes holds the hashes of the notices with each chain.Notice.IntentID, oldest first. No list is modified.
	rejectedHashes map[common.Hash][]common.Hash
	// config shares the undo records of the notices.
	config configLog
}

// ApplyNotice records a notice, unless the ledger holds an equal one.
func (l *Ledger) ApplyNotice(notice chain.Notice) {
	if slices.Contains(l.notices.getNotices(notice.Hash, Version(l.journal.end)), notice) {
		return
	}
	l.appendNoticeUndo()
	l.notices.addNotice(notice, Version(l.journal.end))
}

// GetNotices returns the notices of a payment at a version, oldest first. A released version works too.
func (l *Ledger) GetNotices(hash common.Hash, at Version) []chain.Notice {
	return l.notices.getNotices(hash, min(at, l.checkpoint))
}

func (t *noticeTable) getNotices(hash common.Hash, at Version) []chain.Notice {
	var notices []chain.Notice
	for link := t.newest[hash]; link != 0; {
		record := t.records.getElement(link - 1)
		if record.since <= at {
			notices = append(notices, record.Notice)
		}
		link = record.previous
	}
	slices.Reverse(notices)
	return notices
}

// getRejection returns the reason in the oldest rejection notice of hash, or "".
func (t *noticeTable) getRejection(hash *common.Hash) (rejection string) {
	for link := t.newest[*hash]; link != 0; {
		record := t.records.getElement(link - 1)
		rejection, link = cmp.Or(record.Rejection, rejection), record.previous
	}
	return rejection
}

func (t *noticeTable) countNotices(at Version) int {
	return sort.Search(int(t.records.end), func(position int) bool { return t.records.getElement(uint64(position)).since > at })
}

func (t *noticeTable) addNotice(notice chain.Notice, since Version) {
	if t.newest == nil {
		t.newest = make(map[common.Hash]uint64)
		t.rejectedHashes = make(map[common.Hash][]common.Hash)
	}
	if notice.IntentID != (common.Hash{}) {
		t.rejectedHashes[notice.IntentID] = append(slices.Clip(t.rejectedHashes[notice.IntentID]), notice.Hash)
	}
	*t.records.appendElement() = noticeRecord{Notice: notice, since: since, previous: t.newest[notice.Hash]}
	t.newest[notice.Hash] = t.records.end
}

// ListRejectedHashes returns the hashes of an intent that have a rejection notice in any version. The caller must not
// modify them.
func (l *Ledger) ListRejectedHashes(intentID common.Hash) []common.Hash {
	return l.notices.rejectedHashes[intentID]
}

func (t *noticeTable) removeNewest() {
	if t.isConfigChangeNewest() {
		t.config.removeNewest()
		return
	}
	record := t.records.getElement(t.records.end - 1)
	if hashes := t.rejectedHashes[record.IntentID]; len(hashes) > 1 {
		t.rejectedHashes[record.IntentID] = hashes[:len(hashes)-1]
	} else {
		delete(t.rejectedHashes, record.IntentID)
	}
	if record.previous == 0 {
		delete(t.newest, record.Hash)
	} else {
		t.newest[record.Hash] = record.previous
	}
	t.records.truncateAt(t.records.end - 1)
}

func (t *noticeTable) clone() noticeTable {
	return noticeTable{
		records: t.records.clone(), newest: maps.Clone(t.newest), rejectedHashes: maps.Clone(t.rejectedHashes),
		config: t.config,
	}
}
