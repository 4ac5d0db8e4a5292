package drive

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/math"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/zamora-pay/zanzibar/test/audit/record"
)

// These follow docs/formats/ledger.md.
const (
	envelopeType      = 0x76
	feePayerDigestTag = 0x78
	extraCallGas      = 10_000
	zeroByteGas       = 10
	tipFieldIndex     = 1
	feePayerIndex     = 11
	p256Tag           = 1
	webAuthnTag       = 2
	userPresentFlag   = 1
)

const (
	// firstPasskeyWallet starts the wallets that have a P-256 key and no opening balance. The odd ones use WebAuthn.
	firstPasskeyWallet = 1 << 30
	// unusedGas is added to each gas limit, and must not be charged.
	unusedGas = 1000
)

// requireValue is for encodings and signatures of the rig's own values, which cannot fail.
func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func getPasskey(wallet uint32) (key *ecdsa.PrivateKey, coordinates []byte) {
	secret := sha256.Sum256(fmt.Append(nil, "audit passkey ", wallet))
	key = requireValue(ecdsa.ParseRawPrivateKey(elliptic.P256(), secret[:]))
	return key, requireValue(key.PublicKey.Bytes())[1:]
}

func signWithPasskey(wallet uint32, digest []byte) []byte {
	key, coordinates := getPasskey(wallet)
	prefix, suffix := []byte{p256Tag}, []byte{0}
	if wallet%2 == 1 {
		relyingParty := sha256.Sum256([]byte("wallet.example"))
		authenticatorData := append(relyingParty[:], userPresentFlag, 0, 0, 0, 0)
		clientData := fmt.Appendf(nil, `{"type":"webauthn.get","challenge":"%s","origin":"https://wallet.example"}`,
			base64.RawURLEncoding.EncodeToString(digest))
		clientHash := sha256.Sum256(clientData)
		signedHash := sha256.Sum256(slices.Concat(authenticatorData, clientHash[:]))
		prefix, suffix, digest = slices.Concat([]byte{webAuthnTag}, authenticatorData, clientData), nil, signedHash[:]
	}
	r, s, err := ecdsa.Sign(rand.Reader, key, digest)
	if negated := new(big.Int).Sub(elliptic.P256().Params().N, requireValue(s, err)); negated.Cmp(s) < 0 {
		s = negated
	}
	return slices.Concat(prefix, math.U256Bytes(r), math.U256Bytes(s), coordinates, suffix)
}

func encodeFields(tag byte, fields []any) []byte {
	return append([]byte{tag}, requireValue(rlp.EncodeToBytes(fields))...)
}

// signFields returns the envelope of fields, which end with the authorization list. feePayerKey may be nil.
func signFields(fields []any, sender common.Address, sign func([]byte) []byte, feePayerKey *ecdsa.PrivateKey) []byte {
	if feePayerKey != nil {
		fields[feePayerIndex] = []byte{0}
	}
	signature := sign(crypto.Keccak256(encodeFields(envelopeType, fields)))
	if feePayerKey != nil {
		fields[feePayerIndex] = sender
		rsv := requireValue(crypto.Sign(crypto.Keccak256(encodeFields(feePayerDigestTag, fields)), feePayerKey))
		fields[feePayerIndex] = []any{rsv[64], new(big.Int).SetBytes(rsv[:32]), new(big.Int).SetBytes(rsv[32:64])}
	}
	return encodeFields(envelopeType, append(fields, signature))
}

// signEnvelope returns the envelope of intent, whose ID is in the tip. It sets Gas, and bit 0 of the ID from the hash.
func signEnvelope(genesis record.Genesis, intent *record.Intent, sender, feePayer uint32) []byte {
	var calls [][]any
	intent.Gas = transferGas + extraCallGas*uint64(len(intent.Operations)-1)
	for _, operation := range intent.Operations {
		to, value, input := encodeCall(operation)
		calls = append(calls, []any{to, value, input})
		for _, inputByte := range input {
			if inputByte == 0 {
				intent.Gas += zeroByteGas
			} else {
				intent.Gas += memoByteGas
			}
		}
	}
	nonceKey := new(big.Int).SetUint64(intent.NonceKey)
	if intent.NonceKey == record.ExpiringNonceKey {
		nonceKey = math.MaxBig256
	}
	tip := uint64(intent.ID&^1 - record.FirstIntentID)
	fields := []any{
		uint64(genesis.ChainID), tip, genesis.BaseFee + tip, intent.Gas + unusedGas, calls, []any{},
		nonceKey, intent.Nonce, intent.ValidBefore, intent.ValidAfter, "", "", []any{},
	}
	var feePayerKey *ecdsa.PrivateKey
	if feePayer != sender {
		feePayerKey = getWalletKey(feePayer)
	}
	raw := signFields(fields, intent.Sender, func(digest []byte) []byte {
		if sender >= firstPasskeyWallet {
			return signWithPasskey(sender, digest)
		}
		rsv := requireValue(crypto.Sign(digest, getWalletKey(sender)))
		rsv[64] += 27
		return rsv
	}, feePayerKey)
	intent.ID = parseEnvelopeID(raw)
	return raw
}

