package walletapi

import (
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/params"

	"github.com/zamora-pay/zanzibar/internal/api/jsonrpc"
	"github.com/zamora-pay/zanzibar/internal/base/ctxtime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
)

// After each null receipt, viem downloads a recent block with its transactions, to look for a replacement. It reports
// the payment as failed if that response exceeds its limit. A caller that gets blocks without transactions is safe.
// Any other gets no null receipt for a held payment while a recent block is that large.
const (
	// maxHTTPResponseBytes is viem's default limit, and maxWebSocketMessageBytes that of its library in Node.js.
	maxHTTPResponseBytes     = 10 << 20
	maxWebSocketMessageBytes = 100 << 20
	// scannedBlockCount covers the age of the height that viem has polled and cached.
	scannedBlockCount = 16
	// minGasPerJSONByte is that of a zero byte of calldata, which takes two digits.
	minGasPerJSONByte = params.TxCostFloorPerToken / 2
	// maxSealWait exceeds the greatest gap between two seals. It scales with the interval.
	maxSealWait      = 2 * time.Second
	sealPollInterval = 25 * time.Millisecond
)

var errNotSealed = fmt.Errorf("%w: the payment is not final yet, and may execute: ask again, or wait for it at /wallet",
	chainview.ErrOutcomeUnknown)

// getWalletBlock returns a block with an empty list of transactions, and without the size, which depends on them.
// It reads only the seal.
func (a *api) getWalletBlock(call *jsonrpc.Call, selector blockSelector) ([]byte, error) {
	reference, err := a.resolveNewestBlock(call, selector)
	if reference == nil {
		return nil, err
	}
	buffer := make([]byte, 0, headerBytes)
	if reference.status == chainview.StatusAccepted {
		buffer = appendHeaderFields(buffer, a.buildPendingBlock(reference).header, nil)
	} else {
		entry, err := a.loadReferencedSeal(call.Context(), reference)
		if err != nil {
			return nil, err
		}
		buffer = appendHeaderFields(buffer, entry.Seal().Header, &entry.Seal().BlockHash)
	}
	return append(buffer, `,"uncles":[],"transactions":[]}`...), nil
}

// mayScanOversizedBlock reports whether a null receipt could make viem download more than its transport reads.
func (a *api) mayScanOversizedBlock(call *jsonrpc.Call) bool {
	if !call.ListsTransactions() {
		return false
	}
	maxBytes := uint64(maxHTTPResponseBytes)
	if call.IsClientOnWebSocket() {
		maxBytes = maxWebSocketMessageBytes
	}
	view := a.getHeldView()
	latest := getLatestSeal(view, call.IsProvisional())
	largest := a.largestBlock.Load()
	if largest == nil || largest.latest != latest {
		largest = &largestBlock{latest: latest}
		for age := range min(latest.Block, scannedBlockCount) {
			if seal := getHeldSeal(view, latest.Block-age); seal != nil {
				largest.byteCount = max(largest.byteCount, estimateFullBlockBytes(seal, view.GetEntries(seal.Block)))
			}
		}
		a.largestBlock.Store(largest)
	}
	return largest.byteCount > maxBytes
}

// largestBlock is the greatest estimateFullBlockBytes of the scannedBlockCount blocks up to the seal latest.
type largestBlock struct {
	latest    *chain.Entry
	byteCount uint64
}

// estimateFullBlockBytes returns an upper bound of the JSON of a block with its transactions. The gas bounds that of
// plain transfers. An envelope's signatures cost no gas, so its bound needs entries, which may be empty.
func estimateFullBlockBytes(seal *chain.Entry, entries []*chain.Entry) uint64 {
	const maxPlainTransactionBytes, maxJSONBytesPerEntryByte = 900, 6
	var entryBytes uint64
	for _, entry := range entries {
		if entry.Kind == chain.KindBatch && entry.ProtocolVersion >= chain.ProtocolVersion2 {
			entryBytes += uint64(len(entry.Encoded))
		}
	}
	paymentCount, gasUsed := uint64(seal.Count), seal.Seal().Header.GasUsed
	dataGas := gasUsed - min(gasUsed, paymentCount*params.TxGas)
	plainBytes := paymentCount*maxPlainTransactionBytes + dataGas/minGasPerJSONByte
	return headerBytes + max(plainBytes, entryBytes*maxJSONBytesPerEntryByte)
}

// waitForSeal is findPayment that returns once the payment is sealed or never will be.
func (a *api) waitForSeal(call *jsonrpc.Call) (chainview.PaymentRecord, error) {
	if call.Stage() != jsonrpc.StageAlone {
		return chainview.PaymentRecord{}, jsonrpc.ErrNextStage
	}
	for {
		record, err := a.findPayment(call, chainview.DetailPosition)
		if err != nil || isSealed(record.Status) || record.Status == chainview.StatusRejected {
			return record, err
		}
		isLate := time.Since(call.ArrivalTime()) > a.genesis.Scale(maxSealWait)
		if isLate || ctxtime.Sleep(call.Context(), sealPollInterval) != nil {
			return record, errNotSealed
		}
	}
}

// isUnsettled reports whether the payment of record is held, and may still enter a block.
func isUnsettled(record *chainview.PaymentRecord) bool {
	return isHeld(record) && !isSealed(record.Status) && record.Status != chainview.StatusRejected
}
