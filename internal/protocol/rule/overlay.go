package rule

import (
	"fmt"

	"github.com/ethereum/go-ethereum/accounts/abi"
	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/zamora-pay/zanzibar/internal/protocol/effects"
)

// maxScannedWriteCount is the number of writes from which an index finds them faster than a scan.
const maxScannedWriteCount = 16

// overlay lets each call of a payment read the changes of the earlier ones.
type overlay struct {
	// balances holds those that the payment has read. It only credits most others, which needs no read.
	balances []balance
	// writeIndexes locates the result's writes, once there are more than maxScannedWriteCount.
	writeIndexes map[effects.Key]int
	// knownAsset is the number of the last asset that was found to exist.
	knownAsset uint32
	// hasFreezeWrite is set once the payment has frozen or unfrozen an account.
	hasFreezeWrite bool
	// expirySalt is zero until getExpirySalt.
	expirySalt common.Hash
	deferral
}

type balance struct {
	owner common.Address
	// asset is the number of an asset, or 0 for the native one.
	asset  uint32
	amount uint256.Int
}

func (o *overlay) resetOverlay() {
	*o = overlay{balances: o.balances[:0], deferral: deferral{debitedAccounts: o.debitedAccounts[:0]}}
}

// findWrite returns the result's write of key, or nil.
func (x *Executor) findWrite(key *effects.Key) *effects.Write {
	if x.writeIndexes != nil {
		if index, isWritten := x.writeIndexes[*key]; isWritten {
			return &x.result.Writes[index]
		}
		return nil
	}
	for index := range x.result.Writes {
		if write := &x.result.Writes[index]; write.Key[0] == key[0] && write.Key == *key {
			return write
		}
	}
	return nil
}

// getValue returns the value of a record, or 0 if it is missing or has expired.
func (x *Executor) getValue(key effects.Key) uint256.Int {
	if write := x.findWrite(&key); write != nil {
		return write.Value
	}
	record := x.State.GetRecord(key)
	if record.ExpiresAt != 0 && uint64(record.ExpiresAt) <= x.Block.Timestamp && key.GetKind() != effects.KindTimer {
		return uint256.Int{}
	}
	return record.Value
}

func (x *Executor) getUint64(key effects.Key) uint64 { return x.getValue(key)[0] }

// setRecord writes a record, or deletes it if value is 0. The result has one write for each key.
func (x *Executor) setRecord(key effects.Key, value uint256.Int, expiresAt uint32) {
	record := effects.Record{Value: value, ExpiresAt: expiresAt}
	if value.IsZero() {
		record.ExpiresAt = 0
	}
	if write := x.findWrite(&key); write != nil {
		write.Record = record
		return
	}
	x.result.Writes = append(x.result.Writes, effects.Write{Key: key, Record: record})
	if len(x.result.Writes) <= maxScannedWriteCount {
		return
	}
	if x.writeIndexes == nil {
		x.writeIndexes = map[effects.Key]int{}
	}
	for index := len(x.writeIndexes); index < len(x.result.Writes); index++ {
		x.writeIndexes[x.result.Writes[index].Key] = index
	}
}

func (x *Executor) setUint64(key effects.Key, value uint64) { x.setRecord(key, uint256.Int{value}, 0) }

func (x *Executor) deleteRecord(key effects.Key) { x.setUint64(key, 0) }

// tryIncrement adds increment to a counter, and reports false instead if that would exceed limit.
func (x *Executor) tryIncrement(key effects.Key, increment, limit uint64, expiresAt uint32) bool {
	count := x.getUint64(key) + increment
	if count > limit {
		return false
	}
	x.setRecord(key, uint256.Int{count}, expiresAt)
	return true
}

// findBalance returns an element of balances, or nil.
func (x *Executor) findBalance(owner *common.Address, asset uint32) *uint256.Int {
	for index := range x.balances {
		if loaded := &x.balances[index]; loaded.asset == asset && loaded.owner[0] == owner[0] &&
			loaded.owner == *owner {
			return &loaded.amount
		}
	}
	return nil
}

// getBalance returns a balance after the transfers so far. The pointer is valid until the next call.
func (x *Executor) getBalance(owner *common.Address, asset uint32) *uint256.Int {
	if amount := x.findBalance(owner, asset); amount != nil {
		return amount
	}
	loaded := balance{owner: *owner, asset: asset}
	if asset == 0 {
		loaded.amount, _ = x.State.GetAccount(*owner)
	} else {
		loaded.amount = x.State.GetRecord(effects.NewAccountKey(effects.KindBalance, asset, owner)).Value
	}
	for index := range x.result.Transfers {
		transfer := &x.result.Transfers[index]
		if transfer.To == *owner && effects.GetAssetNumber(&transfer.Asset) == asset {
			loaded.amount.Add(&loaded.amount, &transfer.Value)
		}
	}
	x.balances = append(x.balances, loaded)
	return &x.balances[len(x.balances)-1].amount
}

// moveFunds adds a transfer if from can pay it, or if that failure is deferred. memo may be nil.
func (x *Executor) moveFunds(from, to *common.Address, asset uint32, amount *uint256.Int, memo *effects.Span) error {
	if x.isHidden(from) {
		x.addTransfer(from, to, asset, amount, memo)
		return nil
	}
	available := x.getBalance(from, asset)
	if available.Lt(amount) {
		failure := fundsError{*from, *from == x.result.Sender, asset, *amount, *available}
		if failure.isSender && !x.hasMovedFrozenFunds {
			return failure
		}
		x.deferFundsError(&failure)
		available.Clear()
	} else {
		available.Sub(available, amount)
	}
	x.addTransfer(from, to, asset, amount, memo)
	return nil
}

// fundsError is a failed debit. It has its text only on demand, because a deferred one must take no measurable time.
type fundsError struct {
	owner             common.Address
	isSender          bool
	asset             uint32
	amount, available uint256.Int
}

func (fundsError) Unwrap() error { return ErrInsufficientFunds }

func (e fundsError) Error() string {
	unit := "the native asset"
	if e.asset != 0 {
		unit = "asset " + effects.GetAssetAddress(e.asset).Hex()
	}
	if !e.isSender {
		return fmt.Sprintf("%s: %s cannot pay %s of %s", ErrInsufficientFunds, e.owner.Hex(), e.amount.Dec(), unit)
	}
	return fmt.Sprintf("%s: balance %s, needed %s of %s", ErrInsufficientFunds, e.available.Dec(), e.amount.Dec(), unit)
}

// addTransfer adds a transfer whose amount has been debited or minted. The supply bounds the receiver's balance.
func (x *Executor) addTransfer(from, to *common.Address, asset uint32, amount *uint256.Int, memo *effects.Span) {
	if credited := x.findBalance(to, asset); credited != nil {
		credited.Add(credited, amount)
	}
	transfer := effects.Transfer{From: *from, To: *to, Asset: effects.GetAssetAddress(asset), Value: *amount}
	if memo != nil {
		transfer.Memo = *memo
	}
	x.result.Transfers = append(x.result.Transfers, transfer)
}

// emitEvent adds the event of the ABI of address with that name, data and indexed arguments.
func (x *Executor) emitEvent(address common.Address, of *abi.ABI, name string, data []byte, indexed ...common.Hash) {
	x.result.Events = append(x.result.Events, effects.Event{
		Address:       address,
		Topics:        append([]common.Hash{of.Events[name].ID}, indexed...),
		Data:          data,
		TransferCount: uint32(len(x.result.Transfers)),
	})
}
