package client

import (
	"bytes"
	"context"
	"encoding/json"
	"math/big"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
)

// Status is the state of a payment, or the grade of a batch or a seal.
type Status string

// The statuses. docs/outcomes.md says what each guarantees.
const (
	StatusUnknown      Status = "unknown"
	StatusAccepted     Status = "accepted"
	StatusPreconfirmed Status = "preconfirmed"
	StatusVoid         Status = "void"
	StatusProvisional  Status = "provisional"
	StatusFinal        Status = "final"
	StatusRejected     Status = "rejected"
)

// Position is a block number and an index in that block.
type Position struct {
	BlockNumber      uint64
	TransactionIndex uint64
}

type positionJSON struct{ BlockNumber, TransactionIndex hexutil.Uint64 }

func (p positionJSON) convert() Position {
	return Position{BlockNumber: uint64(p.BlockNumber), TransactionIndex: uint64(p.TransactionIndex)}
}

// GetBalance returns the balance of address after all accepted payments.
func (c *Client) GetBalance(ctx context.Context, address common.Address) (*big.Int, error) {
	var balance hexutil.Big
	if err := c.Call(ctx, &balance, "eth_getBalance", address, "pending"); err != nil {
		return nil, err
	}
	return balance.ToInt(), nil
}

// GetNonce returns the next nonce of address after all accepted payments.
func (c *Client) GetNonce(ctx context.Context, address common.Address) (uint64, error) {
	var nonce hexutil.Uint64
	err := c.Call(ctx, &nonce, "eth_getTransactionCount", address, "pending")
	return uint64(nonce), err
}

// Payment is a payment with its status, from a subscription or a listing.
type Payment struct {
	Hash     common.Hash
	From, To common.Address
	Value    *big.Int
	Status   Status
	Position
	// Memo is the payment's calldata. It is the payer's text, so escape it wherever it is shown.
	Memo []byte
	// Time is the timestamp of the payment's block. It is zero unless Status is StatusFinal.
	Time time.Time
	// Fee is what the sender paid beside Value. Only a listing sets it.
	Fee *big.Int
	// Transfers is nil in a plain transfer. Otherwise it holds the transfers that the reader may see, and To, Value
	// and Memo are zero unless that is one transfer of the native asset. ListTransfers reads both forms.
	Transfers []PaymentTransfer
	// FeePayer is set with Transfers, and paid the fee in place of From.
	FeePayer common.Address
	// IsMemoUnproven is set by ProvePayment and VerifyPayment if they have left the memo of the only transfer empty,
	// because the gateway withholds the signed transaction: see Verifier.NeedsTransaction.
	IsMemoUnproven bool
}

// ListTransfers returns Transfers, or the one transfer of a plain payment.
func (p *Payment) ListTransfers() []PaymentTransfer {
	if p.Transfers != nil {
		return p.Transfers
	}
	return []PaymentTransfer{{From: p.From, To: p.To, Value: p.Value, Memo: p.Memo}}
}

// ComputeReceived returns what the payment has paid to receiver in asset, less what it has taken from receiver.
// Neither the fee counts, nor money that enters or leaves a hold, since that stays the payer's.
func (p *Payment) ComputeReceived(receiver, asset common.Address) *big.Int {
	return p.computeReceived(receiver, asset, func([]byte) bool { return true })
}

// ComputeReceivedWithMemo is ComputeReceived, except that only the transfers with memo pay. Use it for an order that a
// memo names, because one payment can name many. memo is padded as in NewTransferCall. An unproven memo matches none.
func (p *Payment) ComputeReceivedWithMemo(receiver, asset common.Address, memo []byte) *big.Int {
	if asset != NativeAsset && len(memo) > 0 {
		memo = common.RightPadBytes(memo, common.HashLength)
	}
	return p.computeReceived(receiver, asset, func(other []byte) bool {
		return !p.IsMemoUnproven && bytes.Equal(other, memo)
	})
}

func (p *Payment) computeReceived(receiver, asset common.Address, isMatch func(memo []byte) bool) *big.Int {
	received := new(big.Int)
	for _, transfer := range p.ListTransfers() {
		if transfer.Asset != asset || transfer.From == HoldsAddress || transfer.To == HoldsAddress {
			continue
		}
		if transfer.To == receiver && isMatch(transfer.Memo) {
			received.Add(received, transfer.Value)
		}
		if transfer.From == receiver {
			received.Sub(received, transfer.Value)
		}
	}
	return received
}

// NativeAsset stands for the chain's own asset where the address of an asset is expected. It is the zero address.
var NativeAsset common.Address

// PaymentTransfer is one of several transfers of a payment.
type PaymentTransfer struct {
	// Index counts all transfers of the payment, also those that the reader may not see.
	Index    uint64
	From, To common.Address
	// Asset is the zero address for the native asset.
	Asset common.Address
	Value *big.Int
	Memo  []byte
}

// UnmarshalJSON decodes a transfer as the APIs send it.
func (t *PaymentTransfer) UnmarshalJSON(encoded []byte) error {
	var fields struct {
		Index           hexutil.Uint64
		From, To, Asset common.Address
		Value           hexutil.Big
		Memo            hexutil.Bytes
	}
	err := json.Unmarshal(encoded, &fields)
	*t = PaymentTransfer{
		Index: uint64(fields.Index), From: fields.From, To: fields.To, Asset: fields.Asset,
		Value: fields.Value.ToInt(), Memo: fields.Memo,
	}
	return err
}

// UnmarshalJSON decodes a payment as the APIs send it.
func (p *Payment) UnmarshalJSON(encoded []byte) error {
	var fields struct {
		positionJSON
		Hash           common.Hash
		From, To       common.Address
		Value          hexutil.Big
		Status         Status
		Memo           hexutil.Bytes
		Fee            *hexutil.Big
		BlockTimestamp *hexutil.Uint64
		FeePayer       common.Address
		Transfers      []PaymentTransfer
	}
	if err := json.Unmarshal(encoded, &fields); err != nil {
		return err
	}
	*p = Payment{Hash: fields.Hash, From: fields.From, To: fields.To, Value: fields.Value.ToInt(), Status: fields.Status, Position: fields.convert()}
	p.Memo, p.Fee = append([]byte(nil), fields.Memo...), fields.Fee.ToInt()
	p.FeePayer = fields.FeePayer
	p.Transfers = fields.Transfers
	if fields.BlockTimestamp != nil {
		p.Time = time.Unix(int64(*fields.BlockTimestamp), 0).UTC()
	}
	return nil
}

// PaymentPage is one page of the final payments of an address, in chain order.
type PaymentPage struct {
	Payments []Payment
	// Cursor continues the listing, also when later payments become final. It is not a subscription cursor.
	Cursor  string
	HasMore bool
}

// ListPayments returns the final payments from or to address that follow cursor, or the first ones if it is empty.
func (c *Client) ListPayments(ctx context.Context, address common.Address, cursor string) (*PaymentPage, error) {
	options := map[string]any{}
	if cursor != "" {
		options["cursor"] = cursor
	}
	page := new(PaymentPage)
	if err := c.Call(ctx, page, "zanzibar_listPayments", address, options); err != nil {
		return nil, markChainReplaced(err)
	}
	return page, nil
}
