package walletapi

import (
	"encoding/json"
	"slices"
	"strings"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/tidwall/gjson"

	"github.com/zamora-pay/zanzibar/internal/api/jsonrpc"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
)

const (
	maxFeeHistoryBlocks = 1024
	maxPercentiles      = 100
)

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

// getFeeHistory serves all retained blocks of the range, or fails. A node that is cut off from the producers
// answers from the blocks that it holds instead, because a stale view is no reason to refuse a fee call.
func (a *api) getFeeHistory(call *jsonrpc.Call) ([]byte, error) {
	var countValue, newestValue, percentiles gjson.Result
	if err := call.ParseParams(2, &countValue, &newestValue, &percentiles); err != nil {
		return nil, err
	}
	blockCount, err := parseQuantity("blockCount", countValue)
	if err != nil {
		return nil, err
	}
	_, staleError := a.backend.WaitForView(newRequest(call), chainview.Consistency{Provisional: true})
	if err := call.AcquireComputeSlot(); err != nil {
		return nil, err
	}
	view := a.getHeldView()
	if staleError != nil && view.Sealed().Block == 0 {
		// The node has not loaded the chain yet.
		return nil, staleError
	}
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
	blockCount = min(blockCount, maxFeeHistoryBlocks, newest+1)

	var gasUsed []uint64
	if staleError != nil {
		gasUsed = a.gasUsed.listHeld(view, newest, blockCount)
	}
	if len(gasUsed) == 0 {
		if gasUsed, err = a.gasUsed.listRetained(call, view, newest, blockCount); err != nil {
			return nil, err
		}
	}
	if err := call.AcquireComputeSlot(); err != nil {
		return nil, err
	}
	ratios := make([]float64, len(gasUsed))
	schedule, oldest := view.GetSchedule(a.genesis), newest+1-uint64(len(gasUsed))
	for index, gas := range gasUsed {
		ratios[index] = float64(gas) / float64(schedule.GetBlockGasLimit(oldest+uint64(index)))
	}
	history := struct {
		OldestBlock   hexutil.Uint64   `json:"oldestBlock"`
		BaseFeePerGas []hexutil.Uint64 `json:"baseFeePerGas"`
		GasUsedRatio  []float64        `json:"gasUsedRatio"`
	}{
		OldestBlock:  hexutil.Uint64(oldest),
		GasUsedRatio: ratios,
	}
	for block := uint64(history.OldestBlock); block <= newest+1; block++ {
		history.BaseFeePerGas = append(history.BaseFeePerGas, hexutil.Uint64(schedule.GetBaseFee(block)))
	}
	encoded, err := json.Marshal(history)
	if err != nil || percentileCount == 0 || len(ratios) == 0 {
		return encoded, err
	}
	// Every reward is 0. Reflection would take milliseconds for the 102,400 of the largest call.
	row := "[" + strings.Repeat(`"0x0",`, percentileCount-1) + `"0x0"]`
	encoded = slices.Grow(encoded[:len(encoded)-len("}")], len(`,"reward":[]}`)+len(ratios)*(len(row)+len(",")))
	encoded = append(append(encoded, `,"reward":[`...), row...)
	for range len(ratios) - 1 {
		encoded = append(append(encoded, ','), row...)
	}
	return append(encoded, "]}"...), nil
}
