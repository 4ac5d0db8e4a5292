package chain

import (
	"fmt"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"
)

// Transfer is the effect of a payment on the accounts.
type Transfer struct {
	Sender, To     common.Address
	Value          uint256.Int
	Nonce, GasUsed uint64
}

// DecodeTransfers fills transfers, which has one element for each payment of a batch. Unlike DecodeBody, it hashes
// and allocates nothing.
func (e *Entry) DecodeTransfers(transfers []Transfer) error {
	body := e.Encoded[entryHeaderBytes : len(e.Encoded)-len(Signature{})]
	for index := range transfers {
		var fields transactionFields
		sender, _, rest, err := decodeBatchRecord(body, &fields)
		if err != nil {
			return fmt.Errorf("%w: record %d of %s: %w", ErrMalformedEntry, index, e.Position(), err)
		}
		transfer := &transfers[index]
		transfer.Sender, transfer.To, transfer.Nonce = *sender, common.Address(fields.to), fields.nonce
		transfer.GasUsed = ComputeGasUsed(fields.calldata, fields.accessAddressCount, fields.accessKeyCount)
		transfer.Value.SetBytes(fields.value)
		body = rest
	}
	if len(body) != 0 {
		return fmt.Errorf("%w: %d bytes follow the last record of %s", ErrMalformedEntry, len(body), e.Position())
	}
	return nil
}
