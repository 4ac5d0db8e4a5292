package walletapi

import (
	"bytes"
	"encoding/json"
	"slices"
	"strconv"

	"github.com/holiman/uint256"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/envelope"
	"github.com/zamora-pay/zanzibar/internal/protocol/passkey"
)

// An envelope has the JSON form that viem/tempo reads. ethers also needs to, value, input, v, r and s at the top level.

const (
	scalarBytes    = 32
	jsonWhitespace = " \t\r\n"
)

// appendVisibleTransaction is appendTransaction for a payment of any type.
func appendVisibleTransaction(
	buffer []byte, record *chainview.PaymentRecord, baseFee uint64, shown visibility, selected selection,
) ([]byte, error) {
	payment := record.Payment
	switch {
	case !shown.showsAll:
		return appendRedactedTransaction(buffer, record, baseFee, shown), nil
	case envelope.IsEnvelope(payment.Raw):
		return appendSignedEnvelope(buffer, record, baseFee, selected)
	case payment.Effects == nil:
		return appendTransaction(buffer, record, baseFee)
	}
	// The payment of a batch that has explicit effects lacks the fields of its transaction.
	decoded := *record
	decoded.Payment = new(chain.Payment)
	if err := decoded.Payment.Decode(payment.Raw); err != nil {
		return nil, err
	}
	decoded.Payment.Sender = payment.Sender
	return appendTransaction(buffer, &decoded, baseFee)
}

// appendRedactedTransaction has the fields that stock clients need to wait for a payment, with a signature of zeros.
func appendRedactedTransaction(
	buffer []byte, record *chainview.PaymentRecord, baseFee uint64, shown visibility,
) []byte {
	payment := record.Payment
	target := selectTarget(payment, shown)
	buffer = appendTransactionStart(buffer, record)
	buffer = appendCallFields(append(buffer, ','), &target)
	buffer = appendQuantity(buffer, `,"type":`, uint64(payment.Type()))
	buffer = appendQuantity(buffer, `,"gas":`, payment.GasUsed)
	buffer = appendQuantity(buffer, `,"gasPrice":`, baseFee)
	return append(buffer, `,"nonce":"0x0","v":"0x0","r":"0x0","s":"0x0","redacted":true}`...)
}

func appendSignedEnvelope(
	buffer []byte, record *chainview.PaymentRecord, baseFee uint64, selected selection,
) ([]byte, error) {
	var decoded envelope.Envelope
	if err := decoded.Decode(record.Payment.Raw); err != nil {
		return nil, err
	}
	buffer = appendTransactionStart(buffer, record)
	buffer = appendQuantity(buffer, `,"gasPrice":`, baseFee)
	if needsSubstituteNonce(&decoded, record, selected) {
		buffer = appendQuantity(buffer, `,"signedNonce":`, decoded.Nonce)
		decoded.Nonce = computeSubstituteNonce(&decoded, record.Payment.Hash)
	}
	buffer = appendEnvelopeFields(append(buffer, ','), &decoded)
	if signature := decoded.FeePayerSignature; len(signature) > 0 {
		buffer = append(buffer, `,"feePayerSignature":{`...)
		buffer = append(appendScalars(buffer, signature, signature[2*scalarBytes]), '}')
	}
	buffer, err := appendSenderSignature(buffer, decoded.SenderSignature)
	return append(buffer, '}'), err
}

