package producer

import (
	"slices"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// relayedKeys keeps signatures of retired keys out of the chain. No hash covers an entry's signature, so a gateway can
// replace that of an authentic entry. A producer that has missed the key change finds the replacement valid, but the
// ancestors of the entry record the change. So an entry from a gateway joins the tree only after its parent, and only
// if every change of its producer's key was known when its signature was verified.
type relayedKeys struct {
	// records holds the received entries that replace a producer's key, which the ledger may not have executed.
	records []*chain.Entry
	// quarantineChanges is the wire.FetchResult.VerifiedChanges of all entries in the quarantine.
	quarantineChanges []chain.ConfigChange
}

// recordKeyChanges must get every entry of another node that the tree connects.
func (m *Machine) recordKeyChanges(entries []*chain.Entry) {
	for _, entry := range entries {
		if change := entry.ConfigChange(); change != nil && change.Setting == chain.SettingProducerKey {
			m.relayedKeys.records = append(m.relayedKeys.records, entry)
		}
	}
}

// quarantineEntry is Tree.Quarantine for an entry that was verified with the keys of verifiedChanges.
func (m *Machine) quarantineEntry(entry *chain.Entry, verifiedChanges []chain.ConfigChange) []*chain.Entry {
	verified := chain.Schedule{Genesis: m.genesis, Changes: verifiedChanges}
	if !verified.HasSameChanges(chain.Schedule{Changes: m.relayedKeys.quarantineChanges}) {
		m.tree.ClearQuarantine()
		m.fetchers.quarantinedSequence = 0
		m.relayedKeys.quarantineChanges = verifiedChanges
	}
	return m.tree.Quarantine(entry)
}

// receiveRelayedEntry is receiveEntry for an entry of a gateway that was verified with the keys of verifiedChanges.
func (m *Machine) receiveRelayedEntry(
	now monotime.Time, from wire.Address, entry *chain.Entry, verifiedChanges []chain.ConfigChange,
) (connectedCount int) {
	isMissed := func(change chain.ConfigChange) bool {
		isSameChange := func(known chain.ConfigChange) bool {
			return known.Height == change.Height && slices.Equal(known.Value, change.Value)
		}
		isKeyOfEntry := change.Setting == chain.SettingProducerKey && uint8(change.Index) == entry.Producer
		isInEffect := uint64(change.Height) <= entry.Block
		return isKeyOfEntry && isInEffect && !slices.ContainsFunc(verifiedChanges, isSameChange)
	}
	r := &m.relayedKeys
	// A record that has left the tree is abandoned, or is in the ledger.
	r.records = slices.DeleteFunc(r.records, func(record *chain.Entry) bool { return m.tree.Get(record.Hash) == nil })
	hasMissedChange := slices.ContainsFunc(m.getFinalSchedule().Changes, isMissed) ||
		slices.ContainsFunc(r.records, func(record *chain.Entry) bool { return isMissed(*record.ConfigChange()) })
	if hasMissedChange || m.tree.Get(entry.Parent) == nil {
		return 0
	}
	return m.receiveEntry(now, from, entry)
}
