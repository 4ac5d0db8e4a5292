package walletapi

import (
	"cmp"
	"errors"

	"github.com/ethereum/go-ethereum/accounts/abi"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/tidwall/gjson"

	"github.com/zamora-pay/zanzibar/internal/api/jsonrpc"
	"github.com/zamora-pay/zanzibar/internal/protocol/contract"
	"github.com/zamora-pay/zanzibar/internal/protocol/envelope"
	"github.com/zamora-pay/zanzibar/internal/protocol/rule"
)

// The chain has no EVM, so these are the answers for every address that is not reserved.
var (
	emptyData    = []byte(`"0x"`)
	emptyList    = []byte("[]")
	emptyStorage = appendData(nil, "", common.Hash{}.Bytes())
)

// revertError is Solidity's Error(string), from which stock clients read the reason of a failed call.
var revertError = abi.NewError("Error", abi.Arguments{{Type: abi.Type{T: abi.StringTy}}})

// maxRevertReasonBytes keeps the message and the data of an error within the size of an error object.
const maxRevertReasonBytes = 256

// convertCallRefusal returns the error of a call, an estimate or a fill that the rule refuses. Its message starts like
// that of the send. ethers reads a lack of funds from the message only if that does not mention a revert.
func convertCallRefusal(refusal error) error {
	if refusal == nil {
		return nil
	}
	reason := refusal.Error()
	if errors.Is(refusal, rule.ErrInsufficientFunds) {
		return newInvalidInputError("%s", reason)
	}
	encoded, err := revertError.Inputs.Pack(reason[:min(len(reason), maxRevertReasonBytes)])
	if err != nil {
		return err
	}
	data := append(crypto.Keccak256([]byte("Error(string)"))[:selectorBytes], encoded...)
	return &jsonrpc.Error{
		Code: jsonrpc.CodeInvalidInput, Message: reason + " (execution reverted)", Data: hexutil.Encode(data),
	}
}

func (a *api) callContract(call *jsonrpc.Call) ([]byte, error) {
	arguments, err := parseCallParams(call)
	if err != nil {
		return nil, err
	}
	content := arguments.buildContent()
	if !arguments.needsRule() {
		return emptyData, arguments.authorize(call)
	}
	view := findView(content.Calls)
	sender := *cmp.Or(arguments.From, new(common.Address))
	if view == nil {
		// A refusal may state the sender's balance, also that of the zero address.
		err = call.Authorize(sender)
	} else {
		err = view.authorizeArguments(call)
	}
	if err != nil {
		return nil, err
	}
	if call.Stage() != jsonrpc.StageAlone {
		return nil, jsonrpc.ErrNextStage
	}
	var output []byte
	err = a.readState(call, arguments.block, func(state *stateReader) (err error) {
		overridden, isReadable := arguments.applyOverride(state), call.Grant().Covers
		if len(content.Calls) == 1 {
			output, err = rule.Call(overridden, state.getBlock(), sender, content.Calls[0], isReadable)
		} else {
			_, err = rule.DryRun(overridden, state.getBlock(), content, sender, nil, isReadable)
		}
		if view != nil {
			return cmp.Or(view.authorizeOutput(call, state, output), convertCallRefusal(err))
		}
		return convertCallRefusal(err)
	})
	return appendData(nil, "", output), err
}

func (a *api) getCode(call *jsonrpc.Call) ([]byte, error) {
	address, selector, err := parseAddressAndBlock(call)
	if err != nil || !contract.IsReserved(&address) {
		return emptyData, err
	}
	if call.Stage() != jsonrpc.StageAlone {
		return nil, jsonrpc.ErrNextStage
	}
	var code []byte
	err = a.readState(call, selector, func(state *stateReader) error {
		code = rule.GetCode(state, state.getBlock(), address)
		return nil
	})
	return appendData(nil, "", code), err
}

func getStorageAt(call *jsonrpc.Call) ([]byte, error) {
	var address, key, block gjson.Result
	if err := call.ParseParams(2, &address, &key, &block); err != nil {
		return nil, err
	}
	_, addressError := parseAddress(address)
	_, blockError := parseBlockSelector(block)
	return emptyStorage, cmp.Or(addressError, blockError)
}

const selectorBytes = 4

// viewCall is a call of a function that only reads. Its sender does not matter. On a private node it needs a token for
// one of the addresses among its arguments, and an asset's metadata, which has none, is public.
type viewCall struct {
	// name is empty if the selector is unknown, which says nothing about any account.
	name    string
	parties []common.Address
}

// findView returns nil unless calls is one call of a reserved address that can change nothing. A call with a value
// is none: in a block of protocol version 1 it is a transfer, whose refusal states the sender's balance.
func findView(calls []envelope.Call) *viewCall {
	if len(calls) != 1 || !contract.IsReserved(&calls[0].To) || !calls[0].Value.IsZero() {
		return nil
	}
	method := findFunction(calls[0].Input)
	if method == nil {
		return &viewCall{}
	}
	if !method.IsConstant() {
		return nil
	}
	return &viewCall{name: method.Name, parties: listAddressArguments(method, calls[0].Input)}
}

// findFunction returns the function of any reserved address that input selects, or nil.
func findFunction(input []byte) *abi.Method {
	for _, functions := range []*abi.ABI{contract.Asset, contract.Nonces, contract.Holds, contract.Authority} {
		if method, err := functions.MethodById(input); err == nil {
			return method
		}
	}
	return nil
}

// listAddressArguments returns the addresses that input gives to method, which may be nil.
func listAddressArguments(method *abi.Method, input []byte) (addresses []common.Address) {
	if method == nil {
		return nil
	}
	// The rule refuses an input that is too short, or a word that exceeds its type, before it reads.
	for index, argument := range method.Inputs {
		end := selectorBytes + (index+1)*common.HashLength
		if argument.Type.T == abi.AddressTy && end <= len(input) {
			addresses = append(addresses, common.BytesToAddress(input[:end]))
		}
	}
	return addresses
}

func (v *viewCall) authorizeArguments(call *jsonrpc.Call) error {
	switch {
	case len(v.parties) == 0:
		return nil
	case v.name == "getHold" || v.name == "isFrozen":
		return call.AuthorizeAll()
	}
	return call.Authorize(v.parties...)
}

// authorizeOutput also admits the payee of a hold, and the authority to a freeze. Anybody else gets the same error
// whether or not the hold exists.
func (v *viewCall) authorizeOutput(call *jsonrpc.Call, state *stateReader, output []byte) error {
	var other common.Address
	switch {
	case len(v.parties) == 0:
		return nil
	case v.name == "getHold" && len(output) >= common.HashLength:
		other = common.BytesToAddress(output[:common.HashLength])
	case v.name == "isFrozen":
		other = state.getBlock().Authority
	}
	if other == (common.Address{}) {
		return call.Authorize(v.parties...)
	}
	return call.Authorize(append(v.parties, other)...)
}
