package ledger

import (
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/test/audit/record"
)

// Hold is an open hold.
type Hold struct {
	Payer         common.Address
	ID, ExpiresAt uint64
	payee         common.Address
	asset         byte
	amount        *big.Int
}

func (l *Ledger) findHold(payer common.Address, id uint64) *Hold {
	for _, hold := range l.holdSlots[payer] {
		if hold != nil && hold.ID == id {
			return hold
		}
	}
	return nil
}

func (l *Ledger) openHold(hold *Hold) {
	key := valueKey{account: hold.Payer, key: hold.ID}
	l.requiref(l.Timestamp >= l.reservedUntil[key] && l.findHold(hold.Payer, hold.ID) == nil,
		"the hold's ID is reserved")
	l.requiref(l.Timestamp < hold.ExpiresAt, "expiresAt %d is not after the timestamp %d", hold.ExpiresAt, l.Timestamp)
	l.reservedUntil[key] = hold.ExpiresAt
	l.effects.EventAddresses = append(l.effects.EventAddresses, hold.payee)
	if slot := slices.Index(l.holdSlots[hold.Payer], nil); slot >= 0 {
		l.holdSlots[hold.Payer][slot] = hold
	} else {
		l.holdSlots[hold.Payer] = append(l.holdSlots[hold.Payer], hold)
	}
	l.moveFunds(hold.asset, hold.Payer, record.HoldsAddress, hold.amount, nil)
}

func (l *Ledger) refundHold(hold *Hold) {
	slots := l.holdSlots[hold.Payer]
	slots[slices.Index(slots, hold)] = nil
	l.effects.EventAddresses = append(l.effects.EventAddresses, hold.payee)
	l.moveFunds(hold.asset, record.HoldsAddress, hold.Payer, hold.amount, nil)
}

// settleHold executes a capture or a release.
func (l *Ledger) settleHold(sender common.Address, o record.Operation) {
	hold := l.findHold(o.From, o.Key)
	if hold == nil {
		l.requiref(false, "hold %d of %v is not open", o.Key, o.From)
		return
	}
	l.requiref(sender == hold.payee, "the sender of %s is not the payee", o.Function)
	l.refundHold(hold)
	if o.Function == record.Capture {
		amount := new(big.Int).SetUint64(o.Amount)
		l.requireUnfrozen(hold.Payer)
		l.requiref(l.Timestamp < hold.ExpiresAt, "the hold expired at %d, timestamp %d", hold.ExpiresAt, l.Timestamp)
		l.requiref(o.Amount > 0 && amount.Cmp(hold.amount) <= 0, "the capture is %d of %d", amount, hold.amount)
		l.moveFunds(hold.asset, hold.Payer, hold.payee, amount, nil)
	}
}

// ExpireHold executes a leader's expiry, and returns each rule that it breaks.
func (l *Ledger) ExpireHold(payer common.Address, id uint64) (Effects, error) {
	if hold := l.findHold(payer, id); hold == nil {
		l.requiref(false, "hold %d of %v is not open", id, payer)
	} else {
		l.requiref(l.Timestamp >= hold.ExpiresAt, "the hold expires at %d, timestamp %d", hold.ExpiresAt, l.Timestamp)
		l.refundHold(hold)
	}
	return l.finishPayment()
}

// ListDueHolds returns the open holds whose expiresAt is at most timestamp.
func (l *Ledger) ListDueHolds(timestamp uint64) (holds []*Hold) {
	for _, slots := range l.holdSlots {
		for _, hold := range slots {
			if hold != nil && hold.ExpiresAt <= timestamp {
				holds = append(holds, hold)
			}
		}
	}
	return holds
}
