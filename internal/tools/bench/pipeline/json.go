package pipeline

import (
	"bytes"
	"strconv"

	"github.com/valyala/fastjson"
)

// ParseJSON returns the value in message, or nil if message is malformed. The value is valid until parser is used again.
func ParseJSON(parser *fastjson.Parser, message []byte) *fastjson.Value {
	value, _ := parser.ParseBytes(message)
	return value
}

// GetText returns the string at the path keys in value, or "" if there is none. It allocates nothing if the result is
// only compared.
func GetText(value *fastjson.Value, keys ...string) string {
	return string(value.GetStringBytes(keys...))
}

// IsNull reports whether value exists and is null.
func IsNull(value *fastjson.Value) bool { return value != nil && value.Type() == fastjson.TypeNull }

// GetQuantity returns the hexadecimal quantity in value, and whether it is one.
func GetQuantity(value *fastjson.Value) (uint64, bool) {
	digits, hasPrefix := bytes.CutPrefix(value.GetStringBytes(), []byte("0x"))
	if !hasPrefix {
		return 0, false
	}
	quantity, err := strconv.ParseUint(string(digits), 16, 64)
	return quantity, err == nil
}
