package walletapi

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/holiman/uint256"
	"github.com/tidwall/gjson"

	"github.com/zamora-pay/zanzibar/internal/api/jsonrpc"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/contract"
	"github.com/zamora-pay/zanzibar/internal/protocol/envelope"
	"github.com/zamora-pay/zanzibar/internal/protocol/rule"
)

// filledValiditySeconds is how long a filled envelope with an expiring nonce and no validBefore is valid.
const filledValiditySeconds = 60

var (
	// envelopeFieldNames each make a transaction object an envelope.
	envelopeFieldNames = []string{"calls", "nonceKey", "validAfter", "validBefore", "feePayer"}
	// unsupportedFieldNames are those of the envelope's format that the chain refuses.
	unsupportedFieldNames = []string{"feeToken", "keyAuthorization", "aaAuthorizationList", "keyId"}
)

// envelopeArguments holds the fields of a transaction object that only an envelope has.
type envelopeArguments struct {
	// content has the calls, the nonce key, the validity window and IsSponsored.
	content envelope.Envelope
	// feePayer is nil unless the object names the sponsor.
	feePayer *common.Address
}

// parseEnvelopeArguments returns nil for a transaction object of another type.
func parseEnvelopeArguments(transaction gjson.Result, plain *callArguments) (_ *envelopeArguments, err error) {
	fields := map[string]gjson.Result{}
	transaction.ForEach(func(name, value gjson.Result) bool {
		isEnvelopeField := slices.Contains(envelopeFieldNames, name.Str) || name.Str == "type" && value.Str == "0x76"
		switch {
		case value.Type == gjson.Null || value.Type == gjson.False:
		case isEnvelopeField:
			fields[name.Str] = value
		case slices.Contains(unsupportedFieldNames, name.Str) && value.Raw != "[]":
			err = newInvalidInputError("%v: %s", envelope.ErrUnsupportedField, name.Str)
		}
		return err == nil
	})
	if err != nil || len(fields) == 0 {
		return nil, err
	}
	parsed := new(envelopeArguments)
	err = cmp.Or(
		parsed.parseCalls(fields["calls"], plain),
		parsed.parseFeePayer(fields["feePayer"]),
		parseWideQuantity("nonceKey", fields["nonceKey"], &parsed.content.NonceKey),
		parseTimestamp("validAfter", fields["validAfter"], &parsed.content.ValidAfter),
		parseTimestamp("validBefore", fields["validBefore"], &parsed.content.ValidBefore),
	)
	return parsed, err
}

// parseWideQuantity leaves target unchanged for an absent value, and for "0x", which viem sends for 0.
func parseWideQuantity(name string, value gjson.Result, target *uint256.Int) error {
	if value.Type == gjson.Null || value.Str == "0x" {
		return nil
	}
	if target.SetFromHex(value.Str) != nil {
		return newParamError(name, "a hex quantity of at most 256 bits, without leading zeros")
	}
	return nil
}

func parseTimestamp(name string, value gjson.Result, target *uint64) (err error) {
	if value.Type != gjson.Null {
		*target, err = parseQuantity(name, value)
	}
	return err
}

// parseCalls takes the one call from the fields to, value and input if the object has no calls.
func (e *envelopeArguments) parseCalls(calls gjson.Result, plain *callArguments) (err error) {
	errShape := newParamError("calls", fmt.Sprintf("an array of 1 to %d objects", envelope.MaxCallCount))
	switch {
	case calls.Type == gjson.Null && plain.To == nil:
		return errNoRecipient
	case calls.Type == gjson.Null:
		e.content.Calls = []envelope.Call{plain.buildCall()}
		return nil
	case !calls.IsArray():
		return errShape
	}
	calls.ForEach(func(_, value gjson.Result) bool {
		var call envelope.Call
		call, err = parseCall(value)
		e.content.Calls = append(e.content.Calls, call)
		if len(e.content.Calls) > envelope.MaxCallCount {
			err = errShape
		}
		return err == nil
	})
	if len(e.content.Calls) == 0 {
		return errShape
	}
	// A transaction of an answer repeats its first call at the top level.
	first := &e.content.Calls[0]
	isRepeated := plain.To != nil && *plain.To == first.To && *plain.getValue() == first.Value &&
		bytes.Equal(plain.Input, first.Input)
	hasTopLevelCall := plain.To != nil || !plain.getValue().IsZero() || len(plain.Input) > 0
	if err == nil && hasTopLevelCall && !isRepeated {
		return newParamError("transaction", "either calls, or to, value and input")
	}
	return err
}

func parseCall(value gjson.Result) (call envelope.Call, err error) {
	if err := jsonrpc.ValidateOptions("calls", value, "to", "value", "input", "data"); err != nil {
		return call, err
	}
	if value.Get("to").Type == gjson.Null {
		return call, errNoRecipient
	}
	call.To, err = parseAddress(value.Get("to"))
	err = cmp.Or(err, parseWideQuantity("value", value.Get("value"), &call.Value))
	for _, name := range []string{"input", "data"} {
		if err != nil || value.Get(name).Type == gjson.Null {
			continue
		}
		var input []byte
		input, err = parseData(name, value.Get(name))
		if len(call.Input) == 0 {
			call.Input = input
		} else if len(input) > 0 && !bytes.Equal(input, call.Input) {
			err = newParamError("calls", "input and data to be equal, or only one of them")
		}
	}
	return call, err
}

