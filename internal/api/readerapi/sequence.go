package readerapi

import (
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// mergedBatchBytes is the size of the signed transactions at which a batch event takes no further entry.
const mergedBatchBytes = 64 << 10

// event is one encoded notification.
type event struct {
	payload []byte
	// after is the position that the event's cursor holds.
	after position
	// payment selects the subscribers by its addresses. An event without one is for all of them.
	payment *paymentSummary
	// encodeFor, unless it is nil, returns the payload for one of several subscribers, who must not see each other's
	// transfers.
	encodeFor func(addressSet) []byte
}

// sequenceVisitor produces the sequence stream. Consecutive batch entries become one event.
type sequenceVisitor struct {
	encoding   encoding
	cursors    cursorCodec
	getEntries entrySource
	emit       func(event) error
}

func (v *sequenceVisitor) visitFork(_ position, found *fork) (position, error) {
	return found.resume, v.emit(event{payload: v.encoding.encodeVoid(found.slot, v.cursors.formatCursor(found.resume)), after: found.resume})
}

func (v *sequenceVisitor) visitFinalBlock(from position) (entryID, error) {
	entries, err := v.getEntries(from.Block)
	if err != nil {
		return entryID{}, err
	}
	seal := getSealID(entries)
	received := chain.Slot{Block: from.Block, Index: from.FinalCount}
	if !from.Head.isZero() {
		received = from.Head.getEnd()
	}
	return seal, v.visitEntries(entries, received, confirmationFinal, func(last *chain.Entry) position {
		if last.Kind == chain.KindSeal {
			return from.withFinalSeal(seal)
		}
		return from.withFinalCount(seal, last.Count)
	})
}

func (v *sequenceVisitor) visitTail(from position, entries []*chain.Entry, grade confirmation) error {
	return v.visitEntries(entries, chain.Slot{}, grade, func(last *chain.Entry) position {
		from.Head = newHead(last)
		return from
	})
}

// visitEntries emits every seal of entries, and the payments from the slot start on.
func (v *sequenceVisitor) visitEntries(entries []*chain.Entry, start chain.Slot, grade confirmation, getPosition func(last *chain.Entry) position) error {
	var payments []*chain.Payment
	var lastBatch *chain.Entry
	byteCount := 0
	for entryIndex, entry := range entries {
		for index, payment := range chain.IteratePayments(entries[entryIndex : entryIndex+1]) {
			if start.Compare(chain.Slot{Block: entry.Block, Index: index}) <= 0 {
				payments, lastBatch, byteCount = append(payments, payment), entry, byteCount+len(payment.Raw)
			}
		}
		isSeal := entry.Kind == chain.KindSeal
		if len(payments) > 0 && (isSeal || byteCount >= mergedBatchBytes || entryIndex == len(entries)-1) {
			first, after := chain.Slot{Block: entry.Block, Index: lastBatch.Count - uint32(len(payments))}, getPosition(lastBatch)
			payload := v.encoding.encodeBatch(first, payments, grade, v.cursors.formatCursor(after))
			if err := v.emit(event{payload: payload, after: after}); err != nil {
				return err
			}
			payments, byteCount = payments[:0], 0
		}
		if isSeal {
			after := getPosition(entry)
			if err := v.emit(event{payload: v.encoding.encodeSeal(entry, grade, v.cursors.formatCursor(after)), after: after}); err != nil {
				return err
			}
		}
	}
	return nil
}
