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

// SenderKey is a sender's public key: its x and y coordinates.
type SenderKey [2 * maxIntegerBytes]byte

// SenderSignature is what the recovery of a payment's sender needs. Its r and s are below the order of the curve.
type SenderSignature struct {
	Digest common.Hash
	// Bytes holds r, s and the recovery ID.
	Bytes [crypto.SignatureLength]byte
}

// RecoverKey returns the public key and the address of the signer.
func (s *SenderSignature) RecoverKey() (SenderKey, common.Address, error) {
	encoded, err := crypto.Ecrecover(s.Digest[:], s.Bytes[:])
	if err != nil {
		return SenderKey{}, common.Address{}, fmt.Errorf("%w: %w", ErrInvalidSender, err)
	}
	keyHash := ComputeKeccak(encoded[1:])
	return SenderKey(encoded[1:]), common.BytesToAddress(keyHash[:]), nil
}

// RecoverSender sets p.Sender from the signature in p.Raw, which must be for chainID.
func (p *Payment) RecoverSender(chainID uint64) error {
	var fields transactionFields
	var signature SenderSignature
	err := fields.decode(p.Raw)
	if err == nil {
		err = fields.extractSignature(chainID, &signature)
	}
	if err == nil {
		_, p.Sender, err = signature.RecoverKey()
	}
	return err
}

// ParseSignedPayment is ParsePayment for a caller that recovers the sender next. It also sets signature.
func ParseSignedPayment(genesis *Genesis, raw []byte, signature *SenderSignature) (*Payment, error) {
	var fields transactionFields
	payment, err := fields.parsePayment(genesis, raw)
	if err != nil {
		return nil, err
	}
	return payment, fields.extractSignature(genesis.ChainID, signature)
}

func (f *transactionFields) extractSignature(chainID uint64, signature *SenderSignature) error {
	recoveryID, err := f.checkSignature(chainID)
	if err != nil {
		return err
	}
	*signature = SenderSignature{Digest: f.computeSigningHash(chainID)}
	copy(signature.Bytes[maxIntegerBytes-len(f.r):], f.r)
	copy(signature.Bytes[2*maxIntegerBytes-len(f.s):], f.s)
	signature.Bytes[crypto.RecoveryIDOffset] = recoveryID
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
