package chain

import (
	"fmt"
	"math"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/holiman/uint256"

	"github.com/zamora-pay/zanzibar/internal/base/sha256fast"
	"github.com/zamora-pay/zanzibar/internal/protocol/ecrecover"
	"github.com/zamora-pay/zanzibar/internal/protocol/effects"
	"github.com/zamora-pay/zanzibar/internal/protocol/envelope"
	"github.com/zamora-pay/zanzibar/internal/protocol/passkey"
)

// ExtraCallGas is the gas of each call of an envelope but the first, besides that of its input.
const ExtraCallGas = 10_000

var errInvalidFeePayer = fmt.Errorf("%w: feePayerSignature: %w", envelope.ErrInvalid, types.ErrInvalidSig)

// SignedEnvelope is an envelope with what follows from its signatures. It is immutable.
type SignedEnvelope struct {
	*envelope.Envelope
	// FeePayer and IntentID are zero until Payment.SetSigners. FeePayer is the sender unless IsSponsored is set.
	FeePayer common.Address
	IntentID common.Hash
}

// ComputeEnvelopeGas returns the gas that an envelope uses. It depends on neither the state nor the signatures.
func ComputeEnvelopeGas(content *envelope.Envelope) uint64 {
	var calldata calldataCounts
	for index := range content.Calls {
		calldata.add(content.Calls[index].Input)
	}
	intrinsic, floor := calldata.computeGasBounds(len(content.AccessList), content.AccessList.StorageKeys())
	return max(intrinsic, floor) + ExtraCallGas*uint64(max(len(content.Calls), 1)-1)
}

// decodeEnvelope is Decode for an envelope. To, Value and Memo are those of the first call.
func (p *Payment) decodeEnvelope(raw []byte) error {
	content := new(envelope.Envelope)
	if err := content.Decode(raw); err != nil {
		return err
	}
	if err := content.Validate(); err != nil {
		return err
	}
	first := &content.Calls[0]
	calls := envelope.LocateCalls(raw)
	memo := effects.NewSpanBefore(calls.FindNextInputEnd(), len(first.Input))
	*p = Payment{
		Raw: raw, Hash: ComputeKeccak(raw), To: first.To, Value: first.Value, Nonce: content.Nonce,
		Memo: memo, GasUsed: ComputeEnvelopeGas(content), FeeCap: math.MaxUint64,
		Envelope: &SignedEnvelope{Envelope: content},
	}
	if content.MaxFee.IsUint64() {
		p.FeeCap = content.MaxFee.Uint64()
	}
	return nil
}

// parseEnvelope is ParsePayment for an envelope.
func parseEnvelope(genesis *Genesis, raw []byte) (*Payment, error) {
	if err := checkPaymentSize(raw); err != nil {
		return nil, err
	}
	payment := new(Payment)
	if err := payment.decodeEnvelope(raw); err != nil {
		return nil, err
	}
	content := payment.Envelope.Envelope
	if err := checkEnvelopeSignatures(content, genesis.ChainID); err != nil {
		return nil, err
	}
	if content.Gas < payment.GasUsed {
		return nil, fmt.Errorf("%w: gas %d, minimum needed %d", ErrIntrinsicGas, content.Gas, payment.GasUsed)
	}
	if err := checkTipCap(&content.MaxPriorityFee, &content.MaxFee); err != nil {
		return nil, err
	}
	return payment, nil
}

// checkEnvelopeSignatures checks the chain ID and the form of both signatures. It accepts one form of each, so only a
// signer can give its intent another hash.
func checkEnvelopeSignatures(content *envelope.Envelope, chainID uint64) error {
	if content.ChainID != chainID {
		return fmt.Errorf(
			"%w: %w: have %d want %d",
			ErrInvalidSender,
			types.ErrInvalidChainId,
			content.ChainID,
			chainID,
		)
	}
	if content.IsSponsored && len(content.FeePayerSignature) == 0 {
		return fmt.Errorf("%w: feePayerSignature is missing, and the sender has signed for one", envelope.ErrInvalid)
	}
	if content.IsSponsored && !isCanonicalSignature(content.FeePayerSignature, 0) {
		return errInvalidFeePayer
	}
	switch {
	case len(content.SenderSignature) == 0:
		return fmt.Errorf("%w: senderSignature is missing", ErrInvalidSender)
	case content.HasPasskey():
		if _, err := passkey.Parse(content.SenderSignature); err != nil {
			return fmt.Errorf("%w: %w", ErrInvalidSender, err)
		}
	case !isCanonicalSignature(content.SenderSignature, envelope.SenderVOffset):
		return errInvalidSignature
	}
	return nil
}

// isCanonicalSignature checks r, s and v of a secp256k1 signature whose v is vOffset for an even y.
func isCanonicalSignature(signature []byte, vOffset byte) bool {
	var r, s uint256.Int
	r.SetBytes32(signature)
	s.SetBytes32(signature[maxIntegerBytes:])
	return signature[crypto.RecoveryIDOffset]-vOffset <= 1 && areCanonicalScalars(&r, &s)
}

// newRecoveryRequest returns a request without a digest, for a canonical signature whose v is vOffset for an even y.
func newRecoveryRequest(signature []byte, vOffset byte) ecrecover.Request {
	request := ecrecover.Request{Signature: [crypto.SignatureLength]byte(signature)}
	request.Signature[crypto.RecoveryIDOffset] -= vOffset
	return request
}

// recoverSigner returns the signer of digest. The other parameters are those of newRecoveryRequest.
func recoverSigner(digest common.Hash, signature []byte, vOffset byte) (common.Address, error) {
	request := newRecoveryRequest(signature, vOffset)
	request.Digest = digest
	request.RecoverWithLibrary()
	return request.Address, request.Error
}

