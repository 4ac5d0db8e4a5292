package client

import (
	"fmt"
	"math/big"
	"time"

	"github.com/ethereum/go-ethereum/accounts/abi"
	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/protocol/contract"
	"github.com/zamora-pay/zanzibar/internal/protocol/effects"
)

// HoldsAddress owns all held money. It is one side of each transfer into or out of a hold.
var HoldsAddress = contract.HoldsAddress

// Call is one step of an Envelope. The functions of this file make one, and SignEnvelope reports their invalid
// arguments.
type Call struct {
	To common.Address
	// Value is an amount of the native asset. Nil is 0.
	Value *big.Int
	// Input is the memo of a native transfer, or the function and its arguments.
	Input []byte

	err error
}

func checkAmount(amount *big.Int) error {
	if amount == nil || amount.Sign() < 0 || amount.BitLen() > 256 {
		return fmt.Errorf("the amount is %v, expected 0 to 2^256-1", amount)
	}
	return nil
}

func newFunctionCall(to common.Address, functions *abi.ABI, name string, arguments ...any) Call {
	for _, argument := range arguments {
		// Pack would reduce an amount modulo 2^256.
		if amount, isAmount := argument.(*big.Int); isAmount && checkAmount(amount) != nil {
			return Call{err: fmt.Errorf("%s: %w", name, checkAmount(amount))}
		}
	}
	input, err := functions.Pack(name, arguments...)
	return Call{To: to, Input: input, err: err}
}

// newAssetCall refuses an address that is no asset's, to which the call would be a transfer of 0 with a memo.
func newAssetCall(asset common.Address, name string, arguments ...any) Call {
	if effects.GetAssetNumber(&asset) == 0 {
		return Call{err: fmt.Errorf("%s: %s is not the address of a created asset", name, asset)}
	}
	return newFunctionCall(asset, contract.Asset, name, arguments...)
}

// NewTransferCall pays amount of asset, which may be NativeAsset. The memo of another asset has at most 32 bytes, and
// is padded to that with zeros.
func NewTransferCall(asset, to common.Address, amount *big.Int, memo []byte) Call {
	switch {
	case asset == NativeAsset:
		return Call{To: to, Value: amount, Input: memo, err: checkAmount(amount)}
	case len(memo) == 0:
		return newAssetCall(asset, "transfer", to, amount)
	case len(memo) > common.HashLength:
		return Call{err: fmt.Errorf("the memo has %d bytes, expected at most 32 in a transfer of an asset", len(memo))}
	}
	return newAssetCall(asset, "transferWithMemo", to, amount,
		common.Hash(common.RightPadBytes(memo, common.HashLength)))
}

// NewApproveCall lets spender take up to amount of the sender's asset.
func NewApproveCall(asset, spender common.Address, amount *big.Int) Call {
	return newAssetCall(asset, "approve", spender, amount)
}

// NewTransferFromCall spends an allowance that owner has given the sender.
func NewTransferFromCall(asset, owner, to common.Address, amount *big.Int) Call {
	return newAssetCall(asset, "transferFrom", owner, to, amount)
}

// NewMintCall is for the issuer of asset.
func NewMintCall(asset, to common.Address, amount *big.Int) Call {
	return newAssetCall(asset, "mint", to, amount)
}

// NewBurnCall destroys amount of the issuer's own balance.
func NewBurnCall(asset common.Address, amount *big.Int) Call {
	return newAssetCall(asset, "burn", amount)
}

// NewCreateAssetCall is for the chain's authority. Receipt.ListCreatedAssets gives the address.
func NewCreateAssetCall(name, symbol string, decimals uint8, issuer common.Address) Call {
	return newFunctionCall(contract.AuthorityAddress, contract.Authority, "createAsset", name, symbol, decimals, issuer)
}

// NewFreezeCall is for the chain's authority.
func NewFreezeCall(account common.Address) Call {
	return newFunctionCall(contract.AuthorityAddress, contract.Authority, "freeze", account)
}

// NewUnfreezeCall is for the chain's authority.
func NewUnfreezeCall(account common.Address) Call {
	return newFunctionCall(contract.AuthorityAddress, contract.Authority, "unfreeze", account)
}

// NewMoveFrozenFundsCall lets the chain's authority move all of asset that a frozen account has, held money included.
func NewMoveFrozenFundsCall(asset, from, to common.Address) Call {
	return newFunctionCall(contract.AuthorityAddress, contract.Authority, "moveFrozenFunds", from, to, asset)
}

// Hold is money that its payer has set aside for a payee.
type Hold struct {
	Payee, Asset common.Address
	// Amount is 0 once the hold has ended.
	Amount *big.Int
	// ExpiresAt is when the money returns to the payer. It is at most 31 days ahead.
	ExpiresAt time.Time
}

// NewAuthorizeCall opens a hold of the sender under id, which stays reserved until hold.ExpiresAt.
func NewAuthorizeCall(id common.Hash, hold Hold) Call {
	expiresAt := uint64(max(0, hold.ExpiresAt.Unix()))
	return newFunctionCall(HoldsAddress, contract.Holds, "authorize",
		id, hold.Payee, hold.Asset, hold.Amount, expiresAt)
}

// NewCaptureCall lets the payee take amount of a hold, and returns the rest to payer.
func NewCaptureCall(payer common.Address, id common.Hash, amount *big.Int) Call {
	return newFunctionCall(HoldsAddress, contract.Holds, "capture", payer, id, amount)
}

// NewReleaseCall lets the payee return a hold to payer.
func NewReleaseCall(payer common.Address, id common.Hash) Call {
	return newFunctionCall(HoldsAddress, contract.Holds, "release", payer, id)
}
