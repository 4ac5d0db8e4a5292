package walletapi

import (
	"encoding/json"

	"github.com/ethereum/go-ethereum/core/types"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// filledBytes is the typical size of the result of eth_fillTransaction without calldata.
const filledBytes = 640

// appendFilled appends the result of eth_fillTransaction for an unsigned transaction with a receiver. Its tx has the
// members of Transaction.MarshalJSON, which takes several times as long and omits the chainId of a legacy transaction.
func appendFilled(buffer, raw []byte, transaction *types.Transaction, chainID uint64) ([]byte, error) {
	hash := chain.ComputeKeccak(raw)
	buffer = appendData(buffer, `{"raw":`, raw)
	buffer = appendQuantity(buffer, `,"tx":{"type":`, uint64(transaction.Type()))
	buffer = appendQuantity(buffer, `,"chainId":`, chainID)
	buffer = appendQuantity(buffer, `,"nonce":`, transaction.Nonce())
	buffer = appendData(buffer, `,"to":`, transaction.To()[:])
	buffer = appendQuantity(buffer, `,"gas":`, transaction.Gas())
	if transaction.Type() == types.DynamicFeeTxType {
		buffer = appendBigQuantity(buffer, `,"gasPrice":null,"maxPriorityFeePerGas":`, transaction.GasTipCap())
		buffer = appendBigQuantity(buffer, `,"maxFeePerGas":`, transaction.GasFeeCap())
	} else {
		buffer = appendBigQuantity(buffer, `,"maxPriorityFeePerGas":null,"maxFeePerGas":null,"gasPrice":`,
			transaction.GasPrice())
	}
	buffer = appendBigQuantity(buffer, `,"value":`, transaction.Value())
	buffer = appendData(buffer, `,"input":`, transaction.Data())
	if transaction.Type() != types.LegacyTxType {
		accessList := []byte("[]")
		if len(transaction.AccessList()) > 0 {
			var err error
			accessList, err = json.Marshal(transaction.AccessList())
			if err != nil {
				return nil, err
			}
		}
		buffer = append(append(buffer, `,"yParity":"0x0","accessList":`...), accessList...)
	}
	buffer = appendData(buffer, `,"v":"0x0","r":"0x0","s":"0x0","hash":`, hash[:])
	return append(buffer, "}}"...), nil
}