// parseFeePayer takes true, an address, or viem's account object.
func (e *envelopeArguments) parseFeePayer(value gjson.Result) error {
	e.content.IsSponsored = value.Type != gjson.Null
	if value.IsObject() {
		value = value.Get("address")
	} else if value.Type == gjson.Null || value.Type == gjson.True {
		return nil
	}
	e.feePayer = new(common.Address)
	return parseFixedData("feePayer", value, e.feePayer[:])
}

func (c *callArguments) buildCall() envelope.Call {
	return envelope.Call{To: *cmp.Or(c.To, new(common.Address)), Value: *c.getValue(), Input: c.Input}
}

// buildContent returns the transaction as an envelope without its nonce and fees, whatever its type.
func (c *callArguments) buildContent() *envelope.Envelope {
	content := envelope.Envelope{Calls: []envelope.Call{c.buildCall()}}
	if c.envelope != nil {
		content = c.envelope.content
	}
	content.AccessList = c.AccessList
	return &content
}

// needsRule reports whether the transaction may be more than a plain transfer.
func (c *callArguments) needsRule() bool {
	return c.envelope != nil || c.To != nil && contract.IsReserved(c.To)
}

// selectFeePayer returns the account whose balance must cover the fee, or nil if the caller may not learn that.
func (c *callArguments) selectFeePayer(call *jsonrpc.Call) *common.Address {
	if c.envelope == nil || !c.envelope.content.IsSponsored {
		return c.From
	}
	if sponsor := c.envelope.feePayer; sponsor != nil && call.Grant().Covers(*sponsor) {
		return sponsor
	}
	return nil
}

// overriddenState has another native balance for one account.
type overriddenState struct {
	rule.State
	address common.Address
	balance uint256.Int
}

// GetAccount implements rule.State.
func (s overriddenState) GetAccount(address common.Address) (balance uint256.Int, nonce uint64) {
	balance, nonce = s.State.GetAccount(address)
	if address == s.address {
		balance = s.balance
	}
	return balance, nonce
}

// applyOverride returns state with the balance that the state overrides give From.
func (c *callArguments) applyOverride(state rule.State) rule.State {
	if c.balanceOverride == nil {
		return state
	}
	return overriddenState{State: state, address: *c.From, balance: *c.balanceOverride}
}

// dryRun returns the refusal that the calls would get on state. From must be set.
func (c *callArguments) dryRun(call *jsonrpc.Call, state *stateReader, feePayer *common.Address) error {
	block := state.getBlock()
	if c.envelope != nil && !block.HasCalls {
		return newInvalidInputError("%v", block.CheckEnvelopeSupport())
	}
	_, err := rule.DryRun(c.applyOverride(state), block, c.buildContent(), *c.From, feePayer, call.Grant().Covers)
	return convertCallRefusal(err)
}

// findProvenRefusal returns the refusal of a dry run on the pending state, if a barrier proves it. An estimate is never
// refused for a stale view, so without that proof it returns nil.
func (a *api) findProvenRefusal(call *jsonrpc.Call, arguments *callArguments, feePayer *common.Address) error {
	if call.Stage() != jsonrpc.StageAlone {
		return jsonrpc.ErrNextStage
	}
	findRefusal := func(view *chainview.View) error {
		state := a.newPendingState(view)
		if refusal := arguments.dryRun(call, &state, feePayer); state.err == nil {
			return refusal
		}
		return nil
	}
	if !a.backend.GetFreshness().Final || findRefusal(a.getHeldView()) == nil {
		return nil
	}
	if view, err := a.backend.WaitForView(newRequest(call), chainview.Consistency{Barrier: true}); err == nil {
		return findRefusal(view)
	}
	return nil
}

// fillEnvelope is fillTransaction for an envelope whose gas is filled.
func (a *api) fillEnvelope(call *jsonrpc.Call, arguments *callArguments, filled fillArguments) ([]byte, error) {
	content := arguments.buildContent()
	err := a.readState(call, blockSelector{kind: selectPending}, func(state *stateReader) error {
		content.Nonce = rule.GetNonce(state, *arguments.From, content.NonceKey)
		if content.HasExpiringNonce() {
			// The nonce only keeps equal payments apart.
			content.Nonce = rand.Uint64N(envelope.MaxNonce)
			content.ValidBefore = cmp.Or(content.ValidBefore,
				max(state.timestamp, content.ValidAfter)+filledValiditySeconds)
		}
		return arguments.dryRun(call, state, arguments.selectFeePayer(call))
	})
	if err != nil {
		return nil, err
	}
	content.ChainID = a.genesis.ChainID
	content.Gas = uint64(*filled.Gas)
	content.Nonce = uint64(*cmp.Or(filled.Nonce, new(hexutil.Uint64(content.Nonce))))
	tip, feeCap := fillDynamicFees(a.getFeeQuote(),
		arguments.MaxPriorityFeePerGas.ToInt(), arguments.MaxFeePerGas.ToInt())
	if content.MaxPriorityFee.SetFromBig(tip) || content.MaxFee.SetFromBig(feeCap) {
		return nil, newInvalidInputError("%v", chain.ErrCostOverflow)
	}
	if err := content.Validate(); err != nil {
		return nil, newInvalidInputError("%v", err)
	}
	fields := append(appendEnvelopeFields([]byte("{"), content), '}')
	return json.Marshal(map[string]any{"raw": hexutil.Bytes(content.Encode()), "tx": json.RawMessage(fields)})
}
