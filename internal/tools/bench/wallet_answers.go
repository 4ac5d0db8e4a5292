package bench

import (
	"bytes"
	"encoding/hex"
	"math"
	"strconv"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/valyala/fastjson"

	"github.com/zamora-pay/zanzibar/internal/api/jsonrpc"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/proof"
	"github.com/zamora-pay/zanzibar/internal/tools/bench/pipeline"
	"github.com/zamora-pay/zanzibar/internal/tools/checker"
)

// fillRequest holds the parameters of eth_fillTransaction, and the chain that the answer must name.
type fillRequest struct {
	chainID, value uint64
	from, to       common.Address
	memo           []byte
}

// filledTransaction holds the fields of an answer that the request does not determine.
type filledTransaction struct {
	// isRight is set if all other fields are as expected.
	isRight bool
	nonce   uint32
	feeCap  uint64
}

// appendCall has the members of viem 2.58, in its order. viem also gives "from" a checksum.
func (r *fillRequest) appendCall(buffer []byte) []byte {
	buffer = append(buffer, `"method":"eth_fillTransaction","params":[{`...)
	if len(r.memo) > 0 {
		buffer = hex.AppendEncode(append(buffer, `"data":"0x`...), r.memo)
		buffer = append(buffer, `",`...)
	}
	buffer = hex.AppendEncode(append(buffer, `"from":"0x`...), r.from[:])
	buffer = hex.AppendEncode(append(buffer, `","to":"0x`...), r.to[:])
	buffer = strconv.AppendUint(append(buffer, `","value":"0x`...), r.value, 16)
	return append(buffer, `"}]`...)
}

// parseResponse checks the fields that viem signs. The checker judges the nonce.
func (r *fillRequest) parseResponse(response *fastjson.Value) (filledTransaction, checker.WalletAnswer) {
	result := response.Get("result")
	if result == nil {
		return filledTransaction{}, classifyWalletError(response)
	}
	const checkedFieldCount = 9
	var nonce, feeCap, tip uint64
	rightFieldCount := 0
	result.GetObject("tx").Visit(func(name []byte, value *fastjson.Value) {
		isRight := false
		switch string(name) {
		case "nonce":
			nonce, isRight = pipeline.GetQuantity(value)
		case "maxFeePerGas":
			feeCap, isRight = pipeline.GetQuantity(value)
		case "maxPriorityFeePerGas":
			tip, isRight = pipeline.GetQuantity(value)
		case "chainId":
			isRight = isQuantity(value, r.chainID)
		case "type":
			isRight = isQuantity(value, types.DynamicFeeTxType)
		case "gas":
			isRight = isQuantity(value, chain.ComputeGasUsed(r.memo, 0, 0))
		case "value":
			isRight = isQuantity(value, r.value)
		case "to":
			isRight = isHexData(value, r.to[:])
		case "input":
			isRight = isHexData(value, r.memo)
		}
		if isRight {
			rightFieldCount++
		}
	})
	if rightFieldCount != checkedFieldCount || tip > feeCap || nonce > math.MaxUint32 {
		return filledTransaction{}, checker.WalletWrong
	}
	return filledTransaction{isRight: true, nonce: uint32(nonce), feeCap: feeCap}, checker.WalletAnswered
}

// coversPrice reports whether the filled fee cap would have paid the price in the response to the send.
func (f filledTransaction) coversPrice(response *fastjson.Value) bool {
	price, hasPrice := pipeline.GetQuantity(response.Get("result", "effectiveGasPrice"))
	return hasPrice && price <= f.feeCap
}

func isQuantity(value *fastjson.Value, expected uint64) bool {
	quantity, isValid := pipeline.GetQuantity(value)
	return isValid && quantity == expected
}

// isHexData reports whether value is expected in lower-case hex.
func isHexData(value *fastjson.Value, expected []byte) bool {
	encoded := make([]byte, 0, len("0x")+2*common.HashLength)
	return bytes.Equal(value.GetStringBytes(), hex.AppendEncode(append(encoded, "0x"...), expected))
}

// classifyWalletError interprets a response without a result, or a missing one. The call was valid and had a token.
func classifyWalletError(response *fastjson.Value) checker.WalletAnswer {
	switch response.GetInt("error", "code") {
	case jsonrpc.CodeInvalidInput, jsonrpc.CodeInvalidParams, jsonrpc.CodeMethodNotFound, jsonrpc.CodeUnauthorized:
		return checker.WalletWrong
	}
	return checker.WalletRefused
}

// parseProofResponse returns the position that the proof of the payment hash states.
func parseProofResponse(response *fastjson.Value, hash common.Hash) (chain.Slot, checker.WalletAnswer) {
	result := response.Get("result")
	if result == nil {
		return chain.Slot{}, classifyWalletError(response)
	}
	if pipeline.IsNull(result) {
		return chain.Slot{}, checker.WalletNull
	}
	slot, hasSlot := parseSlot(result)
	if !hasSlot || !isHexData(result.Get("transactionHash"), hash[:]) {
		return chain.Slot{}, checker.WalletWrong
	}
	return slot, checker.WalletAnswered
}

func verifyProofResponse(verifier *proof.Verifier, response *fastjson.Value) checker.WalletAnswer {
	parsed, err := proof.ParsePaymentProof(response.Get("result").MarshalTo(nil))
	if err != nil || verifier.VerifyPaymentProof(parsed) != nil {
		return checker.WalletWrong
	}
	return checker.WalletVerified
}
