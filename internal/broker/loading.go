package broker

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// loading is the state of a broker that has started with only the newest of its stored entries.
type loading struct {
	// newest are those entries. It is nil once all have arrived.
	newest        []*chain.Entry
	greatestBlock uint64
	// trimmedBelow is the greatest argument of Trim so far. The store may delete its entries below that block.
	trimmedBelow uint64
}

// CanStartWith reports whether entries, the newest of a store with that state, hold the broker's tip and its ancestors
// in its block. The broker then reports no lower tip than before it stopped. Repairs and solo epochs write other
// entries after the tip, so the newest entries alone do not show this.
func CanStartWith(entries []*chain.Entry, state []byte) bool {
	decoded, err := DecodeState(state)
	if state == nil || err != nil {
		return false
	}
	missing := decoded.Tip
	for _, entry := range slices.Backward(entries) {
		if entry.Hash == missing {
			if entry.Offset == 0 {
				return true
			}
			missing = entry.Parent
		}
	}
	return missing == common.Hash{}
}

// HandleStored adds older entries of the store, oldest first, to a broker that was started with Options.IsPartial.
func (m *Machine) HandleStored(now monotime.Time, entries []*chain.Entry, isLast bool) {
	trimmedBelow := m.loading.trimmedBelow
	if isLast {
		// Those that waited for an older parent may have been dropped at the tree's bound.
		entries, m.loading = slices.Concat(entries, m.loading.newest), loading{}
	}
	for _, entry := range entries {
		// The broker acknowledges what the tree holds without writing it again.
		if entry.Block < trimmedBelow {
			continue
		}
		// An entry from the network may have waited for this one, and is not on the disk yet.
		if connected := m.tree.Insert(entry); len(connected) > 0 {
			m.retainEntry(entry, true)
			m.storeConnected(now, connected[1:])
		}
	}
	m.isPruneDue = true
}

// HandleSalvaged adds entries that the store has read from a damaged segment and then deleted. They are written again.
func (m *Machine) HandleSalvaged(now monotime.Time, entries []*chain.Entry) {
	for _, entry := range entries {
		m.insert(now, entry)
	}
}

// handleFetch gives no empty answer about a block that is still being read, because the requester would give it up.
func (m *Machine) handleFetch(from wire.Address, request *wire.Fetch) {
	if result := m.tree.AnswerFetch(request); len(result.Entries) > 0 || request.Target.Block >= m.loading.greatestBlock {
		if from.Lane == wire.LaneLog && len(result.Entries) > 0 {
			result.Broker = m.Index
			result.TLSSignature = m.Environment.SignWithTLSKey(result.GetTLSStatement())
		}
		m.Environment.Send(from, m.lightGateways.Adapt(from, result))
	}
}
