package walletapi

import (
	"context"
	"math"
	"math/big"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/tidwall/gjson"

	"github.com/zamora-pay/zanzibar/internal/api/jsonrpc"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
)

// sharedLoadTimeout bounds the loading of a block on behalf of several calls.
const sharedLoadTimeout = 10 * time.Second

// getBlockNumber is served by every node that takes payments, because stock clients call it beside each send and each wait.
func (a *api) getBlockNumber(call *jsonrpc.Call) ([]byte, error) {
	if reference := a.findLatestOwnBlock(call); reference != nil {
		return appendQuantity(nil, "", reference.number), nil
	}
	view, err := a.backend.WaitForView(newRequest(call), chainview.Consistency{Provisional: call.IsProvisional(), AllowsNoQuorum: true})
	if err != nil {
		return nil, err
	}
	return appendQuantity(nil, "", getLatestSeal(view, call.IsProvisional()).Block), nil
}

func (a *api) getBlock(call *jsonrpc.Call) ([]byte, error) {
	var isFull gjson.Result
	selector, err := parseBlockParams(call, &isFull)
	switch {
	case err != nil:
		return nil, err
	case !isFull.IsBool() && isFull.Type != gjson.Null:
		return nil, newParamError("fullTransactions", "true or false")
	case !call.ListsTransactions():
		return a.getWalletBlock(call, selector)
	case isFull.Type == gjson.True:
		return a.getEncodedBlock(call, selector, encodingTransactions)
	}
	return a.getEncodedBlock(call, selector, encodingHashes)
}

func (a *api) getBlockReceipts(call *jsonrpc.Call) ([]byte, error) {
	return a.getSealedBlock(call, encodingReceipts)
}

func (a *api) getRawBlock(call *jsonrpc.Call) ([]byte, error) {
	return a.getSealedBlock(call, encodingRaw)
}

// getSealedBlock serves an encoding that the pending block does not have.
func (a *api) getSealedBlock(call *jsonrpc.Call, encoding *blockEncoding) ([]byte, error) {
	selector, err := parseBlockParams(call)
	if err != nil || selector.kind == selectPending {
		return nil, err
	}
	return a.getEncodedBlock(call, selector, encoding)
}

func (a *api) getEncodedBlock(call *jsonrpc.Call, selector blockSelector, encoding *blockEncoding) ([]byte, error) {
	reference, err := a.resolveNewestBlock(call, selector)
	if reference == nil {
		return nil, err
	}
	if encoding == encodingReceipts && reference.status == chainview.StatusProvisional {
		if err := a.waitUntilStored(call, reference); err != nil {
			return nil, err
		}
	}
	load := &blockLoad{api: a, call: call}
	defer load.finish()
	return a.blocks.getEncoded(reference, encoding, func() (*blockContents, error) {
		ctx, cancel := context.WithTimeout(context.Background(), sharedLoadTimeout)
		defer cancel()
		return a.loadBlock(ctx, load, reference)
	})
}

func (a *api) getBlockTransactionCount(call *jsonrpc.Call) ([]byte, error) {
	reference, err := a.resolveBlockParams(call)
	if reference == nil {
		return nil, err
	}
	if reference.status == chainview.StatusAccepted {
		return appendQuantity(nil, "", uint64(a.buildPendingBlock(reference).getPaymentCount())), nil
	}
	seal, err := a.loadReferencedSeal(call.Context(), reference)
	if err != nil {
		return nil, err
	}
	return appendQuantity(nil, "", uint64(seal.Count)), nil
}

func (a *api) getUncleCount(call *jsonrpc.Call) ([]byte, error) {
	if reference, err := a.resolveBlockParams(call); reference == nil {
		return nil, err
	}
	return appendQuantity(nil, "", 0), nil
}

func (a *api) resolveBlockParams(call *jsonrpc.Call) (*blockReference, error) {
	selector, err := parseBlockParams(call)
	if err != nil {
		return nil, err
	}
	return a.resolveBlock(call, selector)
}

