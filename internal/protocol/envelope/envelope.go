// Package envelope encodes transaction type 0x76, which has several atomic calls, a validity window, a nonce key and an
// optional fee payer. The format is the one that viem's module viem/tempo signs. See docs/formats/ledger.md.
//
// The package verifies no signature and knows no state.
package envelope

import (
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/holiman/uint256"
)

const (
	// Type is the first byte of an envelope.
	Type = 0x76
	// feePayerDomain replaces Type in what the fee payer signs.
	feePayerDomain = 0x78

	// MaxCallCount bounds the calls of one envelope.
	MaxCallCount = 256
	// MaxNonce is the greatest nonce. JavaScript clients cannot read a transaction with a greater one.
	MaxNonce = 1<<53 - 1
	// MaxExpiringNonceSeconds bounds ValidBefore of an envelope with an expiring nonce, from the block's timestamp.
	MaxExpiringNonceSeconds = 300

	// Secp256k1Bytes is the size of a secp256k1 signature: r, s, and one byte for the parity of y.
	Secp256k1Bytes = crypto.SignatureLength
	// SenderVOffset is the last byte of the sender's secp256k1 signature for an even y. A fee payer's is 0.
	SenderVOffset = 27

	scalarBytes = 32
	// sponsorMark stands for the fee payer's signature in what the sender signs.
	sponsorMark = 0
)

// ExpiringNonceKey is the nonce key of envelopes that have no order. It must not be modified.
var ExpiringNonceKey = *new(uint256.Int).SetAllOne()

// Call is a native transfer whose Input is a memo, or a call of a function at a reserved address.
type Call struct {
	To    common.Address
	Value uint256.Int
	Input []byte
}

// Envelope is a transaction of Type. The format's other fields are always empty.
type Envelope struct {
	ChainID                uint64
	MaxPriorityFee, MaxFee uint256.Int
	Gas                    uint64
	Calls                  []Call
	// AccessList only costs gas.
	AccessList types.AccessList
	// NonceKey selects the sender's sequence of nonces. Key 0 is the account's nonce.
	NonceKey uint256.Int
	Nonce    uint64
	// A block may hold the envelope if its timestamp is at least ValidAfter, and below ValidBefore unless that is 0.
	ValidBefore, ValidAfter uint64
	// IsSponsored says that a fee payer signs too. The sender signs this flag, but not who that is.
	IsSponsored bool
	// FeePayerSignature is a result of go-ethereum's crypto.Sign, or empty if the fee payer has not signed yet.
	FeePayerSignature []byte
	// SenderSignature is a secp256k1 signature with SenderVOffset if it has Secp256k1Bytes, and otherwise a passkey's.
	// It is empty if the sender has not signed yet.
	SenderSignature []byte
}

// HasExpiringNonce reports whether NonceKey is ExpiringNonceKey.
func (e *Envelope) HasExpiringNonce() bool { return e.NonceKey == ExpiringNonceKey }

// HasPasskey reports whether SenderSignature is not a secp256k1 signature.
func (e *Envelope) HasPasskey() bool { return len(e.SenderSignature) != Secp256k1Bytes }

// Encode returns the transaction. It leaves out an empty SenderSignature, as viem does.
func (e *Envelope) Encode() []byte {
	return e.appendList(nil, Type, e.writeFeePayerSignature, e.SenderSignature)
}

// AppendSenderMessage appends the bytes whose Keccak-256 the sender signs.
func (e *Envelope) AppendSenderMessage(buffer []byte) []byte {
	return e.appendList(buffer, Type, e.writeSponsorMark, nil)
}

// AppendFeePayerMessage appends the bytes whose Keccak-256 the fee payer of an envelope of sender signs.
func (e *Envelope) AppendFeePayerMessage(buffer []byte, sender common.Address) []byte {
	return e.appendList(buffer, feePayerDomain, func(writer rlp.EncoderBuffer) { writer.WriteBytes(sender[:]) }, nil)
}

// ComputeSenderDigest returns the hash that the sender signs.
func (e *Envelope) ComputeSenderDigest() common.Hash {
	return crypto.Keccak256Hash(e.AppendSenderMessage(nil))
}

// ComputeFeePayerDigest returns the hash that the fee payer of an envelope of sender signs.
func (e *Envelope) ComputeFeePayerDigest(sender common.Address) common.Hash {
	return crypto.Keccak256Hash(e.AppendFeePayerMessage(nil, sender))
}

// ComputeIntentID names what sender has signed, whatever its signature and whoever pays the fee.
func ComputeIntentID(senderDigest common.Hash, sender common.Address) common.Hash {
	return crypto.Keccak256Hash(senderDigest[:], sender[:])
}

func (e *Envelope) appendList(
	buffer []byte, firstByte byte, writeFeePayer func(rlp.EncoderBuffer), senderSignature []byte,
) []byte {
	writer := rlp.NewEncoderBuffer(nil)
	fields := writer.List()
	writer.WriteUint64(e.ChainID)
	writer.WriteUint256(&e.MaxPriorityFee)
	writer.WriteUint256(&e.MaxFee)
	writer.WriteUint64(e.Gas)
	e.writeCalls(writer)
	e.writeAccessList(writer)
	writer.WriteUint256(&e.NonceKey)
	writer.WriteUint64(e.Nonce)
	writer.WriteUint64(e.ValidBefore)
	writer.WriteUint64(e.ValidAfter)
	writer.WriteBytes(nil) // feeToken
	writeFeePayer(writer)
	writer.ListEnd(writer.List()) // authorizationList
	if len(senderSignature) > 0 {
		writer.WriteBytes(senderSignature)
	}
	writer.ListEnd(fields)
	buffer = writer.AppendToBytes(append(buffer, firstByte))
	// Without a destination, Flush only recycles the writer's memory and cannot fail.
	_ = writer.Flush()
	return buffer
}

func (e *Envelope) writeCalls(writer rlp.EncoderBuffer) {
	calls := writer.List()
	for index := range e.Calls {
		call := &e.Calls[index]
		fields := writer.List()
		writer.WriteBytes(call.To[:])
		writer.WriteUint256(&call.Value)
		writer.WriteBytes(call.Input)
		writer.ListEnd(fields)
	}
	writer.ListEnd(calls)
}

func (e *Envelope) writeAccessList(writer rlp.EncoderBuffer) {
	tuples := writer.List()
	for index := range e.AccessList {
		tuple := &e.AccessList[index]
		fields := writer.List()
		writer.WriteBytes(tuple.Address[:])
		keys := writer.List()
		for keyIndex := range tuple.StorageKeys {
			writer.WriteBytes(tuple.StorageKeys[keyIndex][:])
		}
		writer.ListEnd(keys)
		writer.ListEnd(fields)
	}
	writer.ListEnd(tuples)
}

func (e *Envelope) writeSponsorMark(writer rlp.EncoderBuffer) {
	if e.IsSponsored {
		writer.WriteBytes([]byte{sponsorMark})
	} else {
		writer.WriteBytes(nil)
	}
}

func (e *Envelope) writeFeePayerSignature(writer rlp.EncoderBuffer) {
	if len(e.FeePayerSignature) == 0 {
		e.writeSponsorMark(writer)
		return
	}
	fields := writer.List()
	writer.WriteUint64(uint64(e.FeePayerSignature[2*scalarBytes]))
	writer.WriteUint256(new(uint256.Int).SetBytes(e.FeePayerSignature[:scalarBytes]))
	writer.WriteUint256(new(uint256.Int).SetBytes(e.FeePayerSignature[scalarBytes : 2*scalarBytes]))
	writer.ListEnd(fields)
}
