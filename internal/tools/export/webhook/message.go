package webhook

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/contract"
	"github.com/zamora-pay/zanzibar/internal/protocol/effects"
	"github.com/zamora-pay/zanzibar/internal/protocol/envelope"
	"github.com/zamora-pay/zanzibar/internal/tools/export/finalchain"
)

const (
	paymentType = "payment.final"
	// maxKeptMemoBytes bounds the memos in a message that its receiver has refused as too large.
	maxKeptMemoBytes = 64
	// transferDigestBytes is the length of the part of an ID that names the transfers.
	transferDigestBytes = 16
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
// again after a recovery, even with another sponsor and hash, is then a repeat to the receiver. If it may then have
// other transfers, the ID names those too, but only in the blocks that the release df36867a cannot have delivered.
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
	id := e.formatID("pay_", cmp.Or(executed.IntentID, payment.Hash))
	if seal.GetProtocolVersion() >= chain.ProtocolVersion3 && dependsOnState(payment) {
		id += "_" + e.computeTransferDigest(executed)
	}
	return message{id: id, Type: paymentType, Timestamp: time.Unix(int64(header.Time), 0).UTC(), Data: data}
}

// dependsOnState reports whether the signed bytes may not determine the transfers, as for a capture, a release, an
// expiry or moveFrozenFunds.
func dependsOnState(payment *chain.Payment) bool {
	if payment.Effects == nil {
		return false
	}
	// A payment of a batch has no receiver or calls. One that does not decode is the chain's own.
	var signed chain.Payment
	if signed.Decode(payment.Raw) != nil {
		return true
	}
	isStateful := func(to common.Address) bool { return to == contract.HoldsAddress || to == contract.AuthorityAddress }
	if signed.Envelope == nil {
		return isStateful(signed.To)
	}
	return slices.ContainsFunc(signed.Envelope.Calls, func(call envelope.Call) bool { return isStateful(call.To) })
}

// computeTransferDigest covers the transfers that the endpoint sees, without their memos, which the sender has signed.
func (e *Endpoint) computeTransferDigest(executed *effects.Effects) string {
	var fields []any
	for _, transfer := range executed.Transfers {
		if e.isOwnAddress(executed.Sender) || e.isOwnAddress(transfer.From) || e.isOwnAddress(transfer.To) {
			fields = append(fields, transfer.From, transfer.To, transfer.Asset, transfer.Value.Bytes())
		}
	}
	digest := sha256.Sum256(chain.MustEncodeRLP(fields))
	return hex.EncodeToString(digest[:transferDigestBytes])
}

// omitLongMemos returns the message of a payment with memoOmitted in place of each memo above maxKeptMemoBytes.
func omitLongMemos(original message) (reduced message, isReduced bool) {
	data, isPayment := original.Data.(paymentData)
	var transfers []map[string]any
	if !isPayment || json.Unmarshal(data.Transfers, &transfers) != nil {
		return original, false
	}
	for _, transfer := range transfers {
		memo, _ := transfer["memo"].(string)
		if len(memo) > len("0x")+hex.EncodedLen(maxKeptMemoBytes) {
			transfer["memo"] = "0x"
			transfer["memoOmitted"] = true
			isReduced = true
		}
	}
	data.Transfers, _ = json.Marshal(transfers) // Decoded JSON always encodes.
	original.Data = data
	return original, isReduced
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