func (a *api) getTransactionByIndex(call *jsonrpc.Call) ([]byte, error) {
	var indexValue gjson.Result
	selector, err := parseBlockParams(call, &indexValue)
	if err != nil {
		return nil, err
	}
	index, err := parseQuantity("index", indexValue)
	if err != nil {
		return nil, err
	}
	reference, err := a.resolveBlock(call, selector)
	if reference == nil {
		return nil, err
	}
	record, err := a.loadPaymentAt(call, reference, uint32(min(index, math.MaxUint32)))
	if record.Payment == nil {
		return nil, err
	}
	if err := authorizePayment(call, record.Payment); err != nil {
		return nil, err
	}
	if err := a.acquireSlotForPayment(call, &record); err != nil {
		return nil, err
	}
	baseFee, err := a.getBaseFee(&record)
	if err != nil {
		return nil, err
	}
	return appendVisibleTransaction(nil, &record, baseFee, newVisibility(call.Grant(), record.Payment), selectedByBlock)
}

// loadPaymentAt returns a record without a payment if index is beyond the block. Of a block outside the view, it reads only that payment.
func (a *api) loadPaymentAt(call *jsonrpc.Call, reference *blockReference, index uint32) (chainview.PaymentRecord, error) {
	slot, view := chain.Slot{Block: reference.number, Index: index}, reference.view
	if slot.Block <= view.Final.Block && view.GetFinalBlock(slot.Block) == nil {
		if seal, err := a.loadSeal(call.Context(), view, slot.Block); err != nil || index >= seal.Count {
			return chainview.PaymentRecord{}, err
		}
		return a.backend.GetFinalPayment(newRequest(call), slot)
	}
	load := &blockLoad{api: a, call: call}
	defer load.finish()
	block, err := a.loadBlock(call.Context(), load, reference)
	if err != nil {
		return chainview.PaymentRecord{}, err
	}
	return block.buildRecord(index, chain.FindPayment(block.entries, slot)), nil
}

// loadSeal returns the seal of a block that view proves to exist.
func (a *api) loadSeal(ctx context.Context, view *chainview.View, number uint64) (*chain.Entry, error) {
	if seal := getHeldSeal(view, number); seal != nil {
		return seal, nil
	}
	return a.backend.GetFinalSeal(ctx, number)
}

func (a *api) loadReferencedSeal(ctx context.Context, reference *blockReference) (*chain.Entry, error) {
	if reference.published != nil {
		return reference.published.SealEntry(), nil
	}
	return a.loadSeal(ctx, reference.view, reference.number)
}

func (a *api) loadBlock(ctx context.Context, load *blockLoad, reference *blockReference) (*blockContents, error) {
	if reference.status == chainview.StatusAccepted {
		return a.buildPendingBlock(reference), nil
	}
	if reference.published != nil {
		return buildSealedBlock(reference.published.Entries, reference.status), nil
	}
	entries, err := load.getEntries(ctx, reference.view, reference.number)
	if err != nil {
		return nil, err
	}
	return buildSealedBlock(entries, reference.status), nil
}

func buildSealedBlock(entries []*chain.Entry, status chainview.Status) *blockContents {
	seal := entries[len(entries)-1].Seal()
	return &blockContents{header: seal.Header, status: status, hash: seal.BlockHash, entries: entries}
}

// buildPendingBlock returns the open block. The roots that its seal will hold are not known yet, and are zero.
func (a *api) buildPendingBlock(reference *blockReference) *blockContents {
	parent := reference.view.Sealed().Seal()
	header := types.CopyHeader(parent.Header)
	header.ParentHash, header.Extra, header.MixDigest, header.GasUsed = parent.BlockHash, nil, common.Hash{}, 0
	header.Number.SetUint64(reference.number)
	header.Bloom = types.Bloom{}
	schedule := reference.view.GetSchedule(a.genesis)
	header.BaseFee, header.Coinbase = new(big.Int).SetUint64(schedule.GetBaseFee(reference.number)), schedule.GetFeeAccount(reference.number)
	header.Time = max(header.Time, uint64(time.Now().Unix()))
	header.Root, header.TxHash, header.ReceiptHash = common.Hash{}, types.EmptyTxsHash, types.EmptyReceiptsHash
	block := &blockContents{header: header, status: chainview.StatusAccepted, entries: reference.view.GetEntries(reference.number)}
	if block.getPaymentCount() > 0 {
		header.TxHash, header.ReceiptHash, header.GasUsed = common.Hash{}, common.Hash{}, reference.view.Head().GasUsed
	}
	return block
}
