// Package ledger is a model of the rules in docs/payment-types.md. It replays the intents of the final chain.
package ledger

import (
	"errors"
	"fmt"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/test/audit/proof"
	"github.com/zamora-pay/zanzibar/test/audit/record"
)

// valueKey names a number of the ledger by the read that returns it.
type valueKey struct {
	function       record.Function
	asset          byte
	account, other common.Address
	key            uint64
}

// Ledger is the state. After an error it keeps what the payment has changed, so that a replay can go on.
type Ledger struct {
	genesis record.Genesis
	// Timestamp is that of the block whose payments are applied.
	Timestamp uint64
	values    map[valueKey]*big.Int
	issuers   []common.Address // Of the assets 1 and up.
	// holdSlots has the open holds of each payer. A free slot is nil.
	holdSlots map[common.Address][]*Hold
	// reservedUntil has the expiresAt of the newest hold with each payer and ID.
	reservedUntil map[valueKey]uint64
	isExecuted    map[record.PaymentID]bool

	effects Effects
	errs    []error
}

// Effects is what a payment did.
type Effects struct {
	Transfers []proof.Transfer
	// EventAddresses are the indexed addresses of its events.
	EventAddresses []common.Address
}

// New returns the ledger of the genesis, in which each of wallets has openingBalance.
func New(genesis record.Genesis, wallets []common.Address, openingBalance *big.Int) *Ledger {
	l := &Ledger{
		genesis: genesis, values: map[valueKey]*big.Int{}, holdSlots: map[common.Address][]*Hold{},
		reservedUntil: map[valueKey]uint64{}, isExecuted: map[record.PaymentID]bool{},
	}
	for _, wallet := range wallets {
		l.getBalance(0, wallet).Set(openingBalance)
	}
	return l
}

func (l *Ledger) getValue(key valueKey) *big.Int {
	if l.values[key] == nil {
		l.values[key] = new(big.Int)
	}
	return l.values[key]
}

// ReadValue returns the result of read, or nil if its asset does not exist. That of GetHold is the amount.
func (l *Ledger) ReadValue(read record.Operation) *big.Int {
	if int(read.Asset) > len(l.issuers) {
		return nil
	} else if read.Function != record.GetHold {
		return l.getValue(valueKey{read.Function, read.Asset, read.From, read.To, read.Key})
	} else if hold := l.findHold(read.From, read.Key); hold != nil {
		return hold.amount
	}
	return new(big.Int)
}

func (l *Ledger) getBalance(asset byte, account common.Address) *big.Int {
	return l.getValue(valueKey{function: record.BalanceOf, asset: asset, account: account})
}

func (l *Ledger) getFreezeFlag(account common.Address) *big.Int {
	return l.getValue(valueKey{function: record.IsFrozen, account: account})
}

// setFreezeFlag emits an event only for a change.
func (l *Ledger) setFreezeFlag(account common.Address, value uint64) {
	if flag := l.getFreezeFlag(account); flag.Uint64() != value {
		flag.SetUint64(value)
		l.effects.EventAddresses = append(l.effects.EventAddresses, account)
	}
}

func (l *Ledger) requiref(isMet bool, format string, arguments ...any) {
	if !isMet {
		l.errs = append(l.errs, fmt.Errorf(format, arguments...))
	}
}

func (l *Ledger) requireUnfrozen(accounts ...common.Address) {
	for _, account := range accounts {
		if l.getFreezeFlag(account).Sign() != 0 {
			l.requiref(false, "%v is frozen", account)
		}
	}
}

func (l *Ledger) subtractValue(value, amount *big.Int, label string) {
	l.requiref(value.Cmp(amount) >= 0, "the %s is %d less than the amount", label, new(big.Int).Sub(amount, value))
	value.Sub(value, amount)
}

// moveFunds mints if from is the zero address, and burns if to is.
func (l *Ledger) moveFunds(asset byte, from, to common.Address, amount *big.Int, memo []byte) {
	amount = new(big.Int).Set(amount)
	supply := l.getValue(valueKey{function: record.TotalSupply, asset: asset})
	if from == (common.Address{}) {
		supply.Add(supply, amount)
	} else {
		l.subtractValue(l.getBalance(asset, from), amount, "balance")
	}
	if to == (common.Address{}) {
		supply.Sub(supply, amount)
	} else {
		l.getBalance(asset, to).Add(l.getBalance(asset, to), amount)
	}
	transfer := proof.Transfer{From: from, To: to, Asset: record.GetAssetAddress(asset), Value: amount, Memo: memo}
	l.effects.Transfers = append(l.effects.Transfers, transfer)
}

