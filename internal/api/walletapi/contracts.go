package walletapi

import (
	"cmp"

	"github.com/ethereum/go-ethereum/common"
	"github.com/tidwall/gjson"

	"github.com/zamora-pay/zanzibar/internal/api/jsonrpc"
)

// The chain has no EVM, so these answers are the same for every address at every block.
var (
	emptyData    = []byte(`"0x"`)
	emptyList    = []byte("[]")
	emptyStorage = appendData(nil, "", common.Hash{}.Bytes())
)

func callContract(call *jsonrpc.Call) ([]byte, error) {
	_, err := parseCallParams(call)
	return emptyData, err
}

func getCode(call *jsonrpc.Call) ([]byte, error) {
	var address, block gjson.Result
	if err := call.ParseParams(1, &address, &block); err != nil {
		return nil, err
	}
	return emptyData, checkAddressAndBlock(address, block)
}

func getStorageAt(call *jsonrpc.Call) ([]byte, error) {
	var address, key, block gjson.Result
	if err := call.ParseParams(2, &address, &key, &block); err != nil {
		return nil, err
	}
	return emptyStorage, checkAddressAndBlock(address, block)
}

func checkAddressAndBlock(address, block gjson.Result) error {
	if _, err := parseAddress(address); err != nil {
		return err
	}
	_, err := parseBlockSelector(block)
	return err
}

func getLogs(call *jsonrpc.Call) ([]byte, error) {
	var filter gjson.Result
	if err := call.ParseParams(1, &filter); err != nil {
		return nil, err
	}
	return emptyList, cmp.Or(validateLogFilter(filter), call.AuthorizeAll())
}

func validateLogFilter(filter gjson.Result) error {
	return jsonrpc.ValidateOptions("filter", filter, "address", "topics", "fromBlock", "toBlock", "blockHash")
}
