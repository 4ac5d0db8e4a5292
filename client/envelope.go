package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/envelope"
	"github.com/zamora-pay/zanzibar/internal/protocol/passkey"
)

const (
	// defaultValidity outlasts a takeover and the failovers of a send.
	defaultValidity = time.Minute
	// MaxValidity is how long before its ValidBefore an Envelope without a NonceKey can execute.
	MaxValidity = envelope.MaxExpiringNonceSeconds * time.Second
)

// Envelope is a payment of 1 to 256 calls, which execute together or not at all.
type Envelope struct {
	Calls []Call
	// The payment executes only in a block whose time is from ValidAfter up to, and excluding, ValidBefore. Both are
	// rounded down to whole seconds, and the zero time sets no bound.
	ValidAfter, ValidBefore time.Time
	// NonceKey selects a sequence of nonces of the sender, in which the payment has Nonce. See Client.GetKeyedNonce.
	//
	// Without one the payment has no order, so any number of programs may pay from one key. It then executes at most
	// MaxValidity before ValidBefore, which is by default 1 minute from now.
	NonceKey *big.Int
	Nonce    uint64
	// IsSponsored leaves the fee to whoever calls SignedEnvelope.Sponsor.
	IsSponsored bool
	// ChainID is as in WalletOptions.
	ChainID uint64
}

// SignedEnvelope is an Envelope that its sender has signed. It is immutable. Store it, as text or with encoding/json,
// before you send it.
type SignedEnvelope struct {
	content *envelope.Envelope
	raw     []byte
	hash    common.Hash
	sender  common.Address
}

// SignEnvelope returns unsigned with the signature of its sender, and sends nothing.
func (c *Client) SignEnvelope(ctx context.Context, sender Signer, unsigned Envelope) (*SignedEnvelope, error) {
	key, err := newAccountKey(sender)
	if err != nil {
		return nil, err
	}
	content, err := unsigned.buildContent()
	if err != nil {
		return nil, err
	}
	genesis, err := c.getGenesisForSigning(ctx, unsigned.ChainID)
	if err != nil {
		return nil, err
	}
	return signContent(key, content, genesis.ChainID, c.getGasPrice(ctx, genesis))
}

// CheckEnvelope returns the *Error with which a node would now refuse the calls of unsigned or their fee, or nil. It
// needs no signature, so after its error nothing can execute. It does not check the nonce or the validity window.
func (c *Client) CheckEnvelope(ctx context.Context, sender common.Address, unsigned Envelope) error {
	content, err := unsigned.buildContent()
	if err != nil {
		return err
	}
	calls := make([]map[string]any, len(content.Calls))
	for index, call := range content.Calls {
		calls[index] = map[string]any{"to": call.To, "value": call.Value.Hex(), "input": hexutil.Bytes(call.Input)}
	}
	// An estimate counts the fee only if it has a fee cap.
	return c.Call(ctx, new(hexutil.Uint64), "eth_estimateGas", map[string]any{
		"from": sender, "calls": calls, "feePayer": unsigned.IsSponsored,
		"maxFeePerGas": hexutil.Uint64(math.MaxUint64),
	})
}

func (e *Envelope) buildContent() (*envelope.Envelope, error) {
	content := &envelope.Envelope{
		Nonce: e.Nonce, IsSponsored: e.IsSponsored, Calls: make([]envelope.Call, len(e.Calls)),
		ValidAfter: convertBound(e.ValidAfter), ValidBefore: convertBound(e.ValidBefore),
	}
	for index, call := range e.Calls {
		value := cmp.Or(call.Value, new(big.Int))
		if err := cmp.Or(call.err, checkAmount(value), chain.ValidateReceiver(call.To)); err != nil {
			return nil, fmt.Errorf("call %d: %w", index, err)
		}
		content.Calls[index] = envelope.Call{To: call.To, Input: slices.Clone(call.Input)}
		content.Calls[index].Value.SetFromBig(value)
	}
	switch {
	case e.NonceKey == nil && e.Nonce != 0:
		return nil, fmt.Errorf("the Nonce is %d without a NonceKey; the key of the account's nonce is 0", e.Nonce)
	case e.NonceKey == nil:
		content.NonceKey = envelope.ExpiringNonceKey
		content.Nonce = rand.Uint64N(envelope.MaxNonce)
		start := max(content.ValidAfter, convertBound(time.Now()))
		content.ValidBefore = cmp.Or(content.ValidBefore, start+uint64(defaultValidity.Seconds()))
	case e.NonceKey.Sign() < 0 || content.NonceKey.SetFromBig(e.NonceKey):
		return nil, fmt.Errorf("the NonceKey is %v, expected 0 to 2^256-1", e.NonceKey)
	}
	return content, content.Validate()
}

// convertBound returns 0, which sets no bound, only for the zero time.
func convertBound(bound time.Time) uint64 {
	if bound.IsZero() {
		return 0
	}
	return uint64(max(1, bound.Unix()))
}

// signContent completes and signs content, which the result keeps.
func signContent(key *accountKey, content *envelope.Envelope, chainID, gasPrice uint64) (*SignedEnvelope, error) {
	content.ChainID = chainID
	content.Gas = chain.ComputeEnvelopeGas(content)
	content.MaxFee.AddUint64(content.MaxFee.SetUint64(gasPrice), rand.Uint64N(feeCapSpread))
	digest := content.ComputeSenderDigest()
	if key.isP256 {
		signature, err := passkey.SignP256(key.signer, digest)
		if err != nil {
			return nil, err
		}
		content.SenderSignature = signature.Encode()
	} else {
		signature, err := key.signRecoverable(digest)
		if err != nil {
			return nil, err
		}
		signature[crypto.RecoveryIDOffset] += envelope.SenderVOffset
		content.SenderSignature = signature
	}
	return newSignedEnvelope(content, key.address)
}

