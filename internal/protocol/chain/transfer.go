package chain

import (
	"errors"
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
	_, body, err := e.getSection()
	if err != nil {
		return fmt.Errorf("%w: body of %s: %w", ErrMalformedEntry, e.Position(), err)
	}
	for index := range transfers {
		var record batchRecord
		rest, err := record.decode(&e.EntryHeader, body)
		if record.effects != nil {
			err = errors.New("it is no plain transfer")
		}
		if err != nil {
			return fmt.Errorf("%w: record %d of %s: %w", ErrMalformedEntry, index, e.Position(), err)
		}
		transfer, sender, fields := &transfers[index], record.sender, &record.fields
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