// recoverEnvelopeSigners is RecoverSender for an envelope.
func (p *Payment) recoverEnvelopeSigners(chainID uint64) error {
	content, err := p.GetEnvelope()
	if err != nil {
		return err
	}
	if err := checkEnvelopeSignatures(content, chainID); err != nil {
		return err
	}
	var sender, feePayer common.Address
	digest := content.ComputeSenderDigest()
	if content.HasPasskey() {
		sender, err = passkey.Verify(content.SenderSignature, digest)
	} else {
		sender, err = recoverSigner(digest, content.SenderSignature, envelope.SenderVOffset)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidSender, err)
	}
	if content.IsSponsored {
		feePayer, err = recoverSigner(content.ComputeFeePayerDigest(sender), content.FeePayerSignature, 0)
		if err != nil {
			return errInvalidFeePayer
		}
	}
	p.setEnvelopeSigners(content, digest, sender, feePayer)
	return nil
}

// SetSigners sets the signers of a parsed payment, which the caller has recovered or has from a node that it trusts.
// It ignores feePayer unless the payment is a sponsored envelope.
func (p *Payment) SetSigners(sender, feePayer common.Address) {
	p.Sender = sender
	if p.Envelope != nil {
		p.setEnvelopeSigners(p.Envelope.Envelope, p.Envelope.ComputeSenderDigest(), sender, feePayer)
	}
}

func (p *Payment) setEnvelopeSigners(content *envelope.Envelope, digest common.Hash, sender, feePayer common.Address) {
	if !content.IsSponsored {
		feePayer = sender
	}
	p.Sender = sender
	p.Envelope = &SignedEnvelope{
		Envelope: content,
		FeePayer: feePayer,
		IntentID: envelope.ComputeIntentID(digest, sender),
	}
}

// GetFeePayer returns the payer of the fee of a payment whose signers are set, or that a batch holds.
func (p *Payment) GetFeePayer() common.Address {
	switch {
	case p.Envelope != nil:
		return p.Envelope.FeePayer
	case p.Effects != nil:
		return p.Effects.FeePayer
	default:
		return p.Sender
	}
}

// CheckSigners returns an error unless a payment of a batch is signed by the sender and the fee payer that it states.
func (p *Payment) CheckSigners(chainID uint64) error {
	signed := Payment{Raw: p.Raw}
	if err := signed.RecoverSender(chainID); err != nil {
		return err
	}
	if signed.Sender != p.Sender {
		return fmt.Errorf("it is signed by %s, but debits %s", signed.Sender, p.Sender)
	}
	if signed.GetFeePayer() != p.GetFeePayer() {
		return fmt.Errorf("its fee is signed by %s, but paid by %s", signed.GetFeePayer(), p.GetFeePayer())
	}
	return nil
}

// CountCalls returns the number of calls of a parsed payment.
func (p *Payment) CountCalls() int {
	if p.Envelope == nil {
		return 1
	}
	return len(p.Envelope.Calls)
}

// IsEnvelope reports whether the transaction has type 0x76.
func (p *Payment) IsEnvelope() bool { return envelope.IsEnvelope(p.Raw) }

// GetEnvelope returns the fields of a payment for which IsEnvelope is true. It decodes those of a payment of a batch.
func (p *Payment) GetEnvelope() (*envelope.Envelope, error) {
	if p.Envelope != nil {
		return p.Envelope.Envelope, nil
	}
	content := new(envelope.Envelope)
	return content, content.Decode(p.Raw)
}

// GetFirstCall returns the only or the first call of a payment of a batch. It is zero for a type that this version does
// not know.
func (p *Payment) GetFirstCall() (call envelope.Call) {
	if p.IsEnvelope() {
		return envelope.DecodeFirstCall(p.Raw)
	}
	var fields transactionFields
	if fields.decode(p.Raw) == nil {
		call = envelope.Call{To: common.Address(fields.to), Input: fields.calldata}
		call.Value.SetBytes(fields.value)
	}
	return call
}

// GetIntentID returns Effects.IntentID of an executed payment that has one.
func (p *Payment) GetIntentID() (common.Hash, bool) {
	if p.Effects == nil {
		return common.Hash{}, false
	}
	return p.Effects.IntentID, p.Effects.IntentID != common.Hash{}
}

// IsNamedBy reports whether key is the hash of an executed payment, or its intent ID. A lookup by hash finds both.
func (p *Payment) IsNamedBy(key common.Hash) bool {
	intentID, hasIntentID := p.GetIntentID()
	return p.Hash == key || hasIntentID && intentID == key
}

// UsesAccountNonce reports whether Nonce is in the sequence of the sender's account.
func (p *Payment) UsesAccountNonce() bool {
	if p.Envelope != nil {
		return p.Envelope.NonceKey.IsZero()
	}
	return p.Effects == nil || p.Effects.NextNonce != 0
}

// GetNonceOwner names the sequence that Nonce belongs to, for a parsed payment whose signers are set. That is the
// sender for its account's nonce. An expiring nonce is the only one of its sequence.
func (p *Payment) GetNonceOwner() common.Address {
	if p.Envelope == nil {
		return p.Sender
	}
	return p.Envelope.computeNonceOwner(p.Sender)
}

func (e *SignedEnvelope) computeNonceOwner(sender common.Address) common.Address {
	if e.NonceKey.IsZero() {
		return sender
	}
	if e.HasExpiringNonce() {
		return common.Address(e.IntentID[:])
	}
	key := e.NonceKey.Bytes32()
	hash := sha256fast.Sum256(append(append(make([]byte, 0, len(key)+len(sender)), key[:]...), sender[:]...))
	return common.Address(hash[:])
}
