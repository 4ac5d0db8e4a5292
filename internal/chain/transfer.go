package chain

import (
	"encoding/binary"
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
		sender, raw, rest, err := splitBatchRecord(body)
		if err == nil {
			err = fields.decode(raw)
		}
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

// splitBatchRecord returns the parts of the first record of body, and the other records.
func splitBatchRecord(body []byte) (sender *common.Address, raw, rest []byte, _ error) {
	if len(body) < batchRecordOverheadBytes {
		return nil, nil, nil, fmt.Errorf("needs %d bytes, %d remain", batchRecordOverheadBytes, len(body))
	}
	end := batchRecordOverheadBytes + int(binary.BigEndian.Uint32(body[common.AddressLength:]))
	if end > len(body) {
		return nil, nil, nil, fmt.Errorf("needs %d bytes, %d remain", end, len(body))
	}
	return (*common.Address)(body), body[batchRecordOverheadBytes:end:end], body[end:], nil
}
