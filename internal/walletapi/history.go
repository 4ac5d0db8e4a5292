package walletapi

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"strconv"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/tidwall/gjson"

	"github.com/zamora-pay/zanzibar/internal/chain"
	"github.com/zamora-pay/zanzibar/internal/chainview"
	"github.com/zamora-pay/zanzibar/internal/jsonrpc"
)

const (
	maxVoidRangeBlocks = 10_000
	defaultPageSize    = 100
	maxPageSize        = 1000
	// A page cursor is the slot to continue at: block (8 bytes), index (4 bytes).
	pageCursorBytes = 12
)

func parseVoidRange(call *jsonrpc.Call, view *chainview.View) (fromBlock, toBlock uint64, isFinal bool, err error) {
	var from, to gjson.Result
	if err = call.ParseParams(2, &from, &to); err != nil {
		return 0, 0, false, err
	}
	if fromBlock, err = parseHeight("fromBlock", from, view.Sealed().Block, view.Final.Block); err != nil {
		return 0, 0, false, err
	}
	if toBlock, err = parseHeight("toBlock", to, max(fromBlock, view.Sealed().Block), max(fromBlock, view.Final.Block)); err != nil {
		return 0, 0, false, err
	}
	if toBlock < fromBlock || toBlock-fromBlock >= maxVoidRangeBlocks {
		return 0, 0, false, jsonrpc.Errorf(jsonrpc.CodeInvalidParams,
			"invalid block range %d to %d: expected 1 to %d blocks", fromBlock, toBlock, maxVoidRangeBlocks)
	}
	_, notNumber := parseQuantity("toBlock", to)
	return fromBlock, toBlock, notNumber == nil && toBlock <= view.Final.Block, nil
}

// getVoids shows provisional marks on both paths: a void must be visible with one producer left.
func (a *api) getVoids(call *jsonrpc.Call) ([]byte, error) {
	view := a.getHeldView()
	fromBlock, toBlock, isFinal, err := parseVoidRange(call, view)
	if err == nil && !isFinal {
		if view, err = a.backend.WaitForView(call.Context(), chainview.Consistency{Provisional: true, Barrier: true}); err == nil {
			fromBlock, toBlock, _, err = parseVoidRange(call, view)
		}
	}
	if err != nil {
		return nil, err
	}
	type voidJSON struct {
		BlockNumber hexutil.Uint64 `json:"blockNumber"`
		FirstIndex  hexutil.Uint64 `json:"firstIndex"`
		Final       bool           `json:"final"`
	}
	result := []voidJSON{}
	if toBlock = min(toBlock, view.Sealed().Block); fromBlock <= toBlock {
		voids, err := a.backend.GetVoids(call.Context(), view, fromBlock, toBlock)
		if err != nil {
			return nil, err
		}
		for _, void := range voids {
			result = append(result, voidJSON{hexutil.Uint64(void.Mark.Block), hexutil.Uint64(void.Mark.Index), void.Final})
		}
	}
	return json.Marshal(result)
}

func parsePageOptions(options gjson.Result) (start chain.Slot, pageSize int, err error) {
	if options.Type != gjson.Null && !options.IsObject() {
		return start, 0, newParamError("options", "an object with cursor, fromBlock or limit")
	}
	if cursor := options.Get("cursor"); cursor.Type != gjson.Null {
		var encoded [pageCursorBytes]byte
		if parseFixedData("cursor", cursor, encoded[:]) != nil {
			return start, 0, newParamError("cursor", "the cursor of an earlier page")
		}
		start = chain.Slot{Block: binary.BigEndian.Uint64(encoded[:]), Index: binary.BigEndian.Uint32(encoded[8:])}
	} else if fromBlock := options.Get("fromBlock"); fromBlock.Type != gjson.Null {
		if start.Block, err = parseQuantity("fromBlock", fromBlock); err != nil {
			return start, 0, err
		}
	}
	limit := options.Get("limit")
	if limit.Type == gjson.Null {
		return start, defaultPageSize, nil
	}
	size, err := parseQuantity("limit", limit)
	if err != nil || size == 0 || size > maxPageSize {
		return start, 0, newParamError("limit", fmt.Sprintf("1 to %d", maxPageSize))
	}
	return start, int(size), nil
}

func (a *api) listPayments(call *jsonrpc.Call) ([]byte, error) {
	var addressValue, options gjson.Result
	if err := call.ParseParams(1, &addressValue, &options); err != nil {
		return nil, err
	}
	address, err := parseAddress(addressValue)
	if err != nil {
		return nil, err
	}
	next, pageSize, err := parsePageOptions(options)
	if err != nil {
		return nil, err
	}
	// The last page says that no later payment is final, which needs a barrier.
	_, barrierError := a.waitForBarrier(call)
	records, err := a.backend.ListPayments(newRequest(call), address, next, pageSize+1)
	if err != nil {
		return nil, err
	}
	hasMore := len(records) > pageSize
	if !hasMore && barrierError != nil {
		return nil, barrierError
	}
	buffer := []byte(`{"payments":[`)
	for _, record := range records[:min(len(records), pageSize)] {
		buffer = appendListedPayment(appendSeparator(buffer), &record)
		next = chain.Slot{Block: record.Slot.Block, Index: record.Slot.Index + 1}
	}
	buffer = appendData(buffer, `],"cursor":`, binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(nil, next.Block), next.Index))
	return append(strconv.AppendBool(append(buffer, `,"hasMore":`...), hasMore), '}'), nil
}

// appendListedPayment uses the fields of a payment event of the reader API.
func appendListedPayment(buffer []byte, record *chainview.PaymentRecord) []byte {
	payment := record.Payment
	buffer = appendData(buffer, `{"hash":`, payment.Hash[:])
	buffer = appendData(buffer, `,"from":`, payment.Sender[:])
	buffer = appendData(buffer, `,"to":`, payment.To[:])
	buffer = appendBigQuantity(buffer, `,"value":`, payment.Value.ToBig())
	buffer = appendQuantity(buffer, `,"status":"final","blockNumber":`, record.Slot.Block)
	buffer = appendQuantity(buffer, `,"transactionIndex":`, uint64(record.Slot.Index))
	buffer = appendData(buffer, `,"blockHash":`, record.BlockHash[:])
	return append(appendQuantity(buffer, `,"blockTimestamp":`, record.BlockTime), '}')
}
