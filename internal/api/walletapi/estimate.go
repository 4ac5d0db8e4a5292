package walletapi

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"math/big"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/holiman/uint256"
	"github.com/tidwall/gjson"

	"github.com/zamora-pay/zanzibar/internal/api/jsonrpc"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/state/ledger"
)

// callArguments holds what an answer of eth_estimateGas, eth_fillTransaction or eth_call depends on.
type callArguments struct {
	From, To                                     *common.Address
	Value                                        *hexutil.U256
	Input, Data                                  hexutil.Bytes
	AccessList                                   types.AccessList
	AuthorizationList, BlobVersionedHashes       listPresence
	GasPrice, MaxFeePerGas, MaxPriorityFeePerGas *hexutil.Big
	// balanceOverride replaces the balance of From, unless it is nil.
	balanceOverride *uint256.Int
	block           blockSelector
	// envelope is nil for a transaction of type 0 to 2.
	envelope *envelopeArguments
}

// listPresence says whether a JSON array has an element. Decoding the elements would take many times the size of the request.
type listPresence bool

// UnmarshalJSON implements json.Unmarshaler.
func (p *listPresence) UnmarshalJSON(encoded []byte) error {
	var first [1]json.RawMessage
	err := json.Unmarshal(encoded, &first)
	*p = first[0] != nil
	return err
}

// parseCallParams parses the parameters of eth_estimateGas and eth_call. It moves Data to Input.
// The caller must authorize the call.
func parseCallParams(call *jsonrpc.Call) (*callArguments, error) {
	var transaction, block, stateOverrides, blockOverrides gjson.Result
	if err := call.ParseParams(1, &transaction, &block, &stateOverrides, &blockOverrides); err != nil {
		return nil, err
	}
	// The JSON of an access list takes less than three times its RLP, and both input and data may be given.
	if maxBytes := 8 * chain.MaxPaymentBytes; len(transaction.Raw)+len(stateOverrides.Raw) > maxBytes {
		return nil, jsonrpc.Errorf(jsonrpc.CodeInvalidInput, "%v: parameters of %d bytes, limit %d", chain.ErrOversizedData, len(transaction.Raw)+len(stateOverrides.Raw), maxBytes)
	}
	selector, blockError := parseBlockSelector(block)
	if err := errors.Join(
		jsonrpc.ValidateKeyCase("transaction", transaction, "from", "to", "value", "input", "data", "accessList",
			"authorizationList", "blobVersionedHashes", "gasPrice", "maxFeePerGas", "maxPriorityFeePerGas",
			"calls", "nonceKey", "validAfter", "validBefore", "feePayer"),
		blockError, jsonrpc.ValidateOptions("blockOverrides", blockOverrides),
	); err != nil {
		return nil, err
	}
	arguments := &callArguments{block: selector}
	if err := decodeTransaction(transaction, arguments.decodeMember); err != nil {
		return nil, err
	}
	if len(arguments.Input) == 0 {
		arguments.Input = arguments.Data
	} else if len(arguments.Data) > 0 && !bytes.Equal(arguments.Input, arguments.Data) {
		return nil, newParamError("transaction", "input and data to be equal, or only one of them")
	}
	var err error
	arguments.envelope, err = parseEnvelopeArguments(transaction, arguments)
	return arguments, cmp.Or(err, arguments.parseStateOverrides(stateOverrides))
}

// parseStateOverrides refuses overrides of code and storage, which the chain does not have. A nonce changes no answer.
func (c *callArguments) parseStateOverrides(overrides gjson.Result) error {
	if err := jsonrpc.ValidateKeyCase("stateOverrides", overrides); err != nil {
		return err
	}
	var err error
	if overrides.IsObject() {
		overrides.ForEach(func(address, override gjson.Result) bool {
			err = c.parseStateOverride(address, override)
			return err == nil
		})
	}
	return err
}

func (c *callArguments) parseStateOverride(addressValue, override gjson.Result) error {
	address, err := parseAddress(addressValue)
	if err := errors.Join(err, jsonrpc.ValidateOptions("stateOverrides", override, "balance", "nonce")); err != nil {
		return err
	}
	if balance := override.Get("balance"); balance.Type != gjson.Null && c.From != nil && address == *c.From {
		if c.balanceOverride, err = uint256.FromHex(balance.Str); err != nil {
			return newParamError("stateOverrides", "a hex quantity as balance")
		}
	}
	return nil
}

func (c *callArguments) getValue() *uint256.Int {
	return cmp.Or((*uint256.Int)(c.Value), new(uint256.Int))
}

// getFeeCap returns the greatest price per gas that the transaction offers, or nil.
func (c *callArguments) getFeeCap() *big.Int { return cmp.Or(c.MaxFeePerGas, c.GasPrice).ToInt() }

var errNoRecipient = newInvalidInputError("%v: the transaction has no recipient", chain.ErrContractCreation)

func newInvalidInputError(format string, arguments ...any) error {
	return jsonrpc.Errorf(jsonrpc.CodeInvalidInput, format, arguments...)
}

