package client

import (
	"cmp"
	"context"
	"fmt"
	"math/big"
	"time"

	"github.com/ethereum/go-ethereum/accounts/abi"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/zamora-pay/zanzibar/internal/protocol/contract"
)

// The reads of this file show the state after all accepted payments.

const pendingTag = "pending"

// callFunc is Client.Call or FinalView.Call.
type callFunc func(ctx context.Context, result any, method string, params ...any) error

// callView calls a function that only reads, at block, and decodes its output into result.
func callView(ctx context.Context, call callFunc, functions *abi.ABI, view Call, block, result any) error {
	if view.err != nil {
		return view.err
	}
	var output hexutil.Bytes
	transaction := map[string]any{"to": view.To, "input": hexutil.Bytes(view.Input)}
	if err := call(ctx, &output, "eth_call", transaction, block); err != nil {
		return err
	}
	method, err := functions.MethodById(view.Input)
	if err != nil {
		return err
	}
	if len(output) == 0 {
		return fmt.Errorf("%s: %w", method.Name, ErrPaymentTypesInactive)
	}
	return functions.UnpackIntoInterface(result, method.Name, output)
}

func (c *Client) readAsset(ctx context.Context, result any, asset common.Address, name string, arguments ...any) error {
	return callView(ctx, c.Call, contract.Asset, newAssetCall(asset, name, arguments...), pendingTag, result)
}

// Asset describes an asset that the chain's authority has created.
type Asset struct {
	Name, Symbol string
	Decimals     uint8
	Issuer       common.Address
	TotalSupply  *big.Int
}

// GetAsset returns the description of the asset at address.
func (c *Client) GetAsset(ctx context.Context, address common.Address) (*Asset, error) {
	asset := new(Asset)
	for name, result := range map[string]any{
		"name": &asset.Name, "symbol": &asset.Symbol, "decimals": &asset.Decimals,
		"issuer": &asset.Issuer, "totalSupply": &asset.TotalSupply,
	} {
		if err := c.readAsset(ctx, result, address, name); err != nil {
			return nil, err
		}
	}
	return asset, nil
}

// GetAssetBalance returns what owner has of asset, which may be NativeAsset. Held money does not count.
func (c *Client) GetAssetBalance(ctx context.Context, asset, owner common.Address) (balance *big.Int, err error) {
	if asset == NativeAsset {
		return c.GetBalance(ctx, owner)
	}
	err = c.readAsset(ctx, &balance, asset, "balanceOf", owner)
	return balance, err
}

// GetAllowance returns how much of owner's asset spender may take.
func (c *Client) GetAllowance(ctx context.Context, asset, owner, spender common.Address) (amount *big.Int, err error) {
	err = c.readAsset(ctx, &amount, asset, "allowance", owner, spender)
	return amount, err
}

// IsFrozen reports whether the chain's authority has frozen account.
func (c *Client) IsFrozen(ctx context.Context, account common.Address) (isFrozen bool, err error) {
	view := newFunctionCall(contract.AuthorityAddress, contract.Authority, "isFrozen", account)
	err = callView(ctx, c.Call, contract.Authority, view, pendingTag, &isFrozen)
	return isFrozen, err
}

// GetHold returns the hold of payer with that ID. Its Amount is 0 if it has ended, or never existed.
func (c *Client) GetHold(ctx context.Context, payer common.Address, id common.Hash) (*Hold, error) {
	var output struct {
		Payee, Asset common.Address
		Amount       *big.Int
		ExpiresAt    uint64
	}
	view := newFunctionCall(HoldsAddress, contract.Holds, "getHold", payer, id)
	if err := callView(ctx, c.Call, contract.Holds, view, pendingTag, &output); err != nil {
		return nil, err
	}
	expiresAt := time.Unix(int64(output.ExpiresAt), 0).UTC()
	return &Hold{Payee: output.Payee, Asset: output.Asset, Amount: output.Amount, ExpiresAt: expiresAt}, nil
}

// GetKeyedNonce returns the next nonce of a nonce key of account. Key 0 is the account's own nonce.
func (c *Client) GetKeyedNonce(ctx context.Context, account common.Address, nonceKey *big.Int) (uint64, error) {
	return readKeyedNonce(ctx, c.Call, account, cmp.Or(nonceKey, new(big.Int)), pendingTag)
}

func readKeyedNonce(
	ctx context.Context, call callFunc, account common.Address, nonceKey *big.Int, block any,
) (nonce uint64, err error) {
	if nonceKey.Sign() == 0 {
		err = call(ctx, (*hexutil.Uint64)(&nonce), "eth_getTransactionCount", account, block)
		return nonce, err
	}
	view := newFunctionCall(contract.NoncesAddress, contract.Nonces, "getNonce", account, nonceKey)
	err = callView(ctx, call, contract.Nonces, view, block, &nonce)
	return nonce, err
}
