package replica

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/rule"
)

// IsLight reports whether the replica has no accounts to read. Its batches may be excerpts.
func (r *Replica) IsLight() bool { return r.accounts == nil && r.chain.Ledger().OmitsAccounts() }

// GetUnindexedHeight returns the newest final block of which FindSlot may lack a payment.
func (r *Replica) GetUnindexedHeight() uint64 {
	if r.IsLight() {
		return r.chain.Final().Block
	}
	return r.chain.Final().Block - uint64(len(r.window))
}

// FindSlot returns the slot of a payment of the window or the tail.
func (r *Replica) FindSlot(hash common.Hash) (chain.Slot, bool) {
	return r.index.slots.get(&hash)
}

// PrefetchSlots makes the next calls of FindSlot for hashes cheaper.
func (r *Replica) PrefetchSlots(hashes []common.Hash) { r.index.slots.applied.index.Prefetch(hashes) }

// GetCachedPayment returns the record of a payment of the newest blocks before the window, or nil.
func (r *Replica) GetCachedPayment(hash common.Hash) *chainview.PaymentRecord {
	slots := &r.index.slots
	batch, row := slots.applied.find(&hash)
	if batch == nil || batch.height >= slots.firstBlock {
		return nil
	}
	block := &slots.cachedBlocks[batch.height-slots.cachedBlocks[0].number]
	record := &chainview.PaymentRecord{
		Status: chainview.StatusFinal, Payment: new(chain.Payment), Slot: batch.getSlot(row),
		BlockHash: block.hash, BlockTime: block.time,
	}
	batch.records.Decode(row, record.Payment)
	return record
}

// WasAccepted reports whether the view held a payment as accepted, and has lost it since.
func (r *Replica) WasAccepted(hash common.Hash) bool {
	_, isDisplaced := r.index.slots.getRevertedHeight(&hash)
	return isDisplaced
}

// GetStatusAt returns the status of the payment at a slot of the view. A preconfirmed payment shows as
// accepted unless isPreconfirming is set.
func (r *Replica) GetStatusAt(slot chain.Slot, isPreconfirming bool) chainview.Status {
	view := r.view
	switch {
	case slot.Block <= view.Final.Block:
		return chainview.StatusFinal
	case slot.Block <= view.Sealed().Block:
		return chainview.StatusProvisional
	case isPreconfirming && view.PreconfirmedLength > 0 && slot.Index < view.Tail[view.PreconfirmedLength-1].Count:
		return chainview.StatusPreconfirmed
	default:
		return chainview.StatusAccepted
	}
}

// GetRejection returns the reason in a final rejection notice of a payment, or "".
func (r *Replica) GetRejection(hash common.Hash) string { return r.findRejection(hash).Rejection }

func (r *Replica) findRejection(hash common.Hash) chain.Notice {
	version, _ := r.chain.GetVersion(r.chain.Final().Position())
	for _, notice := range r.chain.Ledger().GetNotices(hash, version) {
		if notice.Rejection != "" {
			return notice
		}
	}
	return chain.Notice{}
}

// GetPayment returns the record of a payment. If isComplete is false, the payment may also be final in
// a block up to GetUnindexedHeight.
func (r *Replica) GetPayment(hash common.Hash, isPreconfirming bool) (record chainview.PaymentRecord, isComplete bool) {
	record.Status = chainview.StatusUnknown
	if slot, isFound := r.FindSlot(hash); isFound {
		entries := r.view.GetEntries(slot.Block)
		record.Payment = chain.FindPayment(entries, slot)
		record.Slot = slot
		record.Status = r.GetStatusAt(slot, isPreconfirming)
		if seal := entries[len(entries)-1].Seal(); seal != nil {
			record.BlockHash, record.BlockTime = seal.BlockHash, seal.Header.Time
		}
	}
	record.SetVoided(r.listVoidedSlots(hash))
	if record.Payment != nil {
		return record, true
	}
	if notice := r.findRejection(hash); notice.Rejection != "" {
		record.Reason = notice.Rejection
		record.RejectedSender = notice.Sender
		record.Status = chainview.StatusRejected
		return record, true
	}
	revertedHeight, isDisplaced := r.index.slots.getRevertedHeight(&hash)
	if len(record.Voided) > 0 {
		record.Status = chainview.StatusVoid
	} else if isDisplaced {
		record.Status = chainview.StatusAccepted
	}
	// Only a revert proves that the payment is in no earlier block. A voided slot does not: it belongs to another chain.
	return record, isDisplaced && revertedHeight >= r.GetUnindexedHeight() || r.GetUnindexedHeight() == 0
}

// listVoidedSlots returns the cancelled slots of a payment. Its current slot is one if it had another outcome there.
func (r *Replica) listVoidedSlots(hash common.Hash) []chain.Slot {
	var slots []chain.Slot
	add := func(slot chain.Slot) {
		if slot != (chain.Slot{}) && !slices.Contains(slots, slot) {
			slots = append(slots, slot)
		}
	}
	version, _ := r.chain.GetVersion(r.chain.Head().Position())
	for _, notice := range r.chain.Ledger().GetNotices(hash, version) {
		add(notice.Voided)
	}
	for _, void := range r.index.voids[getKey(&hash)] {
		if entries := r.view.GetEntries(void.seal.Block); len(entries) > 0 && entries[len(entries)-1].Hash == void.seal.Hash {
			add(void.slot)
		}
	}
	return slots
}

// ResolveKey returns the hash whose status is that of key, which may be an intent ID: that of the intent's applied
// payment, else of a rejected one, else of a displaced one. isHidden is set for an intent ID outside scope.
func (r *Replica) ResolveKey(key common.Hash, scope chainview.IntentScope) (hash common.Hash, isHidden bool) {
	batch, row := r.index.slots.applied.find(&key)
	if batch == nil {
		for _, rejected := range r.chain.Ledger().ListRejectedHashes(key) {
			// The rejection of a duplicate is no outcome of the intent, which the history has.
			notice := r.findRejection(rejected)
			if notice.Rejection != "" && rule.ParseExecutedHash(notice.Rejection) == (common.Hash{}) {
				return rejected, !scope.Includes(notice.Sender)
			}
		}
		batch, row = r.index.slots.displaced.find(&key)
	}
	if batch == nil || batch.records.HasHash(row, &key) {
		return key, false
	}
	sender, _ := batch.records.GetParties(row)
	return batch.records.GetHash(row), !scope.Includes(*sender)
}
