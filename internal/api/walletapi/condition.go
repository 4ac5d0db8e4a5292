package walletapi

import (
	"encoding/json"
	"fmt"

	"github.com/ethereum/go-ethereum/common"
	"github.com/tidwall/gjson"

	"github.com/zamora-pay/zanzibar/internal/api/jsonrpc"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
)

// checkBlockCondition refuses a read unless the block that condition names is final on this node.
func (a *api) checkBlockCondition(call *jsonrpc.Call, condition gjson.Result) error {
	// A whole header is a valid condition, so other keys are permitted. A misspelled key shows as a missing one.
	if err := jsonrpc.ValidateKeyCase(chainview.BlockConditionKey, condition, "number", "timestamp", "hash"); err != nil {
		return err
	}
	var expected chainview.BlockCondition
	if json.Unmarshal([]byte(condition.Raw), &expected) != nil || expected.Hash == (common.Hash{}) ||
		!condition.Get("number").Exists() || !condition.Get("timestamp").Exists() {
		return newParamError(chainview.BlockConditionKey, "an object with the number, timestamp and hash of a block")
	}
	isFinal, err := a.isFinalBlock(call, expected)
	if err == nil && !isFinal {
		err = fmt.Errorf("%w: block %d with hash %s is not final on this node", chainview.ErrUnavailable, expected.Number, expected.Hash)
	}
	return convertReadError(err)
}

func (a *api) isFinalBlock(call *jsonrpc.Call, expected chainview.BlockCondition) (bool, error) {
	reference, err := a.resolveBlock(call, blockSelector{kind: selectNumber, number: uint64(expected.Number)})
	if reference == nil || reference.status != chainview.StatusFinal {
		return false, err
	}
	entry, err := a.loadReferencedSeal(newRequest(call), reference)
	if chainview.IsPrunedInReach(err) {
		// A chain from before a restore may be higher, but it is older.
		return reference.view.Final.Seal().Header.Time >= uint64(expected.Timestamp), nil
	}
	return err == nil && entry.Seal().BlockHash == expected.Hash, err
}
