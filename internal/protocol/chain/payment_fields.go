package chain

import (
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/holiman/uint256"
)

// PaymentFields are the fields of a signed transaction that a Payment does not hold.
type PaymentFields struct {
	GasLimit uint64
	// TipCap and FeeCap are both the gas price in a transaction without EIP-1559 fees.
	ChainID, TipCap, FeeCap, V, R, S uint256.Int
	Calldata                         []byte
	HasAccessList                    bool
}

// DecodeFields parses the signed bytes again, without allocating.
func (p *Payment) DecodeFields() (result PaymentFields, _ error) {
	var fields transactionFields
	if err := fields.decode(p.Raw); err != nil {
		return result, err
	}
	result.GasLimit, result.Calldata, result.HasAccessList = fields.gasLimit, fields.calldata, fields.accessAddressCount > 0
	result.TipCap.SetBytes(fields.tipCap)
	result.FeeCap.SetBytes(fields.feeCap)
	result.V.SetBytes(fields.v)
	result.R.SetBytes(fields.r)
	result.S.SetBytes(fields.s)
	if result.ChainID.SetBytes(fields.chainID); fields.transactionType == types.LegacyTxType && !result.V.LtUint64(protectedVOffset) {
		result.ChainID.Rsh(result.ChainID.SubUint64(&result.V, protectedVOffset), 1)
	}
	return result, nil
}
