package walletapi

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/ethereum/go-ethereum/common"
	"github.com/tidwall/gjson"

	"github.com/zamora-pay/zanzibar/internal/api/jsonrpc"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
)

// newlyFinalBlockCount is the number of blocks that may become final between two consecutive calls of a client.
const newlyFinalBlockCount = 4

func (a *api) getBalance(call *jsonrpc.Call) ([]byte, error) {
	address, selector, err := parseAccountParams(call)
	if err != nil {
		return nil, err
	}
	account, err := a.getAccount(call, address, selector)
	if err != nil {
		return nil, err
	}
	return []byte(`"` + account.Balance.Hex() + `"`), nil
}

func (a *api) getNonce(call *jsonrpc.Call) ([]byte, error) {
	address, selector, err := parseAccountParams(call)
	if err != nil {
		return nil, err
	}
	account, err := a.getAccount(call, address, selector)
	for errors.Is(err, chainview.ErrUnavailable) && selector.kind == selectLatest && !call.IsProvisional() {
		isAccepting := a.backend.GetFreshness().IsAccepting()
		nonce, isWaiting := a.getNonceOfWaitingSender(address)
		if isWaiting && isAccepting {
			account.Nonce, err = nonce, nil
		} else if isWaiting && a.waitDuringBriefOutage(call) {
			account, err = a.getAccount(call, address, selector)
		} else {
			break
		}
	}
	if err != nil {
		return nil, err
	}
	return appendQuantity(nil, "", account.Nonce), nil
}

// getNonceOfWaitingSender returns the final nonce of address if this node holds a payment from it that is not final, is void, or has just become final.
// ethers reads that nonce after a null receipt, and reports an error as the payment's failure. A payment that
// is signed with an outdated nonce can only be refused.
func (a *api) getNonceOfWaitingSender(address common.Address) (nonce uint64, isWaiting bool) {
	view := a.getHeldView()
	final, finalError := a.backend.GetAccount(address, view.Final.Position())
	head, headError := a.backend.GetAccount(address, view.Head().Position())
	earlier := final
	if len(view.Blocks) > 0 {
		// The first entry of a block follows the seal of the block before it.
		first := view.Blocks[max(0, len(view.Blocks)-newlyFinalBlockCount)].Entries[0]
		if account, err := a.backend.GetAccount(address, chain.Position{Block: first.Block - 1, Sequence: first.Sequence - 1, Hash: first.Parent}); err == nil {
			earlier = account
		}
	}
	return final.Nonce, finalError == nil && headError == nil && (head.Nonce > earlier.Nonce || view.HasRevertedPaymentFrom(address))
}

func parseAddressAndBlock(call *jsonrpc.Call) (address common.Address, selector blockSelector, err error) {
	var addressValue, blockValue gjson.Result
	if err := call.ParseParams(1, &addressValue, &blockValue); err != nil {
		return address, selector, err
	}
	address, addressError := parseAddress(addressValue)
	selector, selectorError := parseBlockSelector(blockValue)
	return address, selector, cmp.Or(addressError, selectorError)
}

func parseAccountParams(call *jsonrpc.Call) (address common.Address, selector blockSelector, err error) {
	address, selector, err = parseAddressAndBlock(call)
	return address, selector, cmp.Or(err, call.Authorize(address))
}

func (a *api) getAccount(
	call *jsonrpc.Call, address common.Address, selector blockSelector,
) (account chainview.Account, err error) {
	err = a.readState(call, selector, func(state *stateReader) error {
		account.Balance, account.Nonce = state.GetAccount(address)
		return nil
	})
	return account, err
}

// newOldStateError is permanent only for a block that no node serves. A node that has just started, or whose
// blocks are large, holds fewer states than another may.
func newOldStateError(reference *blockReference) error {
	age := reference.view.Final.Block - min(reference.number, reference.view.Final.Block)
	if age <= chainview.MaxStateBlockCount {
		return fmt.Errorf("%w: historical state is not available on this node: block %d is %d blocks before the final height; try another node",
			chainview.ErrUnavailable, reference.number, age)
	}
	return jsonrpc.Errorf(jsonrpc.CodeNotFound,
		"historical state is not available: block %d is %d blocks before the final height, and balances and nonces are kept for at most %d",
		reference.number, age, chainview.MaxStateBlockCount)
}
