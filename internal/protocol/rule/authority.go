package rule

import (
	"fmt"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/zamora-pay/zanzibar/internal/protocol/contract"
	"github.com/zamora-pay/zanzibar/internal/protocol/effects"
)

func getFrozenKey(account *common.Address) effects.Key {
	return effects.NewAccountKey(effects.KindFrozen, 0, account)
}

func (b *Block) isExemptFromFreeze(account *common.Address) bool {
	return *account == b.Authority || *account == b.FeeAccount
}

// isFrozen ignores the mark of an account that a configuration change has since made exempt.
func (x *Executor) isFrozen(account *common.Address) bool {
	isPossible := x.Block.HasCalls && (x.hasFreezeWrite || !x.HasNoFrozenAccount)
	return isPossible && x.getUint64(getFrozenKey(account)) != 0 && !x.Block.isExemptFromFreeze(account)
}

func (x *Executor) checkNotFrozen(account *common.Address) error {
	if x.isFrozen(account) {
		return fmt.Errorf("%w: %s", ErrFrozen, account.Hex())
	}
	return nil
}

func (x *Executor) checkAuthority() error {
	if x.Block.Authority == (common.Address{}) {
		return fmt.Errorf("%w: the chain has no authority", ErrUnauthorized)
	}
	if x.result.Sender != x.Block.Authority {
		return fmt.Errorf("%w: the sender is not the chain's authority, %s", ErrUnauthorized, x.Block.Authority)
	}
	return nil
}

func (x *Executor) callIsFrozen(call invocation) error {
	if x.isFrozen(new(call.getAddress(0))) {
		return x.returnInteger(uint256.Int{1})
	}
	return x.returnInteger(uint256.Int{})
}

func (x *Executor) callFreeze(call invocation) error {
	account := call.getAddress(0)
	if err := x.checkAuthority(); err != nil {
		return err
	}
	if err := checkAccount(&account); err != nil {
		return err
	}
	if x.Block.isExemptFromFreeze(&account) {
		return fmt.Errorf("%w: %s is the authority or the fee account, which cannot be frozen", ErrInvalidCall, account)
	}
	x.setFrozenMark(&account, 1, "Frozen")
	return nil
}

func (x *Executor) callUnfreeze(call invocation) error {
	if err := x.checkAuthority(); err != nil {
		return err
	}
	x.setFrozenMark(new(call.getAddress(0)), 0, "Unfrozen")
	return nil
}

// setFrozenMark does nothing if the account has that mark, so a repeated order succeeds without a second event.
func (x *Executor) setFrozenMark(account *common.Address, mark uint64, eventName string) {
	if key := getFrozenKey(account); x.getUint64(key) != mark {
		x.setUint64(key, mark)
		x.hasFreezeWrite = true
		x.emitEvent(contract.AuthorityAddress, contract.Authority, eventName, nil, convertToTopic(*account))
	}
}

func (x *Executor) callMoveFrozenFunds(call invocation) error {
	from, to, assetAddress := call.getAddress(0), call.getAddress(1), call.getAddress(2)
	if err := x.checkAuthority(); err != nil {
		return err
	}
	if !x.isFrozen(&from) {
		return fmt.Errorf("%w: %s is not frozen", ErrInvalidCall, from)
	}
	if err := x.checkReceiver(&to); err != nil {
		return err
	}
	asset, err := x.findAsset(&assetAddress)
	if err != nil {
		return err
	}
	x.debitedAccounts = append(x.debitedAccounts, from)
	x.hasMovedFrozenFunds = true
	if err := x.releaseAllHolds(&from, asset); err != nil {
		return err
	}
	amount := *x.getBalance(&from, asset)
	if err := x.moveFunds(&from, &to, asset, &amount, nil); err != nil {
		return err
	}
	x.emitEvent(contract.AuthorityAddress, contract.Authority, "FrozenFundsMoved", encodeWords(amount),
		convertToTopic(from), convertToTopic(to), convertToTopic(assetAddress))
	return nil
}
