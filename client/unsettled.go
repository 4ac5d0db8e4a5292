package client

import (
	"cmp"
	"maps"
	"slices"
)

// unsettledPayments holds the payments that a stream has yielded as preconfirmed or provisional, until they are final or void.
// A gateway that never saw them can void only their position.
type unsettledPayments map[Position]Payment

func comparePositions(a, b Position) int {
	return cmp.Or(cmp.Compare(a.BlockNumber, b.BlockNumber), cmp.Compare(a.TransactionIndex, b.TransactionIndex))
}

// applyEvent returns, newest first, the payments that the Void of event cancels.
func (u unsettledPayments) applyEvent(event *Event) (voided []*Payment) {
	if payment := event.Payment; payment != nil {
		if delete(u, payment.Position); payment.Status != StatusFinal && payment.Status != StatusVoid {
			u[payment.Position] = *payment
		}
	}
	if event.Void == nil {
		return nil
	}
	for _, position := range slices.Backward(slices.SortedFunc(maps.Keys(u), comparePositions)) {
		if payment := u[position]; comparePositions(position, *event.Void) >= 0 {
			delete(u, position)
			payment.Status, voided = StatusVoid, append(voided, &payment)
		}
	}
	return voided
}
