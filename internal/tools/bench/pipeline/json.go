package pipeline

import (
	"strconv"
	"strings"
	"unsafe"

	"github.com/tidwall/gjson"
)

// ParseJSON returns the value in message, which does not exist if message is malformed.
// The value and its strings share the memory of message, so a caller copies what it keeps.
func ParseJSON(message []byte) gjson.Result {
	if !gjson.ValidBytes(message) {
		return gjson.Result{}
	}
	return gjson.Parse(unsafe.String(unsafe.SliceData(message), len(message)))
}

// GetStringBytes returns a read-only view of a string value. It is empty for any other type.
func GetStringBytes(value gjson.Result) []byte {
	return unsafe.Slice(unsafe.StringData(value.Str), len(value.Str))
}

// GetQuantity returns the hexadecimal quantity in value, and whether it is one.
func GetQuantity(value gjson.Result) (uint64, bool) {
	digits, hasPrefix := strings.CutPrefix(value.Str, "0x")
	if !hasPrefix {
		return 0, false
	}
	quantity, err := strconv.ParseUint(digits, 16, 64)
	return quantity, err == nil
}
