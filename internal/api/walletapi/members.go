package walletapi

import (
	"encoding/json"

	"github.com/tidwall/gjson"

	"github.com/zamora-pay/zanzibar/internal/api/jsonrpc"
)

// decodeTransaction passes each member of transaction to decodeMember, which ignores those that it does not know.
// It takes a third of the time of json.Unmarshal, on the path of every stock wallet. The caller must have refused
// repeated names, and those in another case.
func decodeTransaction(transaction gjson.Result, decodeMember func(name, encoded string) error) (err error) {
	transaction.ForEach(func(name, value gjson.Result) bool {
		if memberError := decodeMember(name.Str, value.Raw); memberError != nil {
			err = jsonrpc.Errorf(jsonrpc.CodeInvalidParams,
				"invalid argument transaction: %s: %v", name.Str, memberError)
		}
		return err == nil
	})
	return err
}

// decodeOptional leaves target unchanged for null.
func decodeOptional[Value any, Pointer interface {
	*Value
	json.Unmarshaler
}](target *Pointer, encoded string) error {
	if encoded == "null" {
		return nil
	}
	*target = new(Value)
	return (*target).UnmarshalJSON([]byte(encoded))
}

func (c *callArguments) decodeMember(name, encoded string) error {
	switch name {
	case "from":
		return decodeOptional(&c.From, encoded)
	case "to":
		return decodeOptional(&c.To, encoded)
	case "value":
		return decodeOptional(&c.Value, encoded)
	case "gasPrice":
		return decodeOptional(&c.GasPrice, encoded)
	case "maxFeePerGas":
		return decodeOptional(&c.MaxFeePerGas, encoded)
	case "maxPriorityFeePerGas":
		return decodeOptional(&c.MaxPriorityFeePerGas, encoded)
	case "input":
		return c.Input.UnmarshalJSON([]byte(encoded))
	case "data":
		return c.Data.UnmarshalJSON([]byte(encoded))
	case "accessList":
		return json.Unmarshal([]byte(encoded), &c.AccessList)
	case "authorizationList":
		return c.AuthorizationList.UnmarshalJSON([]byte(encoded))
	case "blobVersionedHashes":
		return c.BlobVersionedHashes.UnmarshalJSON([]byte(encoded))
	}
	return nil
}

func (f *fillArguments) decodeMember(name, encoded string) error {
	switch name {
	case "nonce":
		return decodeOptional(&f.Nonce, encoded)
	case "gas":
		return decodeOptional(&f.Gas, encoded)
	case "type":
		return decodeOptional(&f.Type, encoded)
	case "chainId":
		return decodeOptional(&f.ChainID, encoded)
	}
	return nil
}