func (l *Ledger) finishPayment() (Effects, error) {
	effects, err := l.effects, errors.Join(l.errs...)
	l.effects, l.errs = Effects{}, nil
	return effects, err
}

// ApplyIntent executes intent, and returns each rule that it breaks.
func (l *Ledger) ApplyIntent(intent *record.Intent) (Effects, error) {
	l.requiref(!l.isExecuted[intent.ID] && !l.isExecuted[intent.ID.GetSibling()], "the intent has executed before")
	l.isExecuted[intent.ID] = true
	l.requiref(l.Timestamp >= intent.ValidAfter && (intent.ValidBefore == 0 || l.Timestamp < intent.ValidBefore),
		"the timestamp %d is outside validAfter %d, validBefore %d", l.Timestamp, intent.ValidAfter, intent.ValidBefore)
	if intent.NonceKey != record.ExpiringNonceKey {
		nonce := l.getValue(valueKey{function: record.GetNonce, account: intent.Sender, key: intent.NonceKey})
		l.requiref(nonce.Uint64() == intent.Nonce, "the nonce is %d, expected %d", intent.Nonce, nonce.Uint64())
		nonce.SetUint64(intent.Nonce + 1)
	}
	l.requireUnfrozen(intent.Sender, intent.FeePayer)
	l.subtractValue(l.getBalance(0, intent.FeePayer), new(big.Int).SetUint64(intent.Gas*l.genesis.BaseFee), "balance")
	for _, operation := range intent.Operations {
		l.applyOperation(intent.Sender, operation)
	}
	return l.finishPayment()
}

func (l *Ledger) applyOperation(sender common.Address, o record.Operation) {
	amount := new(big.Int).SetUint64(o.Amount)
	switch o.Function {
	case record.CreateAsset, record.Freeze, record.Unfreeze, record.MoveFrozenFunds:
		l.requiref(sender == l.genesis.Authority, "the sender of %s is not the authority", o.Function)
	case record.Mint, record.Burn:
		l.requiref(slices.Index(l.issuers, sender)+1 == int(o.Asset), "the sender of %s is not the issuer", o.Function)
	}
	switch o.Function {
	case record.Transfer:
		l.requireUnfrozen(o.To)
		l.moveFunds(o.Asset, sender, o.To, amount, o.Memo)
	case record.TransferFrom:
		l.requireUnfrozen(o.From, o.To)
		l.subtractValue(l.getValue(valueKey{record.Allowance, o.Asset, o.From, sender, 0}), amount, "allowance")
		l.moveFunds(o.Asset, o.From, o.To, amount, nil)
	case record.Approve:
		l.getValue(valueKey{record.Allowance, o.Asset, sender, o.To, 0}).Set(amount)
		l.effects.EventAddresses = append(l.effects.EventAddresses, o.To)
	case record.Mint:
		l.requireUnfrozen(o.To)
		l.moveFunds(o.Asset, common.Address{}, o.To, amount, nil)
	case record.Burn:
		l.moveFunds(o.Asset, sender, common.Address{}, amount, nil)
	case record.CreateAsset:
		l.issuers = append(l.issuers, o.To)
	case record.Freeze:
		l.requiref(o.From != l.genesis.Authority, "the authority cannot be frozen")
		l.setFreezeFlag(o.From, 1)
	case record.Unfreeze:
		l.setFreezeFlag(o.From, 0)
	case record.MoveFrozenFunds:
		l.requiref(l.getFreezeFlag(o.From).Sign() != 0, "%v is not frozen", o.From)
		l.requireUnfrozen(o.To)
		for _, hold := range l.holdSlots[o.From] {
			if hold != nil && hold.asset == o.Asset {
				l.refundHold(hold)
			}
		}
		l.moveFunds(o.Asset, o.From, o.To, l.getBalance(o.Asset, o.From), nil)
	case record.Authorize:
		l.openHold(&Hold{Payer: sender, ID: o.Key, ExpiresAt: o.ExpiresAt, payee: o.To, asset: o.Asset, amount: amount})
	case record.Capture, record.Release:
		l.settleHold(sender, o)
	}
}