// appendEnvelopeFields appends all fields but the signatures. decoded has at least one call.
func appendEnvelopeFields(buffer []byte, decoded *envelope.Envelope) []byte {
	buffer = appendQuantity(buffer, `"type":`, envelope.Type)
	buffer = appendQuantity(buffer, `,"chainId":`, decoded.ChainID)
	buffer = appendWideQuantity(buffer, `,"nonceKey":`, &decoded.NonceKey)
	buffer = appendQuantity(buffer, `,"nonce":`, decoded.Nonce)
	buffer = appendQuantity(buffer, `,"gas":`, decoded.Gas)
	buffer = appendWideQuantity(buffer, `,"maxFeePerGas":`, &decoded.MaxFee)
	buffer = appendWideQuantity(buffer, `,"maxPriorityFeePerGas":`, &decoded.MaxPriorityFee)
	if decoded.ValidAfter != 0 {
		buffer = appendQuantity(buffer, `,"validAfter":`, decoded.ValidAfter)
	}
	if decoded.ValidBefore != 0 {
		buffer = appendQuantity(buffer, `,"validBefore":`, decoded.ValidBefore)
	}
	accessList := []byte("[]")
	if len(decoded.AccessList) > 0 {
		accessList, _ = json.Marshal(decoded.AccessList) // Addresses and hashes always encode.
	}
	buffer = append(append(buffer, `,"accessList":`...), accessList...)
	buffer = appendCallFields(append(buffer, ','), &decoded.Calls[0])
	buffer = append(buffer, `,"calls":[`...)
	for index := range decoded.Calls {
		buffer = append(appendSeparator(buffer), '{')
		buffer = append(appendCallFields(buffer, &decoded.Calls[index]), '}')
	}
	return append(buffer, ']')
}

func appendCallFields(buffer []byte, call *envelope.Call) []byte {
	buffer = appendData(buffer, `"to":`, call.To[:])
	buffer = appendWideQuantity(buffer, `,"value":`, &call.Value)
	return appendData(buffer, `,"input":`, call.Input)
}

// appendScalars appends the fields of a signature that starts with r and s.
func appendScalars(buffer, signature []byte, parity byte) []byte {
	var scalar uint256.Int
	buffer = appendWideQuantity(buffer, `"r":`, scalar.SetBytes(signature[:scalarBytes]))
	buffer = appendWideQuantity(buffer, `,"s":`, scalar.SetBytes(signature[scalarBytes:2*scalarBytes]))
	buffer = appendQuantity(buffer, `,"v":`, uint64(parity))
	return appendQuantity(buffer, `,"yParity":`, uint64(parity))
}

// appendSenderSignature appends r, s and the parity, and the whole signature as an object.
func appendSenderSignature(buffer, signature []byte) ([]byte, error) {
	if len(signature) == envelope.Secp256k1Bytes {
		parity := signature[2*scalarBytes] % envelope.SenderVOffset
		buffer = appendScalars(append(buffer, ','), signature, parity)
		buffer = append(buffer, `,"signature":{"type":"secp256k1",`...)
		return append(appendScalars(buffer, signature, parity), '}'), nil
	}
	parsed, err := passkey.Parse(signature)
	if err != nil {
		return nil, err
	}
	buffer = appendScalars(append(buffer, ','), slices.Concat(parsed.R[:], parsed.S[:]), 0)
	// ethers reads the object in place of the top level, and needs a parity.
	buffer = appendData(buffer, `,"signature":{"yParity":"0x0","r":`, parsed.R[:])
	buffer = appendData(buffer, `,"s":`, parsed.S[:])
	buffer = appendData(buffer, `,"pubKeyX":`, parsed.X[:])
	buffer = appendData(buffer, `,"pubKeyY":`, parsed.Y[:])
	if parsed.Type == passkey.TypeP256 {
		buffer = strconv.AppendBool(append(buffer, `,"type":"p256","preHash":`...), parsed.IsPrehashed)
	} else {
		// viem finds the JSON by its last byte, and cannot read the whole block if that is not a brace.
		clientData := bytes.TrimRight(parsed.ClientDataJSON, jsonWhitespace)
		buffer = appendData(buffer, `,"type":"webAuthn","webauthnData":`,
			slices.Concat(parsed.AuthenticatorData, clientData))
		if whitespace := parsed.ClientDataJSON[len(clientData):]; len(whitespace) > 0 {
			buffer = appendData(buffer, `,"webauthnDataSuffix":`, whitespace)
		}
	}
	return append(buffer, '}'), nil
}
