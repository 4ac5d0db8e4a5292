package walletapi

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/zamora-pay/zanzibar/internal/api/jsonrpc"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/effects"
)

func (a *api) listPayments(call *jsonrpc.Call) ([]byte, error) {
	view := a.getHeldView()
	finalHeight := view.Final.Block
	query, err := parseListingQuery(call, finalHeight)
	if err != nil {
		return nil, err
	}
	if err := call.Authorize(query.address); err != nil {
		return nil, err
	}
	if err := a.checkPageAnchor(call, query); err != nil {
		return nil, err
	}
	// A page that reaches the head says that no later payment is final, which needs a quorum's barrier on both paths.
	var barrierError error
	if query.end.Compare(chain.Slot{Block: finalHeight + 1}) > 0 {
		_, barrierError = a.backend.WaitForView(newRequest(call), chainview.Consistency{Barrier: true})
	}
	if query.isDescending && barrierError != nil {
		return nil, barrierError
	}
	release, err := waitForTurn(call.Context(), a.listings, call)
	if err != nil {
		return nil, err
	}
	defer release()
	page := &listingPage{api: a, query: query, buffer: []byte(`{"payments":[`)}
	if query.isDescending {
		query.end = getEarlierSlot(query.end, chain.Slot{Block: a.getHeldView().Final.Block + 1})
		if query.startsAtTag {
			// The range is one block, so that a cursor in it also says where the range starts.
			query.start.Block = max(query.start.Block, query.end.Block-1)
		}
		err = page.readPayments(newRequest(call))
	} else if err = page.readPayments(newRequest(call)); err == nil && !page.hasMore {
		err = barrierError
	}
	if err != nil {
		return nil, err
	}
	if page.last == nil && !query.isDescending {
		a.anchorEmptyPage(newRequest(call), view, query)
	}
	return page.finish(), nil
}

// anchorEmptyPage ties the cursor of a page without payments to its first block, if that is final in view.
func (a *api) anchorEmptyPage(ctx context.Context, view *chainview.View, query *listingQuery) {
	isAnchored := query.start == query.anchorSlot && len(query.anchor) > 0
	if isAnchored || query.start.Index > 0 || query.start.Block == 0 || query.start.Block > view.Final.Block {
		return
	}
	// view holds the block of a tag. An older one may be pruned or out of reach, and the next page tries again.
	if seal, err := a.loadSeal(ctx, view, query.start.Block); err == nil {
		query.anchorSlot, query.anchor = query.start, seal.Seal().BlockHash[:pageAnchorBytes]
	}
}

// checkPageAnchor refuses a cursor whose block a restore has replaced.
func (a *api) checkPageAnchor(call *jsonrpc.Call, query *listingQuery) (err error) {
	// A cursor of version 1 has no anchor, and an index only if it follows a payment.
	if query.anchorSlot.Index == 0 && len(query.anchor) == 0 {
		return nil
	}
	view, number := a.getHeldView(), query.anchorSlot.Block
	if number > view.Final.Block {
		if view, err = a.backend.WaitForView(newRequest(call), chainview.Consistency{Barrier: true}); err != nil {
			return err
		}
	}
	if number > view.Final.Block {
		if err := view.CheckReportedBlock(number); err != nil {
			return jsonrpc.Errorf(jsonrpc.CodeNotFound, "%v", err)
		}
		return fmt.Errorf("%w: the cursor's block %d is not final on this node yet", chainview.ErrUnavailable, number)
	}
	isOnChain, err := a.isPageAnchorOnChain(newRequest(call), view, query)
	switch {
	case chainview.IsPrunedInReach(err):
		// An address may have had no payment for longer than the retention.
		return nil
	case err == nil && !isOnChain:
		return jsonrpc.Errorf(jsonrpc.CodeNotFound, "%v", chainview.NewReplacedBlockError(number))
	default:
		return err
	}
}

// isPageAnchorOnChain fails with chainview.ErrPruned if the pruned index has the anchor, or lacks its height.
func (a *api) isPageAnchorOnChain(ctx context.Context, view *chainview.View, query *listingQuery) (bool, error) {
	if len(query.anchor) == 0 {
		// A cursor of version 1 says only that the address has a payment in the slot before it.
		last := chain.Slot{Block: query.anchorSlot.Block, Index: query.anchorSlot.Index - 1}
		records, err := a.listRange(ctx, query, last, query.anchorSlot, 1)
		return len(records) > 0, err
	}
	seal, err := a.loadSeal(ctx, view, query.anchorSlot.Block)
	if chainview.IsPrunedInReach(err) {
		// The pruned index keeps a shorter prefix of each block's hash than the anchor does.
		_, isFound, err := a.backend.FindFinalBlock(ctx, common.Hash(common.RightPadBytes(query.anchor, common.HashLength)))
		return isFound, err
	}
	return err == nil && bytes.HasPrefix(seal.Seal().BlockHash[:], query.anchor), err
}

// listRange returns the first payments of the query's address from start up to, and excluding, end.
func (a *api) listRange(ctx context.Context, query *listingQuery, start, end chain.Slot, limit int) ([]chainview.PaymentRecord, error) {
	if start.Compare(end) >= 0 {
		return nil, nil
	}
	records, err := a.backend.ListPayments(ctx, query.address, start, limit)
	return slices.DeleteFunc(records, func(record chainview.PaymentRecord) bool { return record.Slot.Compare(end) >= 0 }), err
}

// appendListedPayment starts with the fields of a payment event of the reader API.
func appendListedPayment(
	buffer []byte, address common.Address, record *chainview.PaymentRecord, baseFee uint64,
) []byte {
	payment := record.Payment
	fee := uint256.NewInt(payment.GasUsed)
	buffer = appendData(buffer, `{"hash":`, payment.Hash[:])
	buffer = appendData(buffer, `,"from":`, payment.Sender[:])
	buffer = appendListedTransfers(buffer, address, payment)
	buffer = appendQuantity(buffer, `,"status":"final","blockNumber":`, record.Slot.Block)
	buffer = appendQuantity(buffer, `,"transactionIndex":`, uint64(record.Slot.Index))
	buffer = appendData(buffer, `,"blockHash":`, record.BlockHash[:])
	buffer = appendQuantity(buffer, `,"blockTimestamp":`, record.BlockTime)
	buffer = appendWideQuantity(buffer, `,"fee":`, fee.Mul(fee, uint256.NewInt(baseFee)))
	return append(buffer, '}')
}

// appendListedTransfers appends the array of the transfers that address may see, unless the payment is a plain transfer,
// and the fields of a plain transfer if it is like one.
func appendListedTransfers(buffer []byte, address common.Address, payment *chain.Payment) []byte {
	plain := &effects.Transfer{To: payment.To, Value: payment.Value, Memo: payment.Memo}
	if explicit := payment.Effects; explicit != nil {
		isOwn := func(party common.Address) bool { return party == address }
		buffer = appendData(buffer, `,"feePayer":`, explicit.FeePayer[:])
		buffer = explicit.AppendTransfersJSON(append(buffer, `,"transfers":`...), payment.Raw, isOwn)
		plain = explicit.FindPlainTransfer(isOwn)
	}
	if plain == nil {
		return buffer
	}
	buffer = appendData(buffer, `,"to":`, plain.To[:])
	buffer = appendWideQuantity(buffer, `,"value":`, &plain.Value)
	return appendData(buffer, `,"memo":`, plain.Memo.GetBytes(payment.Raw))
}
