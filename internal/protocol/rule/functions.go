package rule

import (
	"bytes"
	"fmt"

	"github.com/ethereum/go-ethereum/accounts/abi"
	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/zamora-pay/zanzibar/internal/protocol/contract"
	"github.com/zamora-pay/zanzibar/internal/protocol/effects"
	"github.com/zamora-pay/zanzibar/internal/protocol/envelope"
)

const (
	selectorBytes = 4
	wordBytes     = 32
)

type selector [selectorBytes]byte

// handler runs a function whose input has a valid word for each argument.
type handler func(*Executor, invocation) error

type function struct {
	method abi.Method
	run    handler
	isView bool
	// paddingBytes holds the number of leading zeros that each argument must have.
	paddingBytes []int
}

// The functions of each kind of reserved address.
var (
	nonceFunctions     = bindFunctions(contract.Nonces, map[string]handler{"getNonce": (*Executor).callGetNonce})
	authorityFunctions = bindFunctions(contract.Authority, map[string]handler{
		"freeze":          (*Executor).callFreeze,
		"unfreeze":        (*Executor).callUnfreeze,
		"moveFrozenFunds": (*Executor).callMoveFrozenFunds,
		"createAsset":     (*Executor).callCreateAsset,
		"isFrozen":        (*Executor).callIsFrozen,
	})
	assetFunctions = bindFunctions(contract.Asset, map[string]handler{
		"name":             (*Executor).callName,
		"symbol":           (*Executor).callSymbol,
		"decimals":         (*Executor).callDecimals,
		"totalSupply":      (*Executor).callTotalSupply,
		"issuer":           (*Executor).callIssuer,
		"balanceOf":        (*Executor).callBalanceOf,
		"allowance":        (*Executor).callAllowance,
		"transfer":         (*Executor).callTransfer,
		"transferWithMemo": (*Executor).callTransferWithMemo,
		"transferFrom":     (*Executor).callTransferFrom,
		"approve":          (*Executor).callApprove,
		"mint":             (*Executor).callMint,
		"burn":             (*Executor).callBurn,
	})
	holdFunctions = bindFunctions(contract.Holds, map[string]handler{
		"authorize": (*Executor).callAuthorize,
		"capture":   (*Executor).callCapture,
		"release":   (*Executor).callRelease,
		"expire":    (*Executor).callExpire,
		"getHold":   (*Executor).callGetHold,
	})
)

func bindFunctions(of *abi.ABI, handlers map[string]handler) map[selector]*function {
	functions := map[selector]*function{}
	for name, method := range of.Methods {
		bound := &function{method: method, run: handlers[name], isView: method.IsConstant()}
		for _, argument := range method.Inputs {
			bound.paddingBytes = append(bound.paddingBytes, countPaddingBytes(argument.Type))
		}
		functions[selector(method.ID)] = bound
	}
	return functions
}

func countPaddingBytes(argument abi.Type) int {
	switch argument.T {
	case abi.AddressTy:
		return wordBytes - common.AddressLength
	case abi.UintTy:
		return wordBytes - argument.Size/8
	default:
		return 0
	}
}

// invocation is one call of a function.
type invocation struct {
	// arguments is the input after the selector. Bytes after the last argument are ignored, as in Solidity.
	arguments []byte
	// asset is the number of the called asset, or 0.
	asset uint32
	// input is the span of the selector and the arguments in the transaction. It is empty in a dry run.
	input effects.Span
}

func (i invocation) getWord(index int) []byte {
	return i.arguments[index*wordBytes : (index+1)*wordBytes]
}

func (i invocation) getAddress(index int) common.Address {
	return common.Address(i.getWord(index)[wordBytes-common.AddressLength:])
}

func (i invocation) getInteger(index int) (value uint256.Int) {
	value.SetBytes32(i.getWord(index))
	return value
}

