package walletapi

import (
	"encoding/json"
	"errors"
	"slices"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/tidwall/gjson"

	"github.com/zamora-pay/zanzibar/internal/api/jsonrpc"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
)

const (
	maxVoidRangeBlocks = 10_000
	// At most maxLongVoidReadCount calls hold the marks of more than maxShortVoidRangeBlocks blocks.
	maxShortVoidRangeBlocks = 256
	maxLongVoidReadCount    = 16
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

// waitForVoids outlasts a brief outage, because the faults that cause a void also leave a node without a leader for a moment.
func (a *api) waitForVoids(call *jsonrpc.Call) (*chainview.View, error) {
	for {
		view, err := a.backend.WaitForView(newRequest(call), chainview.Consistency{Provisional: true, Barrier: true, AllowsLateBarrier: true})
		if !errors.Is(err, chainview.ErrUnavailable) || !a.waitDuringBriefOutage(call) {
			return view, err
		}
	}
}

// getVoids shows provisional marks on both paths: a void must be visible with one producer left.
func (a *api) getVoids(call *jsonrpc.Call) ([]byte, error) {
	view := a.getHeldView()
	fromBlock, toBlock, isFinal, err := parseVoidRange(call, view)
	if err == nil && !isFinal {
		if view, err = a.waitForVoids(call); err == nil {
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
	var voids []chainview.Void
	if lastSealed := min(toBlock, view.Sealed().Block); fromBlock <= lastSealed {
		if lastSealed-fromBlock >= maxShortVoidRangeBlocks {
			release, err := waitForTurn(call.Context(), a.longVoidReads, call)
			if err != nil {
				return nil, err
			}
			defer release()
		}
		if voids, err = a.backend.GetVoids(call.Context(), view, fromBlock, lastSealed); err != nil {
			return nil, err
		}
	}
	if err := call.AcquireComputeSlot(); err != nil {
		return nil, err
	}
	voids = append(listImpliedVoids(view, fromBlock, toBlock), voids...)
	slices.SortFunc(voids, func(first, second chainview.Void) int { return first.Mark.Compare(second.Mark) })
	result := []voidJSON{}
	for _, void := range voids {
		result = append(result, voidJSON{hexutil.Uint64(void.Mark.Block), hexutil.Uint64(void.Mark.Index), void.Final})
	}
	return json.Marshal(result)
}

// listImpliedVoids returns the provisional marks that no header holds, but that follow from a solo chain at the head of view.
func listImpliedVoids(view *chainview.View, fromBlock, toBlock uint64) (voids []chainview.Void) {
	sealed := view.Sealed()
	if sealed == view.Final || !view.Head().Solo {
		return nil
	}
	// The producer may be many blocks behind a preconfirmation, and will mark each later block from its start.
	if fromBlock > sealed.Block {
		return []chainview.Void{{Mark: chain.VoidMark{Block: fromBlock}}}
	}
	// A leader that was cut off sealed this block without a mark, and the other two may have replaced its uncommitted payments.
	for _, entry := range view.Tail[:view.SealedLength] {
		if entry.Kind != chain.KindSeal || entry.Block < fromBlock || entry.Block > toBlock {
			continue
		}
		if _, isMarked := chain.GetVoidMark(entry.Seal().Header); !isMarked {
			mark := chain.VoidMark{Block: entry.Block}
			if view.PreconfirmedLength > 0 && entry.Block == view.Final.Block+1 {
				mark.Index = view.Tail[view.PreconfirmedLength-1].Count
			}
			voids = append(voids, chainview.Void{Mark: mark})
		}
	}
	return voids
}