// parseEnvelopeID returns 0 if raw is malformed.
func parseEnvelopeID(raw []byte) record.PaymentID {
	var fields []rlp.RawValue
	var tip uint32
	if rlp.DecodeBytes(raw[1:], &fields) != nil || len(fields) <= tipFieldIndex ||
		rlp.DecodeBytes(fields[tipFieldIndex], &tip) != nil {
		return 0
	}
	return record.FirstIntentID + record.PaymentID(tip) + record.PaymentID(crypto.Keccak256(raw)[0]&1)
}

// encodeInput returns the ABI encoding of a call whose arguments are addresses, numbers and words.
func encodeInput(signature string, arguments ...any) []byte {
	input := crypto.Keccak256([]byte(signature))[:4]
	for _, argument := range arguments {
		var word []byte
		switch argument := argument.(type) {
		case common.Address:
			word = argument[:]
		case uint64:
			word = new(big.Int).SetUint64(argument).Bytes()
		case []byte:
			word = argument
		}
		input = append(input, common.LeftPadBytes(word, common.HashLength)...)
	}
	return input
}

func encodeCall(o record.Operation) (to common.Address, value uint64, input []byte) {
	asset, name := record.GetAssetAddress(o.Asset), string(o.Function)
	switch o.Function {
	case record.Transfer, record.Approve, record.Mint:
		if o.Asset == 0 {
			return o.To, o.Amount, o.Memo
		} else if o.Memo != nil {
			return asset, 0, encodeInput("transferWithMemo(address,uint256,bytes32)", o.To, o.Amount, []byte(o.Memo))
		}
		return asset, 0, encodeInput(name+"(address,uint256)", o.To, o.Amount)
	case record.TransferFrom:
		return asset, 0, encodeInput(name+"(address,address,uint256)", o.From, o.To, o.Amount)
	case record.Burn:
		return asset, 0, encodeInput(name+"(uint256)", o.Amount)
	case record.BalanceOf:
		return asset, 0, encodeInput(name+"(address)", o.From)
	case record.TotalSupply:
		return asset, 0, encodeInput(name + "()")
	case record.Allowance:
		return asset, 0, encodeInput(name+"(address,address)", o.From, o.To)
	case record.CreateAsset:
		const nameOffset, symbolOffset, decimals, textLength = uint64(4 * 32), uint64(6 * 32), uint64(2), uint64(2)
		text := common.RightPadBytes([]byte{'A', '0' + o.Asset}, common.HashLength)
		return record.AuthorityAddress, 0, encodeInput(name+"(string,string,uint8,address)",
			nameOffset, symbolOffset, decimals, o.To, textLength, text, textLength, text)
	case record.Freeze, record.Unfreeze, record.IsFrozen:
		return record.AuthorityAddress, 0, encodeInput(name+"(address)", o.From)
	case record.MoveFrozenFunds:
		return record.AuthorityAddress, 0, encodeInput(name+"(address,address,address)", o.From, o.To, asset)
	case record.Authorize:
		return record.HoldsAddress, 0,
			encodeInput(name+"(bytes32,address,address,uint256,uint64)", o.Key, o.To, asset, o.Amount, o.ExpiresAt)
	case record.Capture:
		return record.HoldsAddress, 0, encodeInput(name+"(address,bytes32,uint256)", o.From, o.Key, o.Amount)
	case record.Release, record.GetHold:
		return record.HoldsAddress, 0, encodeInput(name+"(address,bytes32)", o.From, o.Key)
	case record.GetNonce:
		return record.NoncesAddress, 0, encodeInput(name+"(address,uint256)", o.From, o.Key)
	}
	panic("unknown function " + name)
}
