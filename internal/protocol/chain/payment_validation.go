package chain

import (
	"errors"
	"fmt"
	"math"

	"github.com/holiman/uint256"

	"github.com/zamora-pay/zanzibar/internal/protocol/envelope"
)

// Errors of the stateless checks. Clients match on the texts, which are go-ethereum's where it has the check.
var (
	ErrOversizedData    = errors.New("oversized data")
	ErrContractCreation = errors.New("contract creation is not supported")
	ErrUnprotected      = errors.New("only replay-protected (EIP-155) transactions allowed over RPC")
	ErrInvalidSender    = errors.New("invalid sender")
	ErrGasLimit         = errors.New("exceeds block gas limit")
	ErrIntrinsicGas     = errors.New("intrinsic gas too low")
	ErrFloorDataGas     = errors.New("insufficient gas for floor data gas cost")
	ErrTipAboveFeeCap   = errors.New("max priority fee per gas higher than max fee per gas")
	ErrFeeCapTooLow     = errors.New("max fee per gas less than block base fee")
	ErrCostOverflow     = errors.New("insufficient funds for gas * price + value: gas * maxFeePerGas + value exceeds 256 bits")
	ErrNonceMax         = errors.New("nonce has max value")
)

// ParsePayment decodes a signed transaction and makes every check that needs neither the ledger nor
// signature recovery. The payment keeps a reference to raw.
func ParsePayment(genesis *Genesis, raw []byte) (*Payment, error) {
	if envelope.IsEnvelope(raw) {
		return parseEnvelope(genesis, raw)
	}
	var fields transactionFields
	err := fields.decodeAndCheck(genesis, raw)
	if err != nil {
		return nil, err
	}
	payment := new(Payment)
	payment.setFields(raw, &fields)
	return payment, nil
}

// ParseNewPayment is ParsePayment for a client's submission. It also refuses a payment whose gas limit exceeds
// blockGasLimit, or whose greatest cost does not fit 256 bits, which Ethereum's tools cannot process.
// Those are no rules of the chain, whose blocks may hold such a payment.
// It may leave Hash zero: the caller hashes many payments at once, with ComputeKeccaks.
func ParseNewPayment(genesis *Genesis, blockGasLimit uint64, raw []byte) (*Payment, error) {
	if envelope.IsEnvelope(raw) {
		payment, err := parseEnvelope(genesis, raw)
		if err != nil {
			return nil, err
		}
		return checkNewPayment(payment, payment.Envelope.Gas, payment.Envelope.MaxFee, blockGasLimit)
	}
	var fields transactionFields
	err := fields.decodeAndCheck(genesis, raw)
	if err != nil {
		return nil, err
	}
	payment := new(Payment)
	payment.setFieldsExceptHash(raw, &fields)
	var feeCap uint256.Int
	feeCap.SetBytes(fields.feeCap)
	return checkNewPayment(payment, fields.gasLimit, feeCap, blockGasLimit)
}

// checkNewPayment returns payment if it passes the further checks of ParseNewPayment.
func checkNewPayment(payment *Payment, gasLimit uint64, feeCap uint256.Int, blockGasLimit uint64) (*Payment, error) {
	if gasLimit > blockGasLimit {
		return nil, fmt.Errorf("%w: gas %d, limit %d", ErrGasLimit, gasLimit, blockGasLimit)
	}
	var cost uint256.Int
	_, isFeeOverflow := cost.MulOverflow(&feeCap, uint256.NewInt(gasLimit))
	if _, isSumOverflow := cost.AddOverflow(&cost, &payment.Value); isFeeOverflow || isSumOverflow {
		return nil, ErrCostOverflow
	}
	return payment, nil
}

func checkPaymentSize(raw []byte) error {
	if len(raw) > MaxPaymentBytes {
		return fmt.Errorf("%w: transaction size %d, limit %d", ErrOversizedData, len(raw), MaxPaymentBytes)
	}
	return nil
}

func (f *transactionFields) decodeAndCheck(genesis *Genesis, raw []byte) error {
	if err := checkPaymentSize(raw); err != nil {
		return err
	}
	if err := f.decode(raw); err != nil {
		return err
	}
	if _, err := f.checkSignature(genesis.ChainID); err != nil {
		return err
	}
	if f.nonce == math.MaxUint64 {
		return fmt.Errorf("%w: nonce %d", ErrNonceMax, f.nonce)
	}
	if err := f.checkGasLimit(); err != nil {
		return err
	}
	return checkTipCap(new(uint256.Int).SetBytes(f.tipCap), new(uint256.Int).SetBytes(f.feeCap))
}

func (f *transactionFields) checkGasLimit() error {
	intrinsic, floor := computeGasBounds(f.calldata, f.accessAddressCount, f.accessKeyCount)
	switch {
	case f.gasLimit < intrinsic:
		return fmt.Errorf("%w: gas %d, minimum needed %d", ErrIntrinsicGas, f.gasLimit, intrinsic)
	case f.gasLimit < floor:
		return fmt.Errorf("%w: gas %d, minimum needed %d", ErrFloorDataGas, f.gasLimit, floor)
	}
	return nil
}

func checkTipCap(tipCap, feeCap *uint256.Int) error {
	if tipCap.Gt(feeCap) {
		return fmt.Errorf("%w: maxPriorityFeePerGas: %s, maxFeePerGas: %s", ErrTipAboveFeeCap, tipCap.Dec(), feeCap.Dec())
	}
	return nil
}

// NewFeeCapError returns the ErrFeeCapTooLow for feeCap. The base fee depends on the block, so ParsePayment does not check it.
func NewFeeCapError(feeCap, baseFee uint64) error {
	return fmt.Errorf("%w: maxFeePerGas: %d, baseFee: %d", ErrFeeCapTooLow, feeCap, baseFee)
}
