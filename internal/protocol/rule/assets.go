package rule

import (
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/zamora-pay/zanzibar/internal/protocol/contract"
	"github.com/zamora-pay/zanzibar/internal/protocol/effects"
)

// The limits of assets.
const (
	MaxAssetCount       = 1 << 16
	MaxAssetNameBytes   = 2 * wordBytes
	MaxAssetSymbolBytes = wordBytes
	// MaxAllowanceCount bounds the allowances of one owner that are not 0, over all assets.
	MaxAllowanceCount = 4096
)

// The index of the first record of each text of an asset. A text is padded with zeros.
const (
	nameTextIndex   = 0
	symbolTextIndex = MaxAssetNameBytes / wordBytes
)

// decimalsWordIndex is the 64-bit word of an asset's terms that has its decimals. The low 160 bits are the issuer.
const decimalsWordIndex = 3

// unlimitedAllowance never falls.
var unlimitedAllowance = *new(uint256.Int).SetAllOne()

func getAssetKey(kind effects.Kind, asset uint32) effects.Key {
	return effects.NewAccountKey(kind, asset, &common.Address{})
}

func getTextKey(asset uint32, index int) effects.Key {
	return effects.NewAccountKey(kindAssetText, asset, &common.Address{byte(index)})
}

func getAllowanceKey(asset uint32, owner, spender *common.Address) effects.Key {
	address := effects.GetAssetAddress(asset)
	return hashKey(kindAllowance, address[:], owner[:], spender[:])
}

func (x *Executor) isAsset(asset uint32) bool {
	if asset != 0 && asset != x.knownAsset && x.getIssuer(asset) != (common.Address{}) {
		x.knownAsset = asset
	}
	return asset != 0 && asset == x.knownAsset
}

// findAsset returns the number of an asset, or 0 for the zero address.
func (x *Executor) findAsset(address *common.Address) (uint32, error) {
	asset := effects.GetAssetNumber(address)
	if *address != (common.Address{}) && !x.isAsset(asset) {
		return 0, fmt.Errorf("%w: %s is no asset", ErrInvalidCall, address.Hex())
	}
	return asset, nil
}

func (x *Executor) getIssuer(asset uint32) common.Address {
	terms := x.getValue(getAssetKey(kindAssetTerms, asset))
	return terms.Bytes20()
}

func (x *Executor) callCreateAsset(call invocation) error {
	if err := x.checkAuthority(); err != nil {
		return err
	}
	values, err := contract.Authority.Methods["createAsset"].Inputs.Unpack(call.arguments)
	if err != nil {
		return fmt.Errorf("%w: the arguments of createAsset: %w", ErrInvalidCall, err)
	}
	name, _ := values[0].(string)
	symbol, _ := values[1].(string)
	issuer := call.getAddress(3)
	if err := x.checkReceiver(&issuer); err != nil {
		return err
	}
	countKey := getAssetKey(kindAssetCount, 0)
	if !x.tryIncrement(countKey, 1, MaxAssetCount, 0) {
		return fmt.Errorf("%w: the chain has %d assets", ErrLimit, MaxAssetCount)
	}
	asset := uint32(x.getUint64(countKey))
	if err := x.setText(asset, nameTextIndex, "name", name, MaxAssetNameBytes); err != nil {
		return err
	}
	if err := x.setText(asset, symbolTextIndex, "symbol", symbol, MaxAssetSymbolBytes); err != nil {
		return err
	}
	terms := convertToInteger(issuer)
	terms[decimalsWordIndex] = call.getInteger(2)[0]
	x.setRecord(getAssetKey(kindAssetTerms, asset), terms, 0)
	address := effects.GetAssetAddress(asset)
	x.emitEvent(contract.AuthorityAddress, contract.Authority, "AssetCreated", encodeString([]byte(symbol)),
		convertToTopic(address))
	return x.returnInteger(convertToInteger(address))
}

func (x *Executor) setText(asset uint32, firstIndex int, field, text string, maxBytes int) error {
	if len(text) == 0 || len(text) > maxBytes || !utf8.ValidString(text) ||
		strings.ContainsFunc(text, unicode.IsControl) {
		return fmt.Errorf("%w: %s is %.80q, expected 1 to %d bytes of UTF-8 without control characters",
			ErrInvalidCall, field, text, maxBytes)
	}
	padded := invocation{arguments: common.RightPadBytes([]byte(text), maxBytes)}
	for index := range maxBytes / wordBytes {
		x.setRecord(getTextKey(asset, firstIndex+index), padded.getInteger(index), 0)
	}
	return nil
}

func (x *Executor) returnText(asset uint32, firstIndex, maxBytes int) error {
	var text []byte
	for index := range maxBytes / wordBytes {
		text = append(text, encodeWords(x.getValue(getTextKey(asset, firstIndex+index)))...)
	}
	x.output = encodeString(common.TrimRightZeroes(text))
	return nil
}

func (x *Executor) callName(call invocation) error {
	return x.returnText(call.asset, nameTextIndex, MaxAssetNameBytes)
}

func (x *Executor) callSymbol(call invocation) error {
	return x.returnText(call.asset, symbolTextIndex, MaxAssetSymbolBytes)
}

func (x *Executor) callDecimals(call invocation) error {
	return x.returnInteger(uint256.Int{x.getValue(getAssetKey(kindAssetTerms, call.asset))[decimalsWordIndex]})
}

func (x *Executor) callIssuer(call invocation) error {
	return x.returnInteger(convertToInteger(x.getIssuer(call.asset)))
}

func (x *Executor) callTotalSupply(call invocation) error {
	return x.returnInteger(x.getValue(getAssetKey(kindAssetSupply, call.asset)))
}

