package chain

import (
	"bytes"
	"math"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"

	"github.com/zamora-pay/zanzibar/internal/protocol/effects"
	"github.com/zamora-pay/zanzibar/internal/protocol/envelope"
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
	// Memo locates the calldata in Raw.
	Memo effects.Span
	// GasUsed is the greater of the intrinsic gas and the calldata floor.
	GasUsed uint64
	// FeeCap is the greatest price per gas that the sender accepts, or the greatest uint64 if it is more.
	FeeCap uint64
	// CumulativeGasUsed is set only on the payments of a batch.
	CumulativeGasUsed uint64
	// Origin is set by the producer that admits the payment, or from the batch that holds it.
	Origin Origin
	// Effects is nil for a plain transfer, whose effects follow from the other fields. See GetEffects and Transfers.
	// A payment of a batch that has Effects has no To, Value or Memo, and its Nonce and GasUsed follow from them.
	Effects *effects.Effects `rlp:"nil"`
	// Envelope is set on a decoded transaction of type 0x76, but not on a payment of a batch. See GetEnvelope.
	Envelope *SignedEnvelope `rlp:"-"`
}

// Decode fills p from a signed transaction and keeps a reference to raw. It checks only the
// encoding, does not recover the sender, and for types 0 to 2 allocates nothing unless it fails.
func (p *Payment) Decode(raw []byte) error {
	if envelope.IsEnvelope(raw) {
		return p.decodeEnvelope(raw)
	}
	var fields transactionFields
	if err := fields.decode(raw); err != nil {
		return err
	}
	p.setFields(raw, &fields)
	return nil
}

func (p *Payment) setFields(raw []byte, fields *transactionFields) {
	p.setFieldsExceptHash(raw, fields)
	p.Hash = ComputeKeccak(raw)
}

func (p *Payment) setFieldsExceptHash(raw []byte, fields *transactionFields) {
	*p = Payment{
		Raw: raw, To: common.Address(fields.to), Nonce: fields.nonce,
		GasUsed: ComputeGasUsed(fields.calldata, fields.accessAddressCount, fields.accessKeyCount),
	}
	p.Value.SetBytes(fields.value)
	p.FeeCap = decodeSaturated(fields.feeCap)
	p.Memo = fields.memo
}

// decodeSaturated returns the value of a canonical big-endian integer, or the greatest uint64 if it is more.
func decodeSaturated(integer []byte) (value uint64) {
	if len(integer) > 8 {
		return math.MaxUint64
	}
	for _, digit := range integer {
		value = value<<8 | uint64(digit)
	}
	return value
}

// Type returns the EIP-2718 type of a decoded payment.
func (p *Payment) Type() uint8 {
	if p.Raw[0] > maxTransactionType {
		return types.LegacyTxType
	}
	return p.Raw[0]
}

// GetMemo returns the calldata of a decoded payment, as a part of Raw.
func (p *Payment) GetMemo() []byte { return p.Memo.GetBytes(p.Raw) }

// ComputeGasUsed returns the gas of a transfer under Prague's rules: the greater of the intrinsic gas
// and the EIP-7623 floor. The counts are the addresses and the storage keys of its access list.
func ComputeGasUsed(calldata []byte, accessAddressCount, accessKeyCount int) uint64 {
	return max(computeGasBounds(calldata, accessAddressCount, accessKeyCount))
}

func computeGasBounds(calldata []byte, accessAddressCount, accessKeyCount int) (intrinsic, floor uint64) {
	var counts calldataCounts
	counts.add(calldata)
	return counts.computeGasBounds(accessAddressCount, accessKeyCount)
}

// calldataCounts counts the bytes of calldata, which Ethereum prices by whether they are zero.
type calldataCounts struct{ zeroCount, nonZeroCount uint64 }

func (c *calldataCounts) add(calldata []byte) {
	if len(calldata) > 0 {
		zeroCount := bytes.Count(calldata, []byte{0})
		c.zeroCount += uint64(zeroCount)
		c.nonZeroCount += uint64(len(calldata) - zeroCount)
	}
}

func (c *calldataCounts) computeGasBounds(accessAddressCount, accessKeyCount int) (intrinsic, floor uint64) {
	zeroCount, nonZeroCount := c.zeroCount, c.nonZeroCount
	intrinsic = params.TxGas + zeroCount*params.TxDataZeroGas + nonZeroCount*params.TxDataNonZeroGasEIP2028 +
		uint64(accessAddressCount)*params.TxAccessListAddressGas + uint64(accessKeyCount)*params.TxAccessListStorageKeyGas
	floor = params.TxGas + (zeroCount+nonZeroCount*params.TxTokenPerNonZeroByte)*params.TxCostFloorPerToken
	return intrinsic, floor
}
