package effects

import (
	"bytes"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/zamora-pay/zanzibar/internal/base/rlplist"
	"github.com/zamora-pay/zanzibar/internal/protocol/contract"
)

// Protocol version 2 records a wrong span for the memo of transferWithMemo in a transaction of type 0 to 2. Its blocks
// commit to the bytes of that span, so leaves and receipt roots use Transfer.Memo. All that shows a memo uses GetMemo.

// MemoArgumentOffset is the position of the memo in the input of transferWithMemo.
const MemoArgumentOffset = 4 + 2*common.HashLength

var transferWithMemoSelector = contract.Asset.Methods["transferWithMemo"].ID

// GetMemo returns the memo that the payer gave the transfer, as a part of signed, the payment's transaction.
func (t *Transfer) GetMemo(signed []byte) []byte {
	if t.hasMemoLog() && !t.IsNative() {
		if input := FindTransferWithMemo(signed); input != nil {
			return input[MemoArgumentOffset:][:common.HashLength:common.HashLength]
		}
	}
	return t.Memo.GetBytes(signed)
}

// FindTransferWithMemo returns the calldata of signed, if that is a transaction of type 0 to 2 whose calldata is a call
// of transferWithMemo. Otherwise it returns nil.
func FindTransferWithMemo(signed []byte) (input []byte) {
	outer := rlplist.NewReader(signed)
	// Those of a legacy transaction are nonce, gasPrice, gas, to and value.
	precedingFieldCount := 5
	if !outer.IsAtList() {
		switch outer.ReadUint64() {
		case types.AccessListTxType:
			precedingFieldCount = 6
		case types.DynamicFeeTxType:
			precedingFieldCount = 7
		default:
			return nil
		}
	}
	fields := outer.ReadList()
	for range precedingFieldCount {
		fields.ReadString()
	}
	input = fields.ReadString()
	if len(input) < MemoArgumentOffset+common.HashLength || !bytes.HasPrefix(input, transferWithMemoSelector) {
		return nil
	}
	return input
}

// LocateVersion2Memo returns the span that protocol version 2 records for transferWithMemo in a transaction of type 0
// to 2. It is where the memo would be if the calldata, of inputBytes, were the end of the transaction's signedBytes.
func LocateVersion2Memo(signedBytes, inputBytes int) Span {
	return Span{Offset: uint32(signedBytes - inputBytes + MemoArgumentOffset), Length: common.HashLength}
}