func (x *Executor) callBalanceOf(call invocation) error {
	return x.returnInteger(*x.getBalance(new(call.getAddress(0)), call.asset))
}

func (x *Executor) callAllowance(call invocation) error {
	owner, spender := call.getAddress(0), call.getAddress(1)
	if x.isHidden(&owner) && x.isHidden(&spender) {
		return x.returnInteger(uint256.Int{})
	}
	return x.returnInteger(x.getValue(getAllowanceKey(call.asset, &owner, &spender)))
}

func (x *Executor) callTransfer(call invocation) error {
	x.output = trueOutput
	return x.transferAsset(x.result.Sender, call.getAddress(0), call.asset, call.getInteger(1), nil)
}

func (x *Executor) callTransferWithMemo(call invocation) error {
	memo := x.locateMemoArgument(call.input)
	return x.transferAsset(x.result.Sender, call.getAddress(0), call.asset, call.getInteger(1), &memo)
}

// locateMemoArgument returns the span to record for the memo of a transferWithMemo with that input.
func (x *Executor) locateMemoArgument(input effects.Span) effects.Span {
	switch {
	case x.payment == nil:
		return effects.Span{}
	case x.Block.HasVersion2Memos && x.payment.Envelope == nil:
		return effects.LocateVersion2Memo(len(x.payment.Raw), int(input.Length))
	default:
		return effects.Span{Offset: input.Offset + effects.MemoArgumentOffset, Length: wordBytes}
	}
}

func (x *Executor) transferAsset(from, to common.Address, asset uint32, amount uint256.Int, memo *effects.Span) error {
	if err := x.checkReceiver(&to); err != nil {
		return err
	}
	return x.moveFunds(&from, &to, asset, &amount, memo)
}

// callTransferFrom needs an allowance even for the amount 0, so nobody can put a transfer into a stranger's statement.
// It checks the allowance first, so only a spender learns anything about the owner.
func (x *Executor) callTransferFrom(call invocation) error {
	owner, amount := call.getAddress(0), call.getInteger(2)
	key := getAllowanceKey(call.asset, &owner, &x.result.Sender)
	allowance := x.getValue(key)
	if allowance.IsZero() || allowance.Lt(&amount) {
		return fmt.Errorf("%w: allowance %s, needed %s", ErrInsufficientAllowance, allowance.Dec(), amount.Dec())
	}
	if err := x.checkNotFrozen(&owner); err != nil {
		return err
	}
	if allowance != unlimitedAllowance {
		if err := x.setAllowance(key, &owner, *allowance.Sub(&allowance, &amount)); err != nil {
			return err
		}
	}
	x.debitedAccounts = append(x.debitedAccounts, owner)
	x.output = trueOutput
	return x.transferAsset(owner, call.getAddress(1), call.asset, amount, nil)
}

func (x *Executor) callApprove(call invocation) error {
	owner, spender, amount := x.result.Sender, call.getAddress(0), call.getInteger(1)
	if err := checkAccount(&spender); err != nil {
		return err
	}
	if err := x.setAllowance(getAllowanceKey(call.asset, &owner, &spender), &owner, amount); err != nil {
		return err
	}
	x.emitEvent(effects.GetAssetAddress(call.asset), contract.Asset, "Approval", encodeWords(amount),
		convertToTopic(owner), convertToTopic(spender))
	x.output = trueOutput
	return nil
}

func (x *Executor) setAllowance(key effects.Key, owner *common.Address, amount uint256.Int) error {
	previous := x.getValue(key)
	countKey := effects.NewAccountKey(kindAllowanceCount, 0, owner)
	if previous.IsZero() && !amount.IsZero() && !x.tryIncrement(countKey, 1, MaxAllowanceCount, 0) {
		return fmt.Errorf("%w: the sender has %d allowances; set one of them to 0", ErrLimit, MaxAllowanceCount)
	}
	if !previous.IsZero() && amount.IsZero() {
		x.setUint64(countKey, x.getUint64(countKey)-1)
	}
	x.setRecord(key, amount, 0)
	return nil
}

func (x *Executor) checkIssuer(asset uint32) error {
	if issuer := x.getIssuer(asset); issuer != x.result.Sender {
		return fmt.Errorf("%w: the sender is not the asset's issuer, %s", ErrUnauthorized, issuer)
	}
	return nil
}

func (x *Executor) callMint(call invocation) error {
	receiver, amount := call.getAddress(0), call.getInteger(1)
	if err := x.checkIssuer(call.asset); err != nil {
		return err
	}
	if err := x.checkReceiver(&receiver); err != nil {
		return err
	}
	key := getAssetKey(kindAssetSupply, call.asset)
	supply := x.getValue(key)
	if _, isOverflow := supply.AddOverflow(&supply, &amount); isOverflow {
		return fmt.Errorf("%w: the amount %s would raise the supply above 2^256-1", ErrLimit, amount.Dec())
	}
	x.setRecord(key, supply, 0)
	x.addTransfer(&common.Address{}, &receiver, call.asset, &amount, nil)
	return nil
}

func (x *Executor) callBurn(call invocation) error {
	amount := call.getInteger(0)
	if err := x.checkIssuer(call.asset); err != nil {
		return err
	}
	if err := x.moveFunds(&x.result.Sender, &common.Address{}, call.asset, &amount, nil); err != nil {
		return err
	}
	key := getAssetKey(kindAssetSupply, call.asset)
	supply := x.getValue(key)
	x.setRecord(key, *supply.Sub(&supply, &amount), 0)
	return nil
}
