package walletapi

import (
	"context"
	"encoding/json"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/tidwall/gjson"

	"github.com/zamora-pay/zanzibar/internal/chain"
	"github.com/zamora-pay/zanzibar/internal/jsonrpc"
)

const (
	maxFeeHistoryBlocks = 1024
	maxPercentiles      = 100
	// maxFeeHistoryLookups and feeHistoryTimeout bound the reads of seals that the view does not hold.
	maxFeeHistoryLookups = 32
	feeHistoryTimeout    = 200 * time.Millisecond
)

// estimateGas returns the exact gas of a transfer. It reads no state, so it does not check the balance.
func (a *api) estimateGas(call *jsonrpc.Call) ([]byte, error) {
	var transaction, block, stateOverrides, blockOverrides gjson.Result
	if err := call.ParseParams(1, &transaction, &block, &stateOverrides, &blockOverrides); err != nil {
		return nil, err
	}
	if !transaction.IsObject() {
		return nil, newParamError("transaction", "an object")
	}
	// The JSON of an access list takes less than three times its RLP, and both input and data may be given.
	if maxBytes := 8 * chain.MaxPaymentBytes; len(transaction.Raw) > maxBytes {
		return nil, jsonrpc.Errorf(jsonrpc.CodeInvalidInput, "%v: transaction object of %d bytes, limit %d", chain.ErrOversizedData, len(transaction.Raw), maxBytes)
	}
	var arguments struct {
		To          *hexutil.Bytes
		Input, Data hexutil.Bytes
		AccessList  types.AccessList
	}
	if err := json.Unmarshal([]byte(transaction.Raw), &arguments); err != nil {
		return nil, jsonrpc.Errorf(jsonrpc.CodeInvalidParams, "invalid argument transaction: %v", err)
	}
	if arguments.Input == nil {
		arguments.Input = arguments.Data
	}
	if arguments.To == nil && len(arguments.Input) > 0 {
		return nil, jsonrpc.Errorf(jsonrpc.CodeInvalidInput, "%v: the transaction has no recipient", chain.ErrContractCreation)
	}
	if len(arguments.Input) > chain.MaxPaymentBytes {
		return nil, jsonrpc.Errorf(jsonrpc.CodeInvalidInput, "%v: input of %d bytes, limit %d", chain.ErrOversizedData, len(arguments.Input), chain.MaxPaymentBytes)
	}
	return appendQuantity(nil, "", chain.ComputeGasUsed(arguments.Input, len(arguments.AccessList), arguments.AccessList.StorageKeys())), nil
}

func countPercentiles(percentiles gjson.Result) (int, error) {
	count, previous, isValid := 0, 0.0, percentiles.IsArray()
	if isValid {
		percentiles.ForEach(func(_, value gjson.Result) bool {
			count++
			isValid = value.Type == gjson.Number && value.Num >= previous && value.Num <= 100 && count <= maxPercentiles
			previous = value.Num
			return isValid
		})
	}
	if !isValid && percentiles.Type != gjson.Null {
		return 0, newParamError("rewardPercentiles", "at most 100 ascending numbers from 0 to 100")
	}
	return count, nil
}

// getFeeHistory needs no fresh view: it shortens the range to the blocks that it can get quickly.
func (a *api) getFeeHistory(call *jsonrpc.Call) ([]byte, error) {
	var countValue, newestValue, percentiles gjson.Result
	if err := call.ParseParams(2, &countValue, &newestValue, &percentiles); err != nil {
		return nil, err
	}
	blockCount, err := parseQuantity("blockCount", countValue)
	if err != nil {
		return nil, err
	}
	view := a.getHeldView()
	latest := getLatestSeal(view, call.IsProvisional()).Block
	newest, err := parseHeight("newestBlock", newestValue, latest, view.Final.Block)
	if err != nil {
		return nil, err
	}
	percentileCount, err := countPercentiles(percentiles)
	if err != nil {
		return nil, err
	}
	newest = min(newest, latest)

	ctx, cancel := context.WithTimeout(call.Context(), feeHistoryTimeout)
	defer cancel()
	ratios, lookupCount := []float64{}, 0
	for age := range min(blockCount, maxFeeHistoryBlocks, newest+1) {
		if getHeldSeal(view, newest-age) == nil {
			if lookupCount++; lookupCount > maxFeeHistoryLookups {
				break
			}
		}
		seal, err := a.loadSeal(ctx, view, newest-age)
		if err != nil {
			break
		}
		ratios = append(ratios, float64(seal.GasUsed)/float64(a.genesis.BlockGasLimit))
	}
	slices.Reverse(ratios)
	history := struct {
		OldestBlock   hexutil.Uint64     `json:"oldestBlock"`
		BaseFeePerGas []hexutil.Uint64   `json:"baseFeePerGas"`
		GasUsedRatio  []float64          `json:"gasUsedRatio"`
		Reward        [][]hexutil.Uint64 `json:"reward,omitempty"`
	}{
		OldestBlock:   hexutil.Uint64(newest + 1 - uint64(len(ratios))),
		BaseFeePerGas: slices.Repeat([]hexutil.Uint64{hexutil.Uint64(a.genesis.BaseFee)}, len(ratios)+1),
		GasUsedRatio:  ratios,
	}
	if percentileCount > 0 {
		history.Reward = slices.Repeat([][]hexutil.Uint64{make([]hexutil.Uint64, percentileCount)}, len(ratios))
	}
	return json.Marshal(history)
}
