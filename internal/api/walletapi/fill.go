package walletapi

import (
	"cmp"
	"math/big"
	"math/rand/v2"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/holiman/uint256"
	"github.com/tidwall/gjson"

	"github.com/zamora-pay/zanzibar/internal/api/jsonrpc"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/envelope"
)

// fillArguments holds the fields of a transaction that only eth_fillTransaction reads.
type fillArguments struct {
	Nonce, Gas, Type, ChainID *hexutil.Uint64
}

// fillTransaction returns the unsigned transaction with its nonce, gas and fees, in the form of go-ethereum.
func (a *api) fillTransaction(call *jsonrpc.Call) ([]byte, error) {
	arguments, filled, err := a.parseFillParams(call)
	if err != nil {
		return nil, err
	}
	gas, err := a.checkTransfer(arguments)
	if err != nil {
		return nil, err
	}
	if filled.Gas != nil && uint64(*filled.Gas) < gas {
		return nil, newInvalidInputError("%v: gas %d, minimum needed %d", chain.ErrIntrinsicGas, *filled.Gas, gas)
	}
	filled.Gas = cmp.Or(filled.Gas, new(hexutil.Uint64(gas)))
	if arguments.envelope != nil {
		return a.fillEnvelope(call, arguments, filled)
	}
	var nonce uint64
	err = a.readState(call, blockSelector{kind: selectPending}, func(state *stateReader) error {
		var balance uint256.Int
		balance, nonce = state.GetAccount(*arguments.From)
		err := checkFunds(*arguments.From, &balance, a.computeCost(arguments, gas))
		if err == nil && arguments.needsRule() {
			return arguments.dryRun(call, state, arguments.From)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	filled.Nonce = cmp.Or(filled.Nonce, new(hexutil.Uint64(nonce)))
	transaction := types.NewTx(a.buildTransaction(arguments, filled))
	raw, err := transaction.MarshalBinary()
	if err != nil {
		return nil, err
	}
	buffer := call.GetResultBuffer(filledBytes + 4*len(transaction.Data()))
	return appendFilled(buffer, raw, transaction, a.genesis.ChainID)
}

func (a *api) parseFillParams(call *jsonrpc.Call) (*callArguments, fillArguments, error) {
	var transaction gjson.Result
	var filled fillArguments
	if err := call.ParseParams(1, &transaction); err != nil {
		return nil, filled, err
	}
	arguments, err := parseCallParams(call)
	if err != nil {
		return nil, filled, err
	}
	if err := arguments.authorize(call); err != nil {
		return nil, filled, err
	}
	if err := jsonrpc.ValidateKeyCase("transaction", transaction, "nonce", "gas", "type", "chainId"); err != nil {
		return nil, filled, err
	}
	err = decodeTransaction(transaction, filled.decodeMember)
	switch {
	case err != nil:
	case arguments.From == nil:
		err = newParamError("transaction", "an object with from")
	case arguments.To == nil && arguments.envelope == nil:
		err = errNoRecipient
	case filled.ChainID != nil && uint64(*filled.ChainID) != a.genesis.ChainID:
		err = newInvalidInputError("%v: have %d want %d", types.ErrInvalidChainId, *filled.ChainID, a.genesis.ChainID)
	case arguments.envelope != nil:
		if arguments.GasPrice != nil || filled.Type != nil && *filled.Type != envelope.Type {
			err = newParamError("transaction", "only the fields of type 0x76")
		}
	case filled.Type != nil && *filled.Type > types.DynamicFeeTxType:
		err = newInvalidInputError("%v: type %s", types.ErrTxTypeNotSupported, filled.Type)
	default:
		err = filled.selectType(arguments)
	}
	return arguments, filled, err
}

// selectType sets Type from the other fields, or checks it against them.
func (f *fillArguments) selectType(arguments *callArguments) error {
	var implied hexutil.Uint64 = types.DynamicFeeTxType
	if arguments.GasPrice != nil && arguments.AccessList != nil {
		implied = types.AccessListTxType
	} else if arguments.GasPrice != nil {
		implied = types.LegacyTxType
	}
	f.Type = cmp.Or(f.Type, &implied)
	isDynamic := *f.Type == types.DynamicFeeTxType
	hasDynamicFees := arguments.MaxFeePerGas != nil || arguments.MaxPriorityFeePerGas != nil
	hasWrongFees := isDynamic && arguments.GasPrice != nil || !isDynamic && hasDynamicFees
	if hasWrongFees || *f.Type == types.LegacyTxType && len(arguments.AccessList) > 0 {
		return newParamError("transaction", "only the fields of type "+f.Type.String())
	}
	return nil
}

func (a *api) buildTransaction(arguments *callArguments, filled fillArguments) types.TxData {
	chainID := new(big.Int).SetUint64(a.genesis.ChainID)
	nonce, gas, value := uint64(*filled.Nonce), uint64(*filled.Gas), arguments.getValue().ToBig()
	quote := a.getFeeQuote()
	if *filled.Type == types.DynamicFeeTxType {
		tip, feeCap := fillDynamicFees(quote, arguments.MaxPriorityFeePerGas.ToInt(), arguments.MaxFeePerGas.ToInt())
		return &types.DynamicFeeTx{
			ChainID: chainID, Nonce: nonce, Gas: gas, GasTipCap: tip, GasFeeCap: feeCap,
			To: arguments.To, Value: value, Data: arguments.Input, AccessList: arguments.AccessList,
		}
	}
	gasPrice := cmp.Or(arguments.GasPrice.ToInt(), addFees(quote.greatest, quote.drawAddition()))
	if *filled.Type == types.AccessListTxType {
		return &types.AccessListTx{
			ChainID: chainID, Nonce: nonce, Gas: gas, GasPrice: gasPrice,
			To: arguments.To, Value: value, Data: arguments.Input, AccessList: arguments.AccessList,
		}
	}
	return &types.LegacyTx{
		Nonce: nonce, Gas: gas, GasPrice: gasPrice, To: arguments.To, Value: value, Data: arguments.Input,
	}
}

// fillDynamicFees draws each of the two fees that is nil.
func fillDynamicFees(quote feeQuote, tip, feeCap *big.Int) (filledTip, filledFeeCap *big.Int) {
	switch {
	case tip == nil && feeCap == nil:
		tip = new(big.Int).SetUint64(quote.drawFilledTip())
	case tip == nil:
		drawn := quote.drawTip()
		if feeCap.IsUint64() && drawn > feeCap.Uint64() {
			drawn = avoidTipMarker(rand.Uint64N(max(feeCap.Uint64(), 1)))
		}
		tip = new(big.Int).SetUint64(drawn)
	}
	if feeCap == nil {
		feeCap = addFees(quote.greatest, quote.drawAddition())
		feeCap.Add(feeCap, tip)
	}
	return tip, feeCap
}

func addFees(first, second uint64) *big.Int {
	sum := new(big.Int).SetUint64(first)
	return sum.Add(sum, new(big.Int).SetUint64(second))
}
