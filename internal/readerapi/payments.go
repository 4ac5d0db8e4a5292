package readerapi

import (
	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/zamora-pay/zanzibar/internal/chain"
)

const statusVoid = "void"

// transfer is the part of a payment that a payment event shows.
type transfer struct {
	hash     common.Hash
	sender   common.Address
	receiver common.Address
	value    uint256.Int
}

func newTransfer(payment *chain.Payment) *transfer {
	return &transfer{hash: payment.Hash, sender: payment.Sender, receiver: payment.To, value: payment.Value}
}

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
	return v.filter.contains(payment.Sender) || v.filter.contains(payment.To)
}

func (v *paymentVisitor) emitPayment(payment *transfer, slot chain.Slot, status string, after position) error {
	payload := jsonEncoding{}.encodePayment(payment, slot, status, v.cursors.formatCursor(after))
	return v.emit(event{payload: payload, after: after, payment: payment})
}

// visitFork reports each abandoned payment. If they are unknown, it reports the position instead.
func (v *paymentVisitor) visitFork(from position, found *fork) error {
	if found.abandoned == nil {
		payload := jsonEncoding{}.encodeVoid(found.slot, v.cursors.formatCursor(found.resume))
		return v.emit(event{payload: payload, after: found.resume})
	}
	for entryIndex, entry := range found.abandoned {
		for index, payment := range chain.IteratePayments(found.abandoned[entryIndex : entryIndex+1]) {
			if err := v.visitAbandonedPayment(from, payment, chain.Slot{Block: entry.Block, Index: index}); err != nil {
				return err
			}
		}
	}
	return nil
}

// visitAbandonedPayment emits a void if the reader received payment at slot and the chain does not hold it there.
func (v *paymentVisitor) visitAbandonedPayment(from position, payment *chain.Payment, slot chain.Slot) error {
	isReceived := isBefore(slot, chain.Slot{Block: from.Head.Block, Index: from.Head.Count})
	if !isReceived || isBefore(slot, from.VoidedBelow) || !v.isSelected(payment) {
		return nil
	}
	entries, err := v.getEntries(slot.Block)
	if err != nil {
		return err
	}
	if held := chain.FindPayment(entries, slot); held != nil && held.Hash == payment.Hash {
		return nil
	}
	from.VoidedBelow = chain.Slot{Block: slot.Block, Index: slot.Index + 1}
	return v.emitPayment(newTransfer(payment), slot, statusVoid, from)
}

func (v *paymentVisitor) visitFinalBlock(from position) error {
	entries, err := v.getEntries(from.Block)
	if err != nil {
		return err
	}
	for index, payment := range chain.IteratePayments(entries) {
		if index >= from.FinalCount && v.isSelected(payment) {
			if err := v.emitFinalPayment(from, newTransfer(payment), index); err != nil {
				return err
			}
		}
	}
	return nil
}

func (v *paymentVisitor) emitFinalPayment(from position, payment *transfer, index uint32) error {
	return v.emitPayment(payment, chain.Slot{Block: from.Block, Index: index}, string(confirmationFinal), from.withFinalCount(index+1))
}

func (v *paymentVisitor) visitTail(from position, entries []*chain.Entry, grade confirmation) error {
	start := chain.Slot{Block: from.Head.Block, Index: from.Head.Count}
	for entryIndex, entry := range entries {
		for index, payment := range chain.IteratePayments(entries[entryIndex : entryIndex+1]) {
			slot := chain.Slot{Block: entry.Block, Index: index}
			if isBefore(slot, start) || !v.isSelected(payment) {
				continue
			}
			from.Head = newHead(entry)
			from.Head.Count = index + 1
			if err := v.emitPayment(newTransfer(payment), slot, string(grade), from); err != nil {
				return err
			}
		}
	}
	return nil
}
