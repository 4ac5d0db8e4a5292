package walletapi

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/tidwall/gjson"

	"github.com/zamora-pay/zanzibar/internal/api/jsonrpc"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
)

const (
	defaultPageSize = 100
	maxPageSize     = 1000
	// A page cursor is a slot: block (8 bytes), index (4 bytes). In ascending order the next page starts at it.
	// In descending order descendingCursorSuffix follows, and the next page ends before it.
	// In ascending order an anchor follows once the slot's block is final: a prefix of the hash of the slot's block.
	pageCursorBytes        = 12
	pageAnchorBytes        = 12
	descendingCursorSuffix = 1

	orderAscending  = "asc"
	orderDescending = "desc"
)

// listingQuery asks for one page of the payments of address in the slots from start up to, and excluding, end.
type listingQuery struct {
	address      common.Address
	start, end   chain.Slot
	pageSize     int
	isDescending bool
	// startsAtTag is set if start is the newest final block, which differs from call to call. A cursor clears it.
	startsAtTag bool
	// anchor is that of the cursor, or empty. It is about anchorSlot.Block.
	anchor     []byte
	anchorSlot chain.Slot
}

// parseListingQuery resolves the tags of fromBlock and toBlock to finalHeight.
func parseListingQuery(call *jsonrpc.Call, finalHeight uint64) (*listingQuery, error) {
	var address, options gjson.Result
	if err := call.ParseParams(1, &address, &options); err != nil {
		return nil, err
	}
	if err := jsonrpc.ValidateOptions("options", options, "fromBlock", "toBlock", "order", "limit", "cursor"); err != nil {
		return nil, err
	}
	query := &listingQuery{end: chain.Slot{Block: math.MaxUint64}, pageSize: defaultPageSize}
	var err error
	// A mistyped address would list no payments.
	if query.address, err = chain.ParseAddress(address.Str); err != nil {
		return nil, jsonrpc.Errorf(jsonrpc.CodeInvalidParams, "invalid argument: %v", err)
	}
	if limit := options.Get("limit"); limit.Type != gjson.Null {
		size, err := parseQuantity("limit", limit)
		if err != nil || size == 0 || size > maxPageSize {
			return nil, newParamError("limit", fmt.Sprintf("1 to %d", maxPageSize))
		}
		query.pageSize = int(size)
	}
	if err := query.parseRange(options.Get("fromBlock"), options.Get("toBlock"), finalHeight); err != nil {
		return nil, err
	}
	return query, query.parseCursor(options.Get("cursor"), options.Get("order"))
}

func (q *listingQuery) parseRange(from, to gjson.Result, finalHeight uint64) (err error) {
	if from.Type != gjson.Null {
		if q.start.Block, err = parseHeight("fromBlock", from, finalHeight, finalHeight); err != nil {
			return err
		}
		other, _ := parseHeight("fromBlock", from, finalHeight+1, finalHeight+1)
		q.startsAtTag = other != q.start.Block
	}
	// A tag sets no end, because a listing has final payments only.
	toBlock, err := parseHeight("toBlock", to, math.MaxUint64, math.MaxUint64)
	if err == nil && toBlock < q.start.Block && !q.startsAtTag {
		err = jsonrpc.Errorf(jsonrpc.CodeInvalidParams, "invalid block range: fromBlock %d is after toBlock %d", q.start.Block, toBlock)
	}
	q.end.Block = min(toBlock, math.MaxUint64-1) + 1
	return err
}

// parseCursor narrows the range to what follows cursor. Without order, the order is that of cursor.
func (q *listingQuery) parseCursor(cursor, order gjson.Result) error {
	if order.Type != gjson.Null && order.Str != orderAscending && order.Str != orderDescending {
		return newParamError("order", `"asc" for oldest first or "desc" for newest first`)
	}
	if q.isDescending = order.Str == orderDescending; cursor.Type == gjson.Null {
		return nil
	}
	encoded, err := parseData("cursor", cursor)
	q.isDescending = len(encoded) == pageCursorBytes+1 && encoded[pageCursorBytes] == descendingCursorSuffix
	if err != nil || len(encoded) != pageCursorBytes && len(encoded) != pageCursorBytes+pageAnchorBytes && !q.isDescending {
		return newParamError("cursor", "the cursor of an earlier page")
	}
	if q.isDescending != (order.Str == orderDescending) && order.Type != gjson.Null {
		return newParamError("cursor", "the cursor of a page in the same order")
	}
	slot := chain.Slot{Block: binary.BigEndian.Uint64(encoded), Index: binary.BigEndian.Uint32(encoded[8:])}
	if q.startsAtTag {
		q.start, q.startsAtTag = chain.Slot{Block: slot.Block}, false
	}
	if q.isDescending {
		q.end = getEarlierSlot(q.end, slot)
	} else {
		q.start, q.anchorSlot, q.anchor = getLaterSlot(q.start, slot), slot, encoded[pageCursorBytes:]
	}
	return nil
}

// encodeCursor returns the cursor of the page that follows the payment last, or of the same page if last is nil.
func (q *listingQuery) encodeCursor(last *chainview.PaymentRecord) []byte {
	slot, suffix := q.start, []byte(nil)
	switch {
	case q.isDescending && last != nil:
		slot, suffix = last.Slot, []byte{descendingCursorSuffix}
	case q.isDescending:
		slot, suffix = q.end, []byte{descendingCursorSuffix}
	case last != nil:
		slot, suffix = chain.Slot{Block: last.Slot.Block, Index: last.Slot.Index + 1}, last.BlockHash[:pageAnchorBytes]
	case slot == q.anchorSlot:
		suffix = q.anchor
	}
	return append(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(nil, slot.Block), slot.Index), suffix...)
}

func getEarlierSlot(a, b chain.Slot) chain.Slot {
	return slices.MinFunc([]chain.Slot{a, b}, chain.Slot.Compare)
}

func getLaterSlot(a, b chain.Slot) chain.Slot {
	return slices.MaxFunc([]chain.Slot{a, b}, chain.Slot.Compare)
}
