package walletapi

import (
	"strconv"
	"strings"
	"unsafe"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/tidwall/gjson"

	"github.com/zamora-pay/zanzibar/internal/api/jsonrpc"
	"github.com/zamora-pay/zanzibar/internal/base/fasthex"
)

func newParamError(name, expected string) error {
	return jsonrpc.Errorf(jsonrpc.CodeInvalidParams, "invalid argument %s: expected %s", name, expected)
}

// cutHexPrefix returns the digits of a JSON string that starts with 0x.
func cutHexPrefix(value gjson.Result) (string, bool) {
	if value.Type != gjson.String || len(value.Str) < 2 || !strings.EqualFold(value.Str[:2], "0x") {
		return "", false
	}
	return value.Str[2:], true
}

func parseData(name string, value gjson.Result) ([]byte, error) {
	digits, hasPrefix := cutHexPrefix(value)
	data := make([]byte, len(digits)/2)
	if !hasPrefix || !decodeDigits(data, digits) {
		return nil, newParamError(name, "a hex string with the prefix 0x and an even number of digits")
	}
	return data, nil
}

// decodeDigits is fasthex.Decode without a copy of digits.
func decodeDigits(data []byte, digits string) bool {
	return fasthex.Decode(data, unsafe.Slice(unsafe.StringData(digits), len(digits)))
}

func parseFixedData(name string, value gjson.Result, target []byte) error {
	digits, hasPrefix := cutHexPrefix(value)
	if hasPrefix && decodeDigits(target, digits) {
		return nil
	}
	return newParamError(name, "a hex string of "+strconv.Itoa(len(target))+" bytes with the prefix 0x")
}

func parseAddress(value gjson.Result) (address common.Address, err error) {
	err = parseFixedData("address", value, address[:])
	return address, err
}

func parseHash(value gjson.Result) (hash common.Hash, err error) {
	err = parseFixedData("hash", value, hash[:])
	return hash, err
}

// parseHashParams parses the parameters of a method that takes one hash.
func parseHashParams(call *jsonrpc.Call) (common.Hash, error) {
	var hash gjson.Result
	if err := call.ParseParams(1, &hash); err != nil {
		return common.Hash{}, err
	}
	return parseHash(hash)
}

// parseQuantity accepts a hex quantity or a JSON integer.
func parseQuantity(name string, value gjson.Result) (uint64, error) {
	var quantity uint64
	var err error
	if value.Type == gjson.Number {
		quantity, err = strconv.ParseUint(value.Raw, 10, 64)
	} else {
		quantity, err = hexutil.DecodeUint64(value.Str)
	}
	if err != nil {
		return 0, newParamError(name, "a hex quantity of at most 64 bits, without leading zeros")
	}
	return quantity, nil
}

type selectorKind uint8

const (
	selectLatest selectorKind = iota
	selectFinalized
	selectPending
	selectNumber
	selectHash
)

// blockSelector names a block by a tag, a number or a hash. The zero value is the tag latest.
type blockSelector struct {
	kind   selectorKind
	number uint64
	hash   common.Hash
}

func (s blockSelector) isTag() bool { return s.kind < selectNumber }

// parseBlockSelector accepts a tag, a number, a hash or an EIP-1898 object. An absent value is latest.
func parseBlockSelector(value gjson.Result) (selector blockSelector, err error) {
	if value.IsObject() {
		// requireCanonical always holds: no method serves an abandoned block.
		if err := jsonrpc.ValidateOptions("block", value, "blockHash", "blockNumber", "requireCanonical"); err != nil {
			return selector, err
		}
		hash, number := value.Get("blockHash"), value.Get("blockNumber")
		if hash.Exists() == number.Exists() {
			return selector, newParamError("block", "either blockHash or blockNumber")
		}
		if value = number; hash.Exists() {
			selector.kind = selectHash
			selector.hash, err = parseHash(hash)
			return selector, err
		}
	}
	switch {
	case value.Type == gjson.Null || value.Str == "latest":
	case value.Str == "safe" || value.Str == "finalized":
		selector.kind = selectFinalized
	case value.Str == "pending":
		selector.kind = selectPending
	case value.Str == "earliest":
		selector.kind = selectNumber
	case len(value.Str) == len("0x")+2*common.HashLength:
		selector.kind = selectHash
		selector.hash, err = parseHash(value)
	default:
		selector.kind = selectNumber
		selector.number, err = parseQuantity("block", value)
	}
	if err != nil {
		return selector, newParamError("block", "a hex block number, a block hash, latest, safe, finalized, pending or earliest")
	}
	return selector, nil
}

// parseBlockParams parses the parameters of a method that takes a block and then the given others.
func parseBlockParams(call *jsonrpc.Call, others ...*gjson.Result) (blockSelector, error) {
	var block gjson.Result
	if err := call.ParseParams(1, append([]*gjson.Result{&block}, others...)...); err != nil {
		return blockSelector{}, err
	}
	selector, err := parseBlockSelector(block)
	if err == nil && selector.kind != selectHash && strings.Contains(call.Method(), "Hash") {
		_, err = parseHash(block)
	}
	return selector, err
}

// parseHeight parses a tag or a block number. latest and pending are latestHeight.
func parseHeight(name string, value gjson.Result, latestHeight, finalHeight uint64) (uint64, error) {
	selector, err := parseBlockSelector(value)
	switch {
	case err != nil || selector.kind == selectHash:
		return 0, newParamError(name, "a hex block number or a tag")
	case selector.kind == selectNumber:
		return selector.number, nil
	case selector.kind == selectFinalized:
		return finalHeight, nil
	}
	return latestHeight, nil
}