func newSignedEnvelope(content *envelope.Envelope, sender common.Address) (*SignedEnvelope, error) {
	raw := content.Encode()
	if len(raw) > chain.MaxPaymentBytes {
		return nil, fmt.Errorf("the envelope has %d bytes, expected at most %d", len(raw), chain.MaxPaymentBytes)
	}
	return &SignedEnvelope{content: content, raw: raw, hash: crypto.Keccak256Hash(raw), sender: sender}, nil
}

// Sponsor returns the envelope with the signature of feePayer, who then pays its fee. It has another hash, and is the
// same payment: of all that sponsors make from one signed envelope, at most one executes.
//
// Read GetEnvelope first if the sender is someone else. chainID is as in WalletOptions.
func (e *SignedEnvelope) Sponsor(feePayer Signer, chainID uint64) (*SignedEnvelope, error) {
	key, err := newSecp256k1Key(feePayer)
	switch expectedID := cmp.Or(chainID, chain.NewDefaultGenesis().ChainID); {
	case err != nil:
		return nil, err
	case !e.content.IsSponsored:
		return nil, errors.New("the sender has not signed for a sponsor: set IsSponsored")
	case e.content.ChainID != expectedID:
		return nil, fmt.Errorf("the envelope has the chain ID %d, expected %d", e.content.ChainID, expectedID)
	}
	content := *e.content
	content.FeePayerSignature, err = key.signRecoverable(content.ComputeFeePayerDigest(e.sender))
	if err != nil {
		return nil, err
	}
	return newSignedEnvelope(&content, e.sender)
}

// Hash returns the hash of the transaction. If the same payment executes with another, its Receipt has that one.
func (e *SignedEnvelope) Hash() common.Hash { return e.hash }

// Sender returns the address that has signed the calls.
func (e *SignedEnvelope) Sender() common.Address { return e.sender }

// Nonce returns the nonce in the sequence of the nonce key.
func (e *SignedEnvelope) Nonce() uint64 { return e.content.Nonce }

// Size returns the number of bytes of the transaction.
func (e *SignedEnvelope) Size() uint64 { return uint64(len(e.raw)) }

// GetGas returns the gas of the envelope. Its fee is that times the base fee.
func (e *SignedEnvelope) GetGas() uint64 { return chain.ComputeEnvelopeGas(e.content) }

// GetEnvelope returns what the sender has signed.
func (e *SignedEnvelope) GetEnvelope() Envelope {
	content := e.content
	result := Envelope{IsSponsored: content.IsSponsored, ChainID: content.ChainID}
	if !content.HasExpiringNonce() {
		result.NonceKey = content.NonceKey.ToBig()
		result.Nonce = content.Nonce
	}
	if content.ValidAfter != 0 {
		result.ValidAfter = convertTimestamp(content.ValidAfter)
	}
	if content.ValidBefore != 0 {
		result.ValidBefore = convertTimestamp(content.ValidBefore)
	}
	for _, call := range content.Calls {
		result.Calls = append(result.Calls,
			Call{To: call.To, Value: call.Value.ToBig(), Input: slices.Clone(call.Input)})
	}
	return result
}

// convertTimestamp saturates, so that no signed timestamp turns into a time in the past.
func convertTimestamp(seconds uint64) time.Time {
	const maxSeconds = 1 << 53
	return time.Unix(int64(min(seconds, maxSeconds)), 0).UTC()
}

// MarshalBinary returns the transaction.
func (e *SignedEnvelope) MarshalBinary() ([]byte, error) { return slices.Clone(e.raw), nil }

// MarshalText returns the transaction in hex, as viem gives and takes it.
func (e *SignedEnvelope) MarshalText() ([]byte, error) { return hexutil.Bytes(e.raw).MarshalText() }

// UnmarshalText is UnmarshalBinary for hex.
func (e *SignedEnvelope) UnmarshalText(text []byte) error {
	var raw hexutil.Bytes
	if err := raw.UnmarshalText(text); err != nil {
		return err
	}
	return e.UnmarshalBinary(raw)
}

// UnmarshalBinary takes a transaction of type 0x76, and checks its sender's signature. A sponsor's may be missing.
func (e *SignedEnvelope) UnmarshalBinary(raw []byte) error {
	content := new(envelope.Envelope)
	if err := content.Decode(slices.Clone(raw)); err != nil {
		return err
	}
	if err := content.Validate(); err != nil {
		return err
	}
	sender, err := recoverSender(content)
	if err != nil {
		return fmt.Errorf("senderSignature: %w", err)
	}
	parsed, err := newSignedEnvelope(content, sender)
	if err == nil {
		*e = *parsed
	}
	return err
}

func recoverSender(content *envelope.Envelope) (common.Address, error) {
	if content.HasPasskey() {
		return passkey.Verify(content.SenderSignature, content.ComputeSenderDigest())
	}
	signature := slices.Clone(content.SenderSignature)
	signature[crypto.RecoveryIDOffset] -= envelope.SenderVOffset
	public, err := crypto.SigToPub(content.ComputeSenderDigest().Bytes(), signature)
	if err != nil {
		return common.Address{}, err
	}
	return crypto.PubkeyToAddress(*public), nil
}
