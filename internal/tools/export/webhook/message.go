package webhook

import (
	"cmp"
	"encoding/hex"
	"encoding/json"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/effects"
	"github.com/zamora-pay/zanzibar/internal/tools/export/finalchain"
)

type message struct {
	id        string
	Type      string    `json:"type"`
	Timestamp time.Time `json:"timestamp"`
	Data      any       `json:"data"`
}

type paymentData struct {
	Hash             common.Hash    `json:"hash"`
	BlockNumber      hexutil.Uint64 `json:"blockNumber"`
	BlockHash        common.Hash    `json:"blockHash"`
	TransactionIndex hexutil.Uint64 `json:"transactionIndex"`
	From             common.Address `json:"from"`
	FeePayer         common.Address `json:"feePayer"`
	// Fee is empty unless the endpoint has the sender or the fee payer. It would show the size of the other transfers.
	Fee       string          `json:"fee,omitempty"`
	Transfers json.RawMessage `json:"transfers"`
}

type replacementData struct {
	FirstBlock hexutil.Uint64 `json:"firstBlock"`
	LastBlock  hexutil.Uint64 `json:"lastBlock"`
}

// selectsPayment reports whether an address of the endpoint has signed the payment, or is a side of a transfer.
func (e *Endpoint) selectsPayment(executed *effects.Effects) bool {
	return e.isOwnAddress(executed.Sender) || e.isOwnAddress(executed.FeePayer) ||
		slices.ContainsFunc(executed.Transfers, func(transfer effects.Transfer) bool {
			return e.isOwnAddress(transfer.From) || e.isOwnAddress(transfer.To)
		})
}

// buildPaymentMessage names the message by the payment's intent, and not by its position. A payment that executes
// again after a recovery, even with another sponsor and hash, is then a repeat to the receiver.
func (e *Endpoint) buildPaymentMessage(
	seal *chain.Entry, index uint32, payment *chain.Payment, executed *effects.Effects,
) message {
	data := paymentData{
		Hash: payment.Hash, BlockNumber: hexutil.Uint64(seal.Block), BlockHash: seal.Seal().BlockHash,
		TransactionIndex: hexutil.Uint64(index), From: executed.Sender, FeePayer: executed.FeePayer,
		Transfers: executed.AppendTransfersJSON(nil, payment.Raw, e.isOwnAddress),
	}
	header := seal.Seal().Header
	if e.isOwnAddress(executed.Sender) || e.isOwnAddress(executed.FeePayer) {
		fee := finalchain.ComputeFee(header, executed.GasUsed)
		data.Fee = fee.Hex()
	}
	return message{
		id: e.formatID("pay_", cmp.Or(executed.IntentID, payment.Hash)), Type: "payment.final",
		Timestamp: time.Unix(int64(header.Time), 0).UTC(), Data: data,
	}
}

// buildReplacementMessage says that the blocks after shared, up to lastBlock, may have been replaced. lostHash is the
// hash of one that has.
func (e *Endpoint) buildReplacementMessage(shared finalchain.Position, lastBlock uint64, lostHash common.Hash) message {
	return message{
		id: e.formatID("replaced_", lostHash), Type: "chain.replaced", Timestamp: time.Now().UTC(),
		Data: replacementData{FirstBlock: hexutil.Uint64(shared.Number + 1), LastBlock: hexutil.Uint64(lastBlock)},
	}
}

// formatID includes the name, because two endpoints with one receiver get different transfers of the same payment.
func (e *Endpoint) formatID(prefix string, subject common.Hash) string {
	return prefix + hex.EncodeToString(subject[:]) + "_" + e.name
}