// estimateGas returns the exact gas of a payment. As in go-ethereum, the fee counts only with a fee cap above 0.
func (a *api) estimateGas(call *jsonrpc.Call) ([]byte, error) {
	arguments, err := parseCallParams(call)
	if err != nil {
		return nil, err
	}
	if err := arguments.authorize(call); err != nil {
		return nil, err
	}
	chargesFee := arguments.getFeeCap() != nil && arguments.getFeeCap().Sign() > 0
	if !chargesFee {
		arguments.MaxFeePerGas, arguments.GasPrice = nil, nil
	}
	gas, err := a.checkTransfer(arguments)
	if err != nil {
		return nil, err
	}
	if arguments.needsRule() && arguments.From != nil {
		var feePayer *common.Address
		if chargesFee {
			feePayer = arguments.selectFeePayer(call)
		}
		return appendQuantity(nil, "", gas), a.findProvenRefusal(call, arguments, feePayer)
	}
	cost := arguments.getValue().ToBig()
	if chargesFee {
		cost = a.computeCost(arguments, gas)
	}
	if arguments.From != nil && cost.Sign() > 0 {
		balance := arguments.balanceOverride
		if balance == nil {
			balance, err = a.findInsufficientBalance(call, *arguments.From, cost)
		}
		if balance != nil {
			err = checkFunds(*arguments.From, balance, cost)
		}
	}
	return appendQuantity(nil, "", gas), err
}

// checkTransfer returns the gas of a payment, or the error that its send would get from any account.
func (a *api) checkTransfer(arguments *callArguments) (gas uint64, err error) {
	feeCap, tip, baseFee := arguments.getFeeCap(), arguments.MaxPriorityFeePerGas.ToInt(), a.getOpenBaseFee()
	content, inputBytes := arguments.buildContent(), 0
	for index := range content.Calls {
		inputBytes += len(content.Calls[index].Input)
	}
	switch {
	case arguments.To == nil && len(arguments.Input) > 0:
		err = errNoRecipient
	case bool(arguments.AuthorizationList || arguments.BlobVersionedHashes):
		err = newInvalidInputError("%v: the transaction has authorizationList or blobVersionedHashes",
			types.ErrTxTypeNotSupported)
	case inputBytes > chain.MaxPaymentBytes:
		err = newInvalidInputError("%v: input of %d bytes, limit %d",
			chain.ErrOversizedData, inputBytes, chain.MaxPaymentBytes)
	case feeCap != nil && tip != nil && tip.Cmp(feeCap) > 0:
		err = newInvalidInputError("%v: maxPriorityFeePerGas: %v, maxFeePerGas: %v",
			chain.ErrTipAboveFeeCap, tip, feeCap)
	case feeCap != nil && feeCap.IsUint64() && feeCap.Uint64() < baseFee && a.backend.GetFreshness().Final:
		err = newInvalidInputError("%v", chain.NewFeeCapError(feeCap.Uint64(), baseFee))
	}
	return chain.ComputeEnvelopeGas(content), err
}

func (a *api) getOpenBaseFee() uint64 {
	view := a.getHeldView()
	return view.GetSchedule(a.genesis).GetBaseFee(view.Sealed().Block + 1)
}

// computeCost returns what the sender's balance must cover: the value, and the gas at the base fee.
func (a *api) computeCost(arguments *callArguments, gas uint64) *big.Int {
	cost := new(big.Int).SetUint64(gas)
	cost.Mul(cost, new(big.Int).SetUint64(a.getOpenBaseFee()))
	return cost.Add(cost, arguments.getValue().ToBig())
}

func checkFunds(sender common.Address, balance *uint256.Int, cost *big.Int) error {
	if balance.CmpBig(cost) >= 0 {
		return nil
	}
	return newInvalidInputError("%v: address %s have %s want %v",
		ledger.ErrInsufficientFunds, sender, balance.Dec(), cost)
}

// findInsufficientBalance returns the pending balance of sender if a barrier proves that it is below cost. An estimate
// is never refused for a stale view, so without a prompt proof it returns nil. Its only error is jsonrpc.ErrNextStage.
func (a *api) findInsufficientBalance(call *jsonrpc.Call, sender common.Address, cost *big.Int) (*uint256.Int, error) {
	readInsufficientBalance := func(view *chainview.View) *uint256.Int {
		account, err := a.backend.GetAccount(sender, view.Head().Position())
		if err == nil && account.Balance.CmpBig(cost) < 0 {
			return &account.Balance
		}
		return nil
	}
	if !a.backend.GetFreshness().Final || readInsufficientBalance(a.getHeldView()) == nil {
		return nil, nil
	}
	request := newRequest(call)
	request.WaitLimit = max(request.WaitLimit, chainview.WaitForProbe)
	view, err := a.backend.WaitForView(request, chainview.Consistency{Barrier: true})
	switch {
	case err == nil:
		return readInsufficientBalance(view), nil
	case call.Stage() == jsonrpc.StageInline:
		return nil, jsonrpc.ErrNextStage
	}
	return nil, nil
}
