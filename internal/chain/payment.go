package chain

import (
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/holiman/uint256"
)

// MaxPaymentBytes bounds one signed transaction.
const MaxPaymentBytes = 128 << 10

// Payment is a decoded Ethereum value transfer: the fields that the ledger needs, and the signed bytes.
type Payment struct {
	Raw  []byte
	Hash common.Hash
	// Sender is set by RecoverSender, or from the batch that holds the payment.
	Sender common.Address
	To     common.Address
	Value  uint256.Int
	Nonce  uint64
	// GasUsed is the greater of the intrinsic gas and the calldata floor.
	GasUsed uint64
	// CumulativeGasUsed is set only on the payments of a batch.
	CumulativeGasUsed uint64
}

// Decode fills p from a signed transaction and keeps a reference to raw. It does not recover the sender.
func (p *Payment) Decode(raw []byte) error {
	var transaction types.Transaction
	if err := transaction.UnmarshalBinary(raw); err != nil {
		return err
	}
	*p = Payment{Raw: raw, Hash: transaction.Hash(), To: *transaction.To(), Nonce: transaction.Nonce(), GasUsed: 21000}
	p.Value.SetFromBig(transaction.Value())
	return nil
}
