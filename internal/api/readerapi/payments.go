package readerapi

import (
	"slices"
	"sort"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

const statusVoid = "void"

// addressFilter is the set of addresses that one subscription, or any subscription of a feed, follows.
type addressFilter interface {
	contains(address common.Address) bool
}

type addressSet map[common.Address]struct{}

func (s addressSet) contains(address common.Address) bool {
	_, isMember := s[address]
	return isMember
}

// paymentVisitor produces the payments stream. It encodes only the payments that filter selects.
type paymentVisitor struct {
	cursors    cursorCodec
	filter     addressFilter
	getEntries entrySource
	emit       func(event) error
}

func (v *paymentVisitor) isSelected(payment *chain.Payment) bool {
	for party := range payment.Parties() {
		if v.filter.contains(party) {
			return true
		}
	}
	return false
}

// emitPayment uses blockTime only for a final payment.
func (v *paymentVisitor) emitPayment(
	payment *paymentSummary, slot chain.Slot, status string, blockTime uint64, after position,
) error {
	cursor := v.cursors.formatCursor(after)
	next := event{after: after, payment: payment}
	next.payload = jsonEncoding{}.encodePayment(payment, v.filter, slot, status, blockTime, cursor)
	if payment.explicit != nil {
		next.encodeFor = func(addresses addressSet) []byte {
			return jsonEncoding{}.encodePayment(payment, addresses, slot, status, blockTime, cursor)
		}
	}
	return v.emit(next)
}

// visitFork reports each abandoned payment or, if they are unknown, their position. It goes from the
// newest to the oldest, so that the cursor of each void is an ordinary position on the abandoned
// chain. Such a cursor stays correct on a gateway that has another fork, or none yet.
func (v *paymentVisitor) visitFork(from position, found *fork) (position, error) {
	resume := found.resume
	if resume.Head.Block == from.Head.Block {
		resume.Head.Count = min(resume.Head.Count, from.Head.Count)
	}
	if found.abandoned == nil {
		return resume, v.emit(event{payload: jsonEncoding{}.encodeVoid(found.slot, v.cursors.formatCursor(resume)), after: resume})
	}
	kept, err := v.findRepeatedPrefix(from, found)
	if !kept.isZero() {
		resume.Head = kept
	}
	for _, entry := range slices.Backward(found.abandoned) {
		payments := entry.Payments()
		for offset := len(payments) - 1; offset >= 0 && err == nil; offset-- {
			after := from
			if after.Head = newHeadBefore(entry, entry.FirstIndex+uint32(offset)); after.Head.getEnd().Compare(kept.getEnd()) >= 0 {
				err = v.visitAbandonedPayment(from, after, &payments[offset], found.finalHeight)
			}
		}
	}
	return resume, err
}

// findRepeatedPrefix returns the head, on the new chain, after the first abandoned payments that it
// holds at the same slots with the same outcomes, or zero. They stay promised, and a later fork voids them.
func (v *paymentVisitor) findRepeatedPrefix(from position, found *fork) (head, error) {
	entries, err := v.getEntries(found.slot.Block)
	end := found.slot
	for ; err == nil && end.Compare(from.Head.getEnd()) < 0; end.Index++ {
		abandoned, held := chain.FindPayment(found.abandoned, end), chain.FindPayment(entries, end)
		if abandoned == nil || !abandoned.HasSameOutcome(held) {
			break
		}
	}
	if end == found.slot {
		return head{}, err
	}
	last := slices.IndexFunc(entries, func(entry *chain.Entry) bool { return entry.Count >= end.Index })
	return newHeadBefore(entries[last], end.Index), nil
}

// visitAbandonedPayment emits a void for the payment at the end of after.Head, unless the reader
// never received it or a final block up to finalHeight holds it there with the same outcome.
func (v *paymentVisitor) visitAbandonedPayment(from, after position, payment *chain.Payment, finalHeight uint64) error {
	slot := after.Head.getEnd()
	if slot.Compare(from.Head.getEnd()) >= 0 || !v.isSelected(payment) {
		return nil
	}
	if slot.Block <= finalHeight {
		entries, err := v.getEntries(slot.Block)
		if err != nil || payment.HasSameOutcome(chain.FindPayment(entries, slot)) {
			return err
		}
	}
	return v.emitPayment(summarizePayment(payment), slot, statusVoid, 0, after)
}

func (v *paymentVisitor) visitFinalBlock(from position) (entryID, error) {
	entries, err := v.getEntries(from.Block)
	if err != nil {
		return entryID{}, err
	}
	return getSealID(entries), v.emitFinalPayments(from, entries, entries[len(entries)-1].Count)
}

// emitFinalPayments reports the payments of a final block's entries from from.FinalCount up to end.
func (v *paymentVisitor) emitFinalPayments(from position, entries []*chain.Entry, end uint32) error {
	seal, blockTime := getSealID(entries), entries[len(entries)-1].Seal().Header.Time
	first := sort.Search(len(entries), func(index int) bool { return entries[index].Count > from.FinalCount })
	for index, payment := range chain.SelectByParty(entries[first:], v.filter.contains) {
		if index >= end {
			break
		}
		if index >= from.FinalCount {
			if err := v.emitFinalPayment(from, seal, blockTime, summarizePayment(payment), index); err != nil {
				return err
			}
		}
	}
	return nil
}

func (v *paymentVisitor) emitFinalPayment(
	from position, seal entryID, blockTime uint64, payment *paymentSummary, index uint32,
) error {
	return v.emitPayment(
		payment, chain.Slot{Block: from.Block, Index: index}, string(confirmationFinal), blockTime,
		from.withFinalCount(seal, index+1),
	)
}

func (v *paymentVisitor) visitTail(from position, entries []*chain.Entry, grade confirmation) error {
	start := from.Head.getEnd()
	for entryIndex, entry := range entries {
		for index, payment := range chain.SelectByParty(entries[entryIndex:entryIndex+1], v.filter.contains) {
			slot := chain.Slot{Block: entry.Block, Index: index}
			if slot.Compare(start) < 0 {
				continue
			}
			from.Head = newHeadBefore(entry, index+1)
			if err := v.emitPayment(summarizePayment(payment), slot, string(grade), 0, from); err != nil {
				return err
			}
		}
	}
	return nil
}