// selectFunctions returns the functions of a reserved address with its asset number, or nil if it has none.
func (x *Executor) selectFunctions(address *common.Address) (map[selector]*function, uint32) {
	if asset := effects.GetAssetNumber(address); x.isAsset(asset) {
		return assetFunctions, asset
	}
	switch *address {
	case contract.HoldsAddress:
		return holdFunctions, 0
	case contract.AuthorityAddress:
		return authorityFunctions, 0
	case contract.NoncesAddress:
		return nonceFunctions, 0
	default:
		return nil, 0
	}
}

// findFunction returns the function of a call of a reserved address, if the input has valid arguments for it.
func (x *Executor) findFunction(call *envelope.Call) (*function, invocation, error) {
	functions, asset := x.selectFunctions(&call.To)
	switch {
	case functions == nil:
		return nil, invocation{}, fmt.Errorf("%w: the reserved address %s has no functions", ErrInvalidCall, call.To)
	case !call.Value.IsZero() || len(call.Input) < selectorBytes:
		return nil, invocation{}, fmt.Errorf("%w: the reserved address %s takes no plain transfer and no value",
			ErrInvalidCall, call.To)
	}
	called := functions[selector(call.Input)]
	if called == nil {
		return nil, invocation{}, fmt.Errorf("%w: %s has no function with the selector %#x",
			ErrInvalidCall, call.To, call.Input[:selectorBytes])
	}
	invoked := invocation{arguments: call.Input[selectorBytes:], asset: asset}
	return called, invoked, called.checkArguments(invoked)
}

func (f *function) checkArguments(invoked invocation) error {
	if expected := len(f.paddingBytes) * wordBytes; len(invoked.arguments) < expected {
		return fmt.Errorf("%w: %s has %d bytes of arguments, expected %d",
			ErrInvalidCall, f.method.Sig, len(invoked.arguments), expected)
	}
	var zeros [wordBytes]byte
	for index, paddingBytes := range f.paddingBytes {
		if !bytes.HasPrefix(invoked.getWord(index), zeros[:paddingBytes]) {
			return fmt.Errorf("%w: the argument %s of %s exceeds its type",
				ErrInvalidCall, f.method.Inputs[index].Name, f.method.Sig)
		}
	}
	return nil
}

// callFunction runs a call of a payment.
func (x *Executor) callFunction(call *envelope.Call, input effects.Span) error {
	called, invoked, err := x.findFunction(call)
	if err != nil {
		return err
	}
	if called.isView {
		return fmt.Errorf("%w: %s only reads; use eth_call", ErrInvalidCall, called.method.Sig)
	}
	invoked.input = input
	return called.run(x, invoked)
}

// trueOutput is the output of a function that returns true.
var trueOutput = encodeWords(uint256.Int{1})

func (x *Executor) returnInteger(value uint256.Int) error {
	x.output = encodeWords(value)
	return nil
}

func encodeWords(values ...uint256.Int) []byte {
	encoded := make([]byte, len(values)*wordBytes)
	for index := range values {
		values[index].PutUint256(encoded[index*wordBytes:])
	}
	return encoded
}

// encodeString returns the ABI encoding of a list of one string.
func encodeString(text []byte) []byte {
	padded := common.RightPadBytes(text, (len(text)+wordBytes-1)/wordBytes*wordBytes)
	return append(encodeWords(uint256.Int{wordBytes}, uint256.Int{uint64(len(text))}), padded...)
}

func convertToInteger(address common.Address) (value uint256.Int) {
	value.SetBytes20(address[:])
	return value
}

func convertToTopic(address common.Address) common.Hash { return common.BytesToHash(address[:]) }

// checkReceiver refuses an account that could never spend what it gets, or that is frozen.
func (x *Executor) checkReceiver(receiver *common.Address) error {
	if err := checkAccount(receiver); err != nil {
		return err
	}
	return x.checkNotFrozen(receiver)
}

// checkAccount refuses an address for which nobody has a key.
func checkAccount(address *common.Address) error {
	if *address == (common.Address{}) || contract.IsReserved(address) {
		return fmt.Errorf(
			"%w: %s is the zero address or a reserved one, expected an account",
			ErrInvalidCall,
			address.Hex(),
		)
	}
	return nil
}
