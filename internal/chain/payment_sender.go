package chain

import (
	"fmt"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/holiman/uint256"
)

const (
	// The v of a legacy transaction is protectedVOffset + 2 * chain ID + recovery ID under EIP-155,
	// and unprotectedVOffset + recovery ID without it.
	protectedVOffset   = 35
	unprotectedVOffset = 27
)

var (
	curveOrder     = uint256.MustFromBig(crypto.S256().Params().N)
	halfCurveOrder = new(uint256.Int).Rsh(curveOrder, 1)

	errInvalidSignature = fmt.Errorf("%w: %w", ErrInvalidSender, types.ErrInvalidSig)
)

// RecoverSender sets p.Sender from the signature in p.Raw, which must be for chainID.
func (p *Payment) RecoverSender(chainID uint64) error {
	var fields transactionFields
	if err := fields.decode(p.Raw); err != nil {
		return err
	}
	recoveryID, err := fields.checkSignature(chainID)
	if err != nil {
		return err
	}
	var signature [crypto.SignatureLength]byte
	copy(signature[maxIntegerBytes-len(fields.r):], fields.r)
	copy(signature[2*maxIntegerBytes-len(fields.s):], fields.s)
	signature[crypto.RecoveryIDOffset] = recoveryID
	signingHash := fields.computeSigningHash(chainID)
	publicKey, err := crypto.Ecrecover(signingHash[:], signature[:])
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidSender, err)
	}
	keyHash := ComputeKeccak(publicKey[1:])
	p.Sender = common.BytesToAddress(keyHash[:])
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
	if v.GtUint64(1) || r.IsZero() || s.IsZero() || !r.Lt(curveOrder) || s.Gt(halfCurveOrder) {
		return 0, errInvalidSignature
	}
	return byte(v.Uint64()), nil
}

// computeSigningHash hashes the unsigned transaction without copying its fields.
func (f *transactionFields) computeSigningHash(chainID uint64) common.Hash {
	prefix, suffix := make([]byte, 0, 16), make([]byte, 0, 16)
	if f.transactionType == types.LegacyTxType {
		suffix = append(rlp.AppendUint64(suffix, chainID), rlp.EmptyString[0], rlp.EmptyString[0])
	} else {
		prefix = append(prefix, f.transactionType)
	}
	return ComputeKeccak(AppendListHeader(prefix, len(f.unsigned)+len(suffix)), f.unsigned, suffix)
}
