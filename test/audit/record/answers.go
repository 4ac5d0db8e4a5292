package record

import (
	"strconv"

	"github.com/ethereum/go-ethereum/common"
	"github.com/tidwall/gjson"
)

// ParseQuantity returns the hex quantity at path, or 0 if it is absent or malformed.
func ParseQuantity(object gjson.Result, path string) uint64 {
	quantity, _ := strconv.ParseUint(object.Get(path).Str, 0, 64)
	return quantity
}

// ParsePosition returns the blockNumber of object, and the index in the field indexName.
func ParsePosition(object gjson.Result, indexName string) Position {
	return Position{Block: uint32(ParseQuantity(object, "blockNumber")), Index: uint32(ParseQuantity(object, indexName))}
}

// ParseHash returns the hash at path, or zero if it is absent.
func ParseHash(object gjson.Result, path string) common.Hash {
	return common.HexToHash(object.Get(path).Str)
}
