package chain

import (
	"fmt"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/holiman/uint256"

	"github.com/zamora-pay/zanzibar/internal/protocol/ecrecover"
)

const (
	// The v of a legacy transaction is protectedVOffset + 2 * chain ID + recovery ID under EIP-155,
	// and unprotectedVOffset + recovery ID without it.
	protectedVOffset   = 35
	unprotectedVOffset = 27
	// usualPreimageBytes exceeds the unsigned size of a transfer with a short memo.
	usualPreimageBytes = 256
)

var (
	curveOrder     = uint256.MustFromBig(crypto.S256().Params().N)
	halfCurveOrder = new(uint256.Int).Rsh(curveOrder, 1)

	errInvalidSignature = fmt.Errorf("%w: %w", ErrInvalidSender, types.ErrInvalidSig)
)

// RecoverSender sets p.Sender from the signature in p.Raw, which must be for chainID. It uses libsecp256k1 and never
// the vector lanes of CheckPayments, so an audit is independent of those. For an envelope it also recovers the fee
// payer, and has the effect of SetSigners.
func (p *Payment) RecoverSender(chainID uint64) error {
	if p.IsEnvelope() {
		return p.recoverEnvelopeSigners(chainID)
	}
	var fields transactionFields
	if err := fields.decode(p.Raw); err != nil {
		return err
	}
	var request ecrecover.Request
	err := fields.extractSignature(chainID, &request)
	if err != nil {
		return err
	}
	request.Digest = ComputeKeccak(fields.appendSigningPreimage(make([]byte, 0, usualPreimageBytes), chainID))
	request.RecoverWithLibrary()
	p.Sender, err = getSigner(&request)
	return err
}

// getSigner returns the result of a recovery.
func getSigner(request *ecrecover.Request) (common.Address, error) {
	if request.Error != nil {
		return common.Address{}, fmt.Errorf("%w: %w", ErrInvalidSender, request.Error)
	}
	return request.Address, nil
}

// extractSignature sets the Signature of a zero request.
func (f *transactionFields) extractSignature(chainID uint64, request *ecrecover.Request) error {
	recoveryID, err := f.checkSignature(chainID)
	if err != nil {
		return err
	}
	copy(request.Signature[maxIntegerBytes-len(f.r):], f.r)
	copy(request.Signature[2*maxIntegerBytes-len(f.s):], f.s)
	request.Signature[crypto.RecoveryIDOffset] = recoveryID
	return nil
}

// checkSignature checks the chain ID and the ranges of v, r and s. A high s is refused (EIP-2):
// it would give a second hash to the same payment.
func (f *transactionFields) checkSignature(chainID uint64) (recoveryID byte, err error) {
	var signedChainID, v, r, s uint256.Int
	signedChainID.SetBytes(f.chainID)
	v.SetBytes(f.v)
	if f.transactionType == types.LegacyTxType {
		if v.LtUint64(protectedVOffset) {
			if v.Uint64() == unprotectedVOffset || v.Uint64() == unprotectedVOffset+1 {
				return 0, ErrUnprotected
			}
			return 0, errInvalidSignature
		}
		signedChainID.Rsh(v.SubUint64(&v, protectedVOffset), 1)
		v.SetUint64(v.Uint64() & 1)
	}
	if signedChainID.CmpUint64(chainID) != 0 {
		return 0, fmt.Errorf("%w: %w: have %s want %d", ErrInvalidSender, types.ErrInvalidChainId, signedChainID.Dec(), chainID)
	}
	r.SetBytes(f.r)
	s.SetBytes(f.s)
	if v.GtUint64(1) || !areCanonicalScalars(&r, &s) {
		return 0, errInvalidSignature
	}
	return byte(v.Uint64()), nil
}

func areCanonicalScalars(r, s *uint256.Int) bool {
	return !r.IsZero() && !s.IsZero() && r.Lt(curveOrder) && !s.Gt(halfCurveOrder)
}

// appendSigningPreimage appends the unsigned transaction, whose hash the sender signs.
func (f *transactionFields) appendSigningPreimage(buffer []byte, chainID uint64) []byte {
	suffix := make([]byte, 0, 16)
	if f.transactionType == types.LegacyTxType {
		suffix = append(rlp.AppendUint64(suffix, chainID), rlp.EmptyString[0], rlp.EmptyString[0])
	} else {
		buffer = append(buffer, f.transactionType)
	}
	buffer = AppendListHeader(buffer, len(f.unsigned)+len(suffix))
	return append(append(buffer, f.unsigned...), suffix...)
}
